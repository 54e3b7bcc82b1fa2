package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// threeReplicas returns stores with the same ten days of 40 series, each in one segment.
func threeReplicas(t *testing.T) (stores [3]*Store, m model) {
	m = model{}
	for r := range stores {
		stores[r] = newStore(t, Options{Version3: never})
		for i := range 40 {
			samples := evenly(epoch, 10*minute, 1440, math.Sqrt(float64(i)))
			save(t, stores[r], numbered(i), samples)
			m.add(numbered(i), samples)
		}
		flush(t, stores[r])
	}
	return stores, m
}

func segmentPath(s *Store) string { return s.versions.Current().Segments[0].Disk.Path }

func TestReplicasThatAreAllDamagedMendOneAnother(t *testing.T) {
	t.Parallel()
	stores, m := threeReplicas(t)
	for r, s := range stores {
		flipBit(t, s.versions.FS, segmentPath(s), 0.4+float64(r)*0.005) // in the chunks of one page
		scrubAll(t, s)
	}
	for r, s := range stores {
		if _, err := drain(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a scan of replica %d gave %v", r, err)
		}
		req, first := stream.Request{End: series.MaxTime}, filterFor(`{id="meter-0000000"}`)
		check(t, compare(must(drain(s.Scan(stream.Scan{Request: req}, first))), m.records(req, first)))
		save(t, s, numbered(0), evenly(epoch+20*day, 1, 1, 1))
	}
	m.set(numbered(0), epoch+20*day, 1)
	for r, s := range stores {
		if n := s.Stats().DamagedFiles; n != 1 {
			t.Fatalf("%d files count as damaged", n)
		}
		check(t, mend(s, stores[(r+1)%3], stores[(r+2)%3]))
		scrubAll(t, s)
		holds(t, s, m)
		if n := s.Stats().DamagedFiles; n != 0 {
			t.Errorf("%d files are still damaged", n)
		}
	}
}

func TestLostFilesAreMendedAlsoInACopy(t *testing.T) {
	t.Parallel()
	stores, m := threeReplicas(t)
	fs := stores[0].versions.FS
	check(t, stores[0].Close())
	for f := range stores[0].versions.Current().Files {
		check(t, fs.Remove(f.Disk.Path))
	}
	lossy := openStore(t, Options{FS: fs})
	snapshot := must(lossy.Snapshot())
	defer snapshot.Close()
	copied := vfs.NewMem()
	check(t, Restore(copied, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))

	for _, s := range []*Store{lossy, openStore(t, Options{FS: copied})} {
		if n := s.Stats().DamagedFiles; n != 2 {
			t.Fatalf("%d files count as damaged", n)
		}
		if _, err := put(s, write{numbered(0), evenly(0, 1, 1, 1)}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("without its table, the store took a series for new: %v", err)
		}
		check(t, mend(s, stores[1]))
		holds(t, s, m)
	}
}

func TestTheManifestSurvivesAFlippedBit(t *testing.T) {
	fs, m := vfs.NewMem(), model{}
	s := newStore(t, Options{FS: fs})
	saveMinute(t, s, m, 0, 3, epoch)
	flush(t, s)
	for _, share := range []float64{0.25, 0.75} { // the scrub between them mends the first
		check(t, s.Close())
		flipBit(t, fs, s.versions.Path(version.ManifestName), share)
		s = openStore(t, Options{FS: fs})
		holds(t, s, m)
		scrubAll(t, s)
	}
	sound := s.versions.Current()
	scrubAll(t, s)
	if s.versions.Current() != sound {
		t.Error("a scrub has written a sound manifest again")
	}
}

// damagedStores is threeReplicas, of which the first knows of a flipped bit.
func damagedStores(t *testing.T, share float64) (s, peer, other *Store, m model) {
	stores, m := threeReplicas(t)
	flipBit(t, stores[0].versions.FS, segmentPath(stores[0]), share)
	scrubAll(t, stores[0])
	return stores[0], stores[1], stores[2], m
}

func TestAMendFromAPeerThatIsAheadIsReadOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s, peer, _, m := damagedStores(t, 0)
	first := numbered(0)
	log := [][]byte{
		must(prepare(peer, []write{{first, evenly(epoch, 1, 1, 99)}}, false)), // refused, before the deletion
		deletion(peer, `{id="meter-0000000"}`, epoch, epoch+minute),
		must(prepare(peer, []write{{first, evenly(epoch+10*minute, 1, 1, 7)}}, true)),
	}
	m.remove(filterFor(`{id="meter-0000000"}`), epoch, epoch+minute)
	m.set(first, epoch+10*minute, 7)
	for _, cmd := range log {
		must(apply(peer, cmd))
	}
	check(t, mend(s, peer))
	check(t, s.Close())
	s = openStore(t, Options{FS: s.versions.FS})

	var pending verdict.Pending
	pending.Note(s.Applied()+2, log[1])
	v := must(judge(s, &pending, []write{{first, evenly(epoch, 1, 1, 99)}}, false, toTheEnd()))
	if err := pending.Admit(peer.Applied()+1, v); !errors.Is(err, verdict.ErrStale) {
		t.Errorf("a verdict by samples from the future is admitted: %v", err)
	}
	for i, cmd := range log {
		if _, err := drain(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything)); !errors.Is(err, repair.ErrOutOfStep) {
			t.Fatalf("%d entries before the peer's place, a scan gave %v", len(log)-i, err)
		}
		must(apply(s, cmd))
	}
	holds(t, s, m)
}

