package replica

import (
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// restartSparesWith gives all machines but the founders another retention in their files.
func (f *family) restartSparesWith(retention time.Duration) {
	for _, i := range f.all()[raft.Size:] {
		f.stop(i)
		f.machines[i].retention = retention
		f.start(i)
		f.pass(5 * time.Second)
	}
	f.pass(3 * greetEvery)
}

func (f *family) saveOldDay() {
	for _, name := range seriesNames {
		p := point{name, daysAgo(20)}
		f.save(p.with(1))
		f.saved[p] = 1
	}
}

func TestNewMachinesWithAStaleRetentionExpireNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		f.saveOldDay()
		for _, i := range []int{A, B} {
			f.wipe(i)
			f.machines[i].retention = 7 * day
			f.start(i)
			f.pass(5 * time.Second)
			f.awaitReady(A, B, C)
		}
		f.pass(3 * greetEvery)
		f.expect(f.saved, A, B, C)
	})
}

func TestANewDiskDoesNotTakeTheRetentionOfAnOutvotedPeer(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		start := func(i int) {
			f.machines[i].retention = 7 * day
			f.start(i)
			f.pass(5*time.Second + 3*greetEvery)
			f.awaitReady(A, B, C)
		}
		for _, i := range []int{B, C} {
			f.stop(i)
			start(i)
		}
		f.wipe(B)
		start(B)
		if cutoff := f.status(C).Cutoff; cutoff != daysAgo(7) {
			f.t.Errorf("the cutoff is %v", time.UnixMilli(cutoff))
		}
	})
}

func TestSparesThatLoseTheirNotesExpireNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, lose := range map[string]func(f *family, machine int){
		"gone": func(f *family, i int) {
			f.must(errors.Join(f.machines[i].disk.Remove("/data/settings"), f.machines[i].disk.Remove("/data/seat")))
		},
		"damaged": func(f *family, i int) { f.damage(i, "/data/settings", 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			inFamily(t, func(f *family) {
				f.saveOldDay()
				f.restartSparesWith(7 * day)
				f.must(f.give(heal.Drain, A, B))
				f.awaitMoves("drained", func() bool { return f.holders(0)[A] != A && f.holders(0)[B] != B && f.isWhole(0) })
				lose(f, f.holders(0)[A])
				lose(f, f.holders(0)[B])
				f.pass(15 * time.Second)
				f.restartSparesWith(7 * day)
				f.expect(f.saved, C)
			})
		})
	}
}

func TestSparesWithAStaleRetentionExpireNothingUntilTheirFilesChange(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		f.saveOldDay()
		f.restartSparesWith(7 * day)
		f.must(f.give(heal.Drain, A, B))
		f.awaitMoves("drained", func() bool { return f.holders(0)[A] != A && f.holders(0)[B] != B && f.isWhole(0) })
		f.arm()()
		f.expectHalves()
		f.restartSparesWith(7 * day)
		f.expectHalves()

		f.restartSparesWith(8 * day)
		for shard := range 2 {
			if cutoff := f.status(f.holders(shard)[A]).Cutoff; cutoff != daysAgo(8) {
				f.t.Errorf("after the files have changed, shard %d has the cutoff %v", shard, time.UnixMilli(cutoff))
			}
		}
	})
}

func TestANewDiskBesideAStaleFileExpiresNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for right := range raft.Size {
		inFamily(t, func(f *family) {
			emptied, stale := (right+1)%raft.Size, (right+2)%raft.Size
			f.saveOldDay()
			f.stop(stale)
			f.machines[stale].retention, f.machines[emptied].retention = 7*day, 7*day
			f.start(stale)
			f.awaitReady(A, B, C)
			f.pass(5 * time.Second)
			letAsk := f.impose(false, func(r route) bool { return r.method == "node.settings" && r.to.Is(f.machines[right].node) })
			f.wipe(emptied)
			f.start(emptied)
			f.pass(5*time.Second + 3*greetEvery)
			letAsk()
			f.pass(5*time.Second + 3*greetEvery)
			f.awaitReady(A, B, C)
			f.expect(f.saved, A, B, C)
			if f.live(emptied).Abstains() {
				f.t.Error("the new disk never gets a vote")
			}
		})
	}
}

// splitBesideStaleFiles makes a shard of heirs with a stale retention, who hear only a stale replica of their parent until letAsk.
func (f *family) splitBesideStaleFiles() (letAsk func()) {
	f.saveOldDay()
	f.stop(C)
	f.machines[C].retention = 7 * day
	f.start(C)
	f.restartSparesWith(7 * day)
	letAsk = f.impose(false, func(r route) bool {
		return r.method == "node.settings" && (r.to.Is(f.machines[A].node) || r.to.Is(f.machines[B].node))
	})
	f.arm()()
	f.awaitMoves("whole", func() bool { return f.areWhole(2) })
	return letAsk
}

func TestHeirsGoOnAskingTheirParentForItsRetention(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		letAsk := f.splitBesideStaleFiles()
		f.pass(3 * greetEvery)
		letAsk()
		f.pass(5*time.Second + 3*greetEvery)
		f.expectHalves()
		if f.live(f.holders(1)[A]).Abstains() {
			f.t.Error("the heir never gets a vote")
		}
	})
}

func TestTheSuccessorsOfHeirsDoNotConfirmTheirGuess(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, replace := range map[string]func(f *family, seat int){
		"drained": func(f *family, seat int) {
			heir := f.holders(1)[seat]
			f.must(f.give(heal.Drain, heir))
			f.awaitMoves("drained", func() bool { return f.holders(1)[seat] != heir })
		},
		"emptied": func(f *family, seat int) {
			heir := f.holders(1)[seat]
			f.wipe(heir)
			f.start(heir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFamily(t, func(f *family) {
				letAsk := f.splitBesideStaleFiles()
				for _, seat := range []int{A, B} {
					replace(f, seat)
					f.pass(5 * time.Second)
					f.awaitMoves("whole", func() bool { return f.areWhole(2) })
				}
				f.pass(3 * greetEvery)
				letAsk()
				f.pass(5*time.Second + 3*greetEvery)
				f.expectHalves()
				if f.live(f.holders(1)[A]).Abstains() {
					f.t.Error("the successor never gets a vote")
				}
			})
		})
	}
}
