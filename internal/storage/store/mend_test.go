package store

import (
	"errors"
	"io"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// threeReplicas returns stores with the same ten days of 40 series, each in one segment.
func threeReplicas(t *testing.T) (stores [3]*Store, m model) {
	m = model{}
	for r := range stores {
		stores[r] = newStore(t, Options{})
		for i := range 40 {
			samples := evenly(epoch, 10*minute, 1440, math.Sqrt(float64(i)))
			save(t, stores[r], numbered(i), samples)
			m.add(numbered(i), samples)
		}
		flush(t, stores[r])
	}
	return stores, m
}

func segmentPath(s *Store) string { return s.view.Load().Segments[0].disk.Path }

func TestReplicasThatAreAllDamagedMendOneAnother(t *testing.T) {
	t.Parallel()
	stores, m := threeReplicas(t)
	for r, s := range stores {
		flipBit(t, s.fs, segmentPath(s), 0.4+float64(r)*0.005) // in the chunks of one page
		scrubAll(t, s)
	}
	for r, s := range stores {
		if _, err := drain(s.Scan(stream.Request{End: series.MaxTime}, everything)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a scan of replica %d gave %v", r, err)
		}
		req, first := stream.Request{End: series.MaxTime}, filterFor(`{id="meter-0000000"}`)
		check(t, compare(must(drain(s.Scan(req, first))), m.records(req, first)))
		save(t, s, numbered(0), evenly(epoch+20*day, 1, 1, 1))
	}
	m.set(numbered(0), epoch+20*day, 1)
	for r, s := range stores {
		if d := must(s.Damage(t.Context())); len(d) != 1 || d[0].Through == nil {
			t.Fatalf("the damage is %+v", d)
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
	fs := stores[0].fs
	check(t, stores[0].Close())
	for f := range stores[0].view.Load().files {
		check(t, fs.Remove(f.disk.Path))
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

func TestAMendNeedsTheSameEdits(t *testing.T) {
	t.Parallel()
	stores, m := threeReplicas(t)
	s, peer := stores[0], stores[1]
	flipBit(t, s.fs, segmentPath(s), 0.5)
	scrubAll(t, s)
	cmd := deletion(s, "metric1", epoch, epoch+3*day)
	must(apply(s, cmd))
	m.remove(filterFor("metric1"), epoch, epoch+3*day)
	if _, err := peer.Supply(must(s.Damage(t.Context()))[0], series.Cursor{}); !errors.Is(err, ErrOutOfStep) {
		t.Fatalf("a peer that lacks the deletion answers %v", err)
	}

	must(apply(peer, cmd))
	flush(t, s)
	source := must(peer.Supply(must(s.Damage(t.Context()))[0], series.Cursor{}))
	must(source.Next())
	replacement := must(prepare(peer, []write{{numbered(2), evenly(epoch, 1, 1, 9)}}, true))
	must(apply(peer, replacement))
	if _, err := drain(source, nil); !errors.Is(err, ErrOutOfStep) {
		t.Fatalf("a peer that has gone on to another edit answers %v", err)
	}

	must(apply(s, replacement))
	m.set(numbered(2), epoch, 9)
	check(t, mend(s, peer))
	holds(t, s, m)
}

func TestTheManifestSurvivesAFlippedBit(t *testing.T) {
	fs, m := vfs.NewMem(), model{}
	s := newStore(t, Options{FS: fs})
	saveMinute(t, s, m, 0, 3, epoch)
	flush(t, s)
	for _, share := range []float64{0.25, 0.75} { // the scrub between them mends the first
		check(t, s.Close())
		flipBit(t, fs, s.path(manifestName), share)
		s = openStore(t, Options{FS: fs})
		holds(t, s, m)
		scrubAll(t, s)
	}
	sound := s.view.Load()
	scrubAll(t, s)
	if s.view.Load() != sound {
		t.Error("a scrub has written a sound manifest again")
	}
}