// The entries that such a store lacks may need a leader, and that may need the replica which asks for the copy.
func TestAStoreThatAMendHasPutAheadIsCopiedAsItIs(t *testing.T) {
	t.Parallel()
	s, peer, _, m := damagedStores(t, 0)
	cmd := deletion(peer, `{id="meter-0000000"}`, epoch, epoch+minute)
	m.remove(filterFor(`{id="meter-0000000"}`), epoch, epoch+minute)
	must(apply(peer, cmd))
	check(t, mend(s, peer))

	snapshot, fs := must(s.Snapshot()), vfs.NewMem()
	defer snapshot.Close()
	check(t, Restore(fs, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
	copied := openStore(t, Options{FS: fs})
	if _, err := drain(copied.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything)); !errors.Is(err, repair.ErrOutOfStep) {
		t.Fatalf("before the peer's place, a scan of the copy gave %v", err)
	}
	must(apply(copied, cmd))
	holds(t, copied, m)
}

// A mend may bring a sample that the replica has yet to apply. Applying it then adds nothing to the memtable.
func TestASecondMendKeepsWhatTheFirstHasBrought(t *testing.T) {
	t.Parallel()
	s, ahead, lagging, m := damagedStores(t, 0.4)
	late := evenly(epoch+minute, 1, 1, 42) // between two samples that the segment has
	var items []write
	for i := range 40 {
		for d := range int64(10) {
			items = append(items, write{numbered(i), evenly(late.Times[0]+d*day, 1, 1, 42)})
			m.add(numbered(i), items[len(items)-1].samples)
		}
	}
	cmd := must(prepare(ahead, items, false))
	must(apply(ahead, cmd))
	check(t, mend(s, ahead))
	must(apply(s, cmd))
	holds(t, s, m)

	flipBit(t, s.versions.FS, segmentPath(s), 0.4)
	scrubAll(t, s)
	if mend(s, lagging) == nil {
		t.Error("a peer that lacks a lost sample has mended the segment")
	}
	must(apply(lagging, cmd))
	check(t, mend(s, lagging))
	holds(t, s, m)
}

func TestAPeerThatIsBehindMendsOnlyWhatItHasExactly(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		share   float64
		deleted string
		mends   bool
	}{
		"a chunk, after a deletion elsewhere": {0, `{id="meter-0000001"}`, true},
		"a chunk, after a deletion in it":     {0, `{id="meter-0000000"}`, false},
		"all pages, after a deletion in one":  {0.99999, `{id="meter-0000001"}`, false},
	} {
		t.Run(name, func(t *testing.T) {
			stores, m := threeReplicas(t)
			s, behind := stores[0], stores[1]
			must(apply(s, deletion(s, c.deleted, epoch+minute, epoch+60*minute)))
			m.remove(filterFor(c.deleted), epoch+minute, epoch+60*minute)
			flush(t, s)
			flipBit(t, s.versions.FS, segmentPath(s), c.share)
			scrubAll(t, s)
			if err := mend(s, behind); (err == nil) != c.mends {
				t.Fatalf("the mend ended with %v", err)
			}
			if c.mends {
				holds(t, s, m)
			}
		})
	}
	t.Run("a chunk, after a write to it", func(t *testing.T) {
		s, behind := newStore(t, Options{}), newStore(t, Options{})
		for _, store := range []*Store{s, behind} {
			save(t, store, numbered(0), evenly(epoch, minute, 10, 1))
		}
		save(t, s, numbered(0), evenly(epoch+10*minute, minute, 1, 1))
		flush(t, s)
		flipBit(t, s.versions.FS, segmentPath(s), 0)
		scrubAll(t, s)
		if mend(s, behind) == nil {
			t.Fatal("a peer that lacks a lost sample has mended the segment")
		}
	})
}

