package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// These tests have faults of notaries that a cluster without any would not even notice.

// neighboursOf returns the other machines of a replica's site.
func (r *region) neighboursOf(replica int) []int {
	return slices.DeleteFunc(r.machinesIn(r.machines[replica].node.Rack), func(i int) bool { return i == replica })
}

// awaitNotarised waits until each replica that runs has two notaries, and warns of nothing.
func (r *region) awaitNotarised() {
	r.t.Helper()
	r.await("given two notaries each", func() bool {
		return !slices.ContainsFunc(r.seated(), func(i int) bool {
			return r.live(i) != nil && (len(r.live(i).notaries.Names()) < 2 || r.status(i).Unnotarised != "")
		})
	})
}

func TestWritesGoOnWhenSeveralReplicasLoseAllTheirNotaries(t *testing.T) {
	long.Only(t)
	for seed, sites := range []string{"xy", "xz", "yz", "xyz"} {
		t.Run(sites, func(t *testing.T) {
			t.Parallel()
			inRegion(t, options{seed: uint64(seed)}, 1, func(r *region) {
				mend := r.impose(false, func(m route) bool {
					return strings.HasPrefix(m.method, "notary.") && strings.Contains(sites, m.from.Rack)
				})
				time.Sleep(2 * time.Minute)
				r.requirePauses("no notary answers", 2*maxSitePause)
				for _, site := range sites {
					if status := r.status(r.replicaIn(string(site))); !status.Voting || !strings.Contains(status.Unnotarised, "no notaries") {
						r.t.Errorf("the replica in %c says %+v", site, status)
					}
				}
				mend()
				r.awaitNotarised()
			})
		})
	}
}

func TestNoReplicaStandsAsideForAPeerWhoseDiskIsFull(t *testing.T) {
	long.Only(t)
	inRegion(t, options{limits: tinyLimits}, 1, func(r *region) {
		full := r.replicaIn("z")
		r.machines[full].fill(true)
		r.await("full", r.live(full).IsFull)
		r.awaitSaves(0)
		r.pauses()
		r.crash(r.neighboursOf(r.replicaIn("y"))...)
		r.awaitSaves(0)
		r.awaitSaves(0)
		r.requirePauses("y has no notary", maxSitePause)
		r.machines[full].repair()
	})
}

// The notaries were all switched off while the replica was down, so there is no sign that its own machine is next.
func TestAReplicaThatStartsWithoutItsNotariesDoesNotStandAside(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		replica := r.replicaIn("y")
		r.crash(r.machinesIn("y")...)
		r.awaitFences()
		r.start(replica)
		if took := r.await("a voter", func() bool { return r.status(replica).Voting }); took > maxBlackoutWait/2 {
			r.t.Errorf("it took %v", took)
		}
	})
}

func TestANotaryWithAFullDiskIsReplaced(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 3, func(r *region) {
		replica := r.replicaIn("y")
		notary := r.notaryOf(replica)
		r.machines[notary].fill(true)
		time.Sleep(30 * time.Second)
		if names := r.live(replica).notaries.Names(); len(names) < 2 || slices.Contains(names, r.machines[notary].node.Name) {
			r.t.Errorf("the notaries that work are %v", names)
		}
		r.machines[notary].repair()
	})
}

// A replica that appointed them again and again would hold up writes each time.
func TestNodesWithFullDisksAreNotChosenAsNotaries(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		replica := r.replicaIn("x")
		for _, i := range r.neighboursOf(replica) {
			r.machines[i].fill(true)
		}
		time.Sleep(3 * time.Minute)
		r.pauses()
		for range 2 * 600 { // such an appointment would last only until its first write fails
			if time.Sleep(100 * time.Millisecond); !strings.Contains(r.status(replica).Unnotarised, "no notaries") {
				r.t.Fatalf("it has appointed a full node: %+v", r.status(replica))
			}
		}
		r.requirePauses("no node of x has room", 100*time.Millisecond)
	})
}

// The replica in y goes on while its notaries are cut off. They return, and its disk and the map then go back to that time.
func TestNotariesThatWereDismissedInTheirAbsenceProveNothing(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		r.forgetLastSaved()
		replica := r.replicaIn("y")
		isFromIt := func(m route) bool { return m.from.Is(r.machines[replica].node) }
		r.impose(false, func(m route) bool { return linkOf(m) == "xz" || isFromIt(m) && m.method == fencedCall })
		time.Sleep(5 * time.Second)
		letNote := r.impose(false, func(m route) bool { return isFromIt(m) && strings.HasPrefix(m.method, "notary.") })
		time.Sleep(300 * time.Millisecond)
		old := r.backUpAll()
		r.impose(false, func(m route) bool { return m.method == wire.Raft && (m.from.Rack == "z" || m.to.Rack == "z") })
		time.Sleep(10 * time.Second)
		r.awaitSaves(0)
		letNote()
		time.Sleep(10 * time.Second)
		revive := r.blackOut("xyz", 0, "x", func() {
			r.healAll()
			r.restore(replica, old[replica])
			for i, disk := range old {
				r.replaceFolder(i, placer.Dir, disk)
			}
		})
		time.Sleep(time.Minute)
		if status := r.status(replica); !status.Blocked || !strings.Contains(status.Waiting, "sealed") {
			r.t.Fatalf("the old disk does not wait because of a seal: %+v", status)
		}
		revive()
		r.awaitSaves(1)
	})
}

