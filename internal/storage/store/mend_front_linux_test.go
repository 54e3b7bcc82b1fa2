package store

import (
	"errors"
	"io"
	"math"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// With giantSeries, the last front leaves a rest that is too small to be split. That depends on the size of a row.

const giantDays, giantSeries = 20, 194

// A giant is a store with one segment for all its days, on a real disk.
type giant struct {
	*Store
	t     *testing.T
	disk  *quotaDisk
	peer  *Store
	model model
	held  int64 // at first
}

func newGiant(t *testing.T, dir string, fs vfs.FS) *giant {
	g := &giant{t: t, disk: &quotaDisk{FS: fs, dir: dir}, model: model{}, peer: newStore(t, Options{Version3: never})}
	g.disk.size.Store(math.MaxInt64)
	check(t, Format(g.disk, dir, testID))
	g.Store = must(Open(dir, testID, Options{FS: g.disk, Version3: never}))
	t.Cleanup(func() { _ = g.Close() })
	for i := range giantSeries {
		samples := noisy(epoch, 8*minute, giantDays*180, i)
		save(t, g.Store, numbered(i), samples)
		save(t, g.peer, numbered(i), samples)
		g.model.add(numbered(i), samples)
	}
	flush(t, g.Store)
	g.held = g.disk.used()
	return g
}

// upgrade opens the store anew, with so much room left.
func (g *giant) upgrade(free int64) {
	check(g.t, g.Close())
	g.disk.size.Store(g.disk.used() + free)
	g.Store = must(Open(g.versions.Dir, testID, Options{FS: g.disk, Memory: 1 << 20}))
}

// damage flips a bit in each of some places, and has the store remember that.
func (g *giant) damage(offsets ...int64) repair.ScrubProgress {
	f := g.versions.Current().Segments[0]
	for _, offset := range offsets {
		flipBit(g.t, g.disk, f.Disk.Path, (float64(offset)+0.5)/float64(f.Size))
	}
	scrubAll(g.t, g.Store)
	return g.Repair.ScrubProgress()
}

// pageNear returns the offset of a page at about a share of the segment. It finds one by what damage there does.
func (g *giant) pageNear(share float64) int64 {
	f := g.versions.Current().Segments[0]
	for offset := int64(share * float64(f.Size)); ; offset += 2 << 10 {
		at := (float64(offset) + 0.5) / float64(f.Size)
		flipBit(g.t, g.disk, f.Disk.Path, at)
		err := f.Open().Newest(func(uint64, int64) {})
		flipBit(g.t, g.disk, f.Disk.Path, at)
		if err != nil {
			return offset
		}
	}
}

// requireSoundDays lets the store finish. Then no segment may hold more than about a day.
func (g *giant) requireSoundDays() {
	g.t.Helper()
	leaveAlone()
	holds(g.t, g.Store, g.model)
	scrubAll(g.t, g.Store)
	for _, f := range g.versions.Current().Segments {
		if f.Damaged.Load() || f.Size > g.held/giantDays*3/2 {
			g.t.Errorf("a segment has %d of %d bytes, and damaged is %v", f.Size, g.held, f.Damaged.Load())
		}
	}
}

// withGiant runs a test on a giant that was written in small clusters, so that its pages are spread over it.
func withGiant(t *testing.T, fs vfs.FS, test func(*testing.T, *giant)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		g := newGiant(t, dir, fs)
		check(t, g.Close())
		g.Store = must(Open(dir, testID, Options{FS: g.disk, Memory: 1 << 20, Version3: never}))
		for _, s := range []*Store{g.Store, g.peer} {
			must(apply(s, deletion(s, `{id="meter-0000000"}`, epoch, epoch)))
			flush(t, s)
		}
		g.model.remove(filterFor(`{id="meter-0000000"}`), epoch, epoch)
		g.disk.peak.Store(0)
		test(t, g)
	})
}

func TestADamagedSegmentOfMonthsIsMendedWithinTheFreeSpace(t *testing.T) {
	long.Only(t)
	for name, places := range map[string]func(*giant) []int64{
		"a chunk":              func(g *giant) []int64 { return []int64{g.held / 2} },
		"the first, and later": func(g *giant) []int64 { return []int64{0, g.held * 9 / 10} },
		"two pages":            func(g *giant) []int64 { return []int64{g.pageNear(0.2), g.pageNear(0.7)} },
		"the last page":        func(g *giant) []int64 { return []int64{g.versions.Current().Segments[0].Size - 3<<10} },
	} {
		t.Run(name, func(t *testing.T) {
			withGiant(t, vfs.Default, func(t *testing.T, g *giant) {
				found := g.damage(places(g)...)
				g.upgrade(g.held / 3)
				g.Repair.ResumeScrub(found)
				check(t, mend(g.Store, g.peer))
				if g.Stats().DamagedFiles > 0 {
					t.Error("the mend has left damage")
				}
				holds(t, g.Store, g.model)
				g.requireSoundDays()
				if free := g.disk.size.Load() - g.disk.peak.Load(); free < g.versions.Budget.DiskMargin() {
					t.Errorf("%d bytes were left at the peak", free)
				}
			})
		})
	}
}

