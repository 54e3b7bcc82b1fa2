package store

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// justFull returns a store that has filled its disk with a day whose stub is larger than the margin for writes.
// also adds to that day.
func justFull(t *testing.T, also func(*archivedStore)) *archivedStore {
	d := newSizedDisk()
	a := &archivedStore{t: t, testArchive: newTestArchive(1 << 30), model: model{}}
	a.Store = newStore(t, Options{FS: d, Archive: a.Client, Memory: 256 << 10})
	a.saveNoise(3000, epoch, 48)
	also(a)
	flush(t, a.Store)
	synctest.Wait()
	d.leaveFree(0)
	if d.leaveFree(-a.SpareBytes() - 1); !a.Full() {
		t.Fatal("the disk does not count as full")
	}
	return a
}

func (a *archivedStore) saveNoise(seriesCount int, start int64, samplesEach int) {
	for i := range seriesCount {
		samples := noisy(start, minute, samplesEach, i)
		a.model.add(numbered(i), samples)
		save(a.t, a.Store, numbered(i), samples)
	}
}

func TestADayLeavesAFullDiskForTheArchive(t *testing.T) {
	t.Parallel()
	for name, also := range map[string]func(*archivedStore){
		"in segments of its own": func(*archivedStore) {},
		"with late samples in a segment of several days": func(a *archivedStore) {
			flush(a.t, a.Store)
			for later := range int64(8) {
				a.saveNoise(10, epoch+later*day+1, 1)
			}
			if flush(a.t, a.Store); !slices.ContainsFunc(a.versions.Current().Segments, func(f *version.SegmentFile) bool { return !version.IsOfOneDay(f) }) {
				a.t.Fatal("no segment has several days")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := justFull(t, also)
				if a.archive(t, a.model, 1, a.Store); a.Full() {
					t.Error("the disk is still full")
				}
				if stub := version.Where(a.versions.Current().Segments, (*version.SegmentFile).IsStub)[0]; stub.Size <= a.versions.Budget.DiskMargin() {
					t.Errorf("a stub of %d bytes needs no room of its own", stub.Size)
				}
				holds(t, a.Store, a.model)
			})
		})
	}
}

func TestNoDayComesBackToAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := justFull(t, func(a *archivedStore) {
			a.saveNoise(10, epoch+day, 48)
			small := a.backUp(a.model, epoch+day, 1)
			check(t, a.Offload.Archive(t.Context(), small.ArchivedDay, small.files()))
		})
		if err := a.Offload.Archive(t.Context(), stub.ArchivedDay{Start: epoch + day}, stub.DayFiles{}); !errors.Is(err, ErrFull) {
			t.Errorf("fetching a day back gives %v", err)
		}
	})
}