// The map is rebuilt beside shards that go on, and have no reason of their own to ask it.
func TestReplicasAppointTheirNotariesAgainInARebuiltMap(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		spares := slices.DeleteFunc(r.all(), func(i int) bool { return slices.Contains(r.seated(), i) })
		r.crash(spares...)
		for _, i := range spares {
			r.replaceFolder(i, placer.Dir, nil)
		}
		r.start(spares...)
		time.Sleep(30 * time.Second)
		if verdicts := r.overrideVerdicts(); len(verdicts) != 1 || !verdicts[0].Taken {
			r.t.Fatalf("the override has done more or less than rebuild the map: %+v", verdicts)
		}
		time.Sleep(30 * time.Second)
		r.blackOut("xyz", 0, "x", func() {})
		r.awaitSaves(1)
	})
}

// strandBesideNoMap takes site z, and then the notaries of the replica in y. The map has no quorum without them.
func (r *region) strandBesideNoMap() (mend func()) {
	powerOn := r.powerOff("z")
	r.awaitFences()
	r.awaitSaves(0)
	notaries := r.neighboursOf(r.replicaIn("y"))
	r.crash(notaries...)
	time.Sleep(time.Minute)
	return func() {
		r.start(notaries...)
		powerOn()
	}
}

func TestReadsGoOnWithNeitherNotariesNorTheMap(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		mend := r.strandBesideNoMap()
		if replica := r.replicaIn("y"); r.read(replica, 0) == nil || !strings.Contains(r.status(replica).Waiting, "notary") {
			r.t.Errorf("it answers no read, or does not say what is wrong: %+v", r.status(replica))
		}
		r.requireShown()
		mend()
		r.awaitSaves(0)
	})
}

// Nothing that survives could tell that the replica has gone on. See journal/notaries.md.
func TestWritesGoOnWithNeitherNotariesNorTheMap(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "never saved", func(t *testing.T) {
		inRegion(t, options{}, 1, func(r *region) {
			r.strandBesideNoMap()
			r.awaitSaves(0)
		})
	})
}

// The replica in y is fenced while it stands aside. Once site z is gone too, the map can no longer dismiss its notaries.
func TestReadsGoOnIfASiteFailsWhileAReplicaStandsAside(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "never read", func(t *testing.T) {
		inRegion(t, options{}, 1, func(r *region) {
			replica := r.replicaIn("y")
			r.crash(r.neighboursOf(replica)...)
			time.Sleep(10 * time.Second)
			r.powerOff("z")
			time.Sleep(10 * time.Second)
			r.awaitEvery(time.Second, "read", func() bool {
				ours, theirs := r.status(replica), r.status(r.replicaIn("x"))
				return ours.Ready && ours.Voting && theirs.Ready && r.read(replica, 0) != nil
			})
		})
	})
}

// A process takes its epoch from the map, before its notaries accept any promise.
func TestAReplicaWithNotariesRestartsWithoutTheMap(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "never ready", func(t *testing.T) {
		inRegion(t, options{}, 1, func(r *region) {
			r.cutMap()
			replica := r.replicaIn("y")
			r.crash(replica)
			r.start(replica)
			r.await("ready", func() bool { return r.status(replica).Ready })
		})
	})
}

// Site x leads and dies. Shard 0's last writes are only there and in y, where the replica and the one notary that has heard of
// them go back. No root remembers the writes.
func TestAReplicaAndItsNotaryOnOldDisksAnswerNothingWithoutAWrite(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "saved samples", func(t *testing.T) {
		inRegion(t, options{}, 1, func(r *region) {
			r.forgetLastSaved()
			replica := r.replicaIn("y")
			notary := r.notaryOf(replica)
			other := r.live(replica).notaries.Names()[1]
			mend := r.impose(false, func(r route) bool { return linkOf(r) == "xz" || r.to.Name == other })
			time.Sleep(200 * time.Millisecond)
			oldReplica, oldNotary := r.backup(replica), r.backup(notary)
			time.Sleep(500 * time.Millisecond)
			revive := r.blackOut("xyz", 0, "x", func() {
				mend()
				r.restore(replica, oldReplica)
				r.restore(notary, oldNotary)
			})
			time.Sleep(time.Minute)
			if r.requireShown(); r.t.Failed() {
				r.t.FailNow()
			}
			revive()
		})
	})
}