func TestWhatAMendLeavesOfASegmentHasItsChecksum(t *testing.T) {
	withGiant(t, vfs.Default, func(t *testing.T, g *giant) {
		found := g.damage(0)
		g.upgrade(g.held / 3)
		g.Repair.ResumeScrub(found)
		g.jobs.Restrict() // keeps the rest from being split
		check(t, mend(g.Store, g.peer))
		scrubAll(t, g.Store)
		segments := g.versions.Current().Segments
		if rest := segments[len(segments)-1]; rest.Size < g.held*2/3 || rest.Suspect || g.Stats().DamagedFiles > 0 {
			t.Errorf("of %d bytes, the mend has left %+v", g.held, rest)
		}
	})
}

func TestAMendOfFrontsGoesOnAfterARestartAndInACopy(t *testing.T) {
	long.Only(t)
	withGiant(t, vfs.Default, func(t *testing.T, g *giant) {
		found := g.damage(g.held * 2 / 3)
		g.upgrade(g.held / 3)
		g.Repair.ResumeScrub(found)
		if err := mend(g.Store, new(hungPeer)); err == nil || !hasMoved(g.versions.Current().Segments) {
			t.Fatalf("without a peer, the fronts before the damage have not moved: %v", err)
		}
		g.upgrade(g.held / 3)
		snapshot, fs := must(g.Snapshot()), vfs.NewMem()
		check(t, Restore(fs, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
		snapshot.Close()
		for _, s := range []*Store{g.Store, openStore(t, Options{FS: fs})} {
			if n := s.Stats().DamagedFiles; n != 1 {
				t.Fatalf("%d files count as damaged", n)
			}
			check(t, mend(s, g.peer))
			holds(t, s, g.model)
		}
		g.requireSoundDays()
	})
}

func TestAMendFreesNoFrontThatASnapshotReads(t *testing.T) {
	long.Only(t)
	withGiant(t, vfs.Default, func(t *testing.T, g *giant) {
		found := g.damage(g.held * 2 / 3)
		g.upgrade(g.held / 3)
		g.Repair.ResumeScrub(found)
		snapshot, fs := must(g.Snapshot()), vfs.NewMem()
		if mend(g.Store, g.peer) == nil {
			t.Fatal("the mend has had room")
		}
		check(t, Restore(fs, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
		snapshot.Close()
		copied, peer := openStore(t, Options{FS: fs}), &meteredPeer{Peer: g.peer}
		check(t, mend(copied, peer))
		if peer.bytes > g.held/100 {
			t.Errorf("the copy lacked %d bytes", peer.bytes)
		}
		check(t, mend(g.Store, g.peer))
		g.requireSoundDays()
	})
}

type diskWithoutLinks struct{ vfs.FS }

func (diskWithoutLinks) Link(string, string) error { return syscall.EPERM }

func TestWithoutHardLinksASegmentOfMonthsIsPurgedAndSplitWhole(t *testing.T) {
	long.Only(t)
	withGiant(t, diskWithoutLinks{vfs.Default}, func(t *testing.T, g *giant) {
		g.upgrade(g.held * 3 / 4)
		must(apply(g.Store, deletion(g.Store, "*", series.MinTime, epoch+giantDays/2*day-1)))
		g.model.remove(everything, series.MinTime, epoch+giantDays/2*day-1)
		g.requireSoundDays()
		if n := len(g.versions.Current().Tombstones); n > 0 {
			t.Errorf("%d deletions wait", n)
		}
	})
}

func TestWithoutHardLinksAMendWaitsForRoom(t *testing.T) {
	long.Only(t)
	withGiant(t, diskWithoutLinks{vfs.Default}, func(t *testing.T, g *giant) {
		found := g.damage(g.held / 2)
		g.upgrade(g.held / 3)
		g.Repair.ResumeScrub(found)
		_ = mend(g.Store, g.peer) // which may be the first to try a link
		if err := mend(g.Store, g.peer); !errors.Is(err, ErrFull) {
			t.Fatalf("the mend ended with %v", err)
		}
		g.disk.size.Store(3 * g.held)
		check(t, mend(g.Store, g.peer))
		g.requireSoundDays()
	})
}