// The peer no longer has the lost chunk as it was, and the store has sealed entries that the peer lacks.
func TestAPeerThatHasAllOfASegmentMendsItThoughTheStoreHasGoneOn(t *testing.T) {
	t.Parallel()
	stores, m := threeReplicas(t)
	s, peer, first := stores[0], stores[1], numbered(0)
	flipBit(t, s.versions.FS, segmentPath(s), 0)
	scrubAll(t, s)
	replace := func(at int64, value float64) []byte {
		m.set(first, at, value)
		return must(prepare(peer, []write{{first, evenly(at, 1, 1, value)}}, true))
	}
	for _, cmd := range [][]byte{replace(epoch, 7), replace(epoch+minute, 8), replace(epoch+2*minute, 9)} {
		must(apply(peer, cmd))
		must(apply(s, cmd))
	}
	must(apply(s, replace(epoch+minute, 10)))
	must(apply(s, deletion(s, `{id="meter-0000000"}`, epoch+2*minute, epoch+20*minute)))
	m.remove(filterFor(`{id="meter-0000000"}`), epoch+2*minute, epoch+20*minute)
	flush(t, s)
	check(t, s.Close())
	s = openStore(t, Options{FS: s.versions.FS, Version3: never})
	scrubAll(t, s)
	if s.Stats().DamagedFiles != 1 || peer.Applied() >= s.Durable() {
		t.Fatalf("%d files are damaged, and the peer is at %d of %d", s.Stats().DamagedFiles, peer.Applied(), s.Durable())
	}
	check(t, mend(s, peer))
	holds(t, s, m)
}

// A deletion between two segments leaves no tombstone, although their merge will span it.
func TestAMendBringsNothingBackThatWasDeletedDuringAMerge(t *testing.T) {
	t.Parallel()
	s, peer, m := newStore(t, Options{}), newStore(t, Options{}), model{}
	for _, at := range []int64{epoch, epoch + 2*minute} {
		saveMinute(t, s, m, 0, 1, at)
		saveMinute(t, peer, m, 0, 1, at)
		flush(t, s)
	}
	before := must(s.versions.Acquire())
	defer before.Release()
	for _, store := range []*Store{s, peer} {
		save(t, store, numbered(0), evenly(epoch+minute, 1, 1, 1))
	}
	cmd := deletion(s, "*", epoch+minute, epoch+minute)
	must(apply(s, cmd))
	flush(t, s)
	began := compact.NewLayout(&before.Contents, compact.Conditions{Removals: before.Removals(false)})
	check(t, s.jobs.Run(began, compact.Job{Kind: compact.Merge, Segments: before.Segments}))
	if v := s.versions.Current(); len(before.Segments) != 2 || len(v.Segments) != 1 || len(v.Tombstones) > 0 {
		t.Fatalf("%d segments have become %+v", len(before.Segments), v.Contents)
	}

	flipBit(t, s.versions.FS, segmentPath(s), 0)
	scrubAll(t, s)
	if mend(s, peer) != nil {
		must(apply(peer, cmd))
		check(t, mend(s, peer))
	}
	holds(t, s, m)
}

func TestTwoTablesThatHaveLostDifferentKeysMendEachOther(t *testing.T) {
	long.Only(t)
	t.Parallel()
	var stores [2]*Store
	m := model{}
	for r := range stores {
		s := newStore(t, Options{})
		saveMinute(t, s, m, 0, 20_000, epoch)
		flush(t, s)
		f := s.versions.Current().Tables[0]
		flipBit(t, s.versions.FS, f.Disk.Path, 0.02+0.05*float64(r))
		flipBit(t, s.versions.FS, f.Disk.Path, float64(f.Postings.Offset+8)/float64(f.Size)) // or it would need no peer
		scrubAll(t, s)
		if _, err := drain(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a scan of replica %d gave %v", r, err)
		}
		stores[r] = s
	}
	for r, s := range stores {
		check(t, mend(s, stores[1-r]))
		holds(t, s, m)
	}
}

// A hungPeer counts the requests that would have timed out.
type hungPeer struct{ requests int }

func (p *hungPeer) Supply(context.Context, repair.Want, int) (repair.Page, error) {
	p.requests++
	return repair.Page{}, context.DeadlineExceeded
}

func TestAMendWaitsForAHungPeerOnlyOnce(t *testing.T) {
	t.Parallel()
	s, peer, _, m := damagedStores(t, 0.1)
	for _, share := range []float64{0.2, 0.3, 0.4} {
		flipBit(t, s.versions.FS, segmentPath(s), share)
	}
	hung := new(hungPeer)
	check(t, mend(s, hung, peer))
	holds(t, s, m)
	if hung.requests != 1 {
		t.Errorf("four lost chunks took %d requests to the hung peer", hung.requests)
	}
}

func TestAFileThatCannotBeReadHoldsUpNoScrubOfTheOthers(t *testing.T) {
	t.Parallel()
	mem, m := vfs.NewMem(), model{}
	var refused atomic.Value
	s := newStore(t, Options{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == refused.Load() {
			return syscall.EACCES
		}
		return nil
	}))})
	saveMinute(t, s, m, 0, 3, epoch)
	flush(t, s)
	files := slices.SortedFunc(s.versions.Current().Files, func(a, b version.File) int { return cmp.Compare(a.Number, b.Number) })
	refused.Store(files[0].Disk.Path)
	flipBit(t, mem, files[1].Disk.Path, 0.5)
	for range 4 {
		if finished, _ := s.Repair.Scrub(t.Context(), 1<<20); finished {
			t.Error("a pass that left a file out counts as finished")
		}
	}
	if n := s.Stats().DamagedFiles; n != 1 {
		t.Errorf("the scrub has found %d damaged files", n)
	}
}
