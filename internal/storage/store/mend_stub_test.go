package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

// dangle removes the files of the store's stubs, and tells it so.
func (a *archivedStore) dangle(latest publishedDay) {
	sources := slices.Collect(maps.Keys(a.Offload.Archived().Sources))
	for _, source := range sources {
		a.objects.Delete(source + "/0")
	}
	flush(a.t, a.Store) // so that no job replaces the stub later
	check(a.t, a.Repair.SetDangling(a.t.Context(), repair.Dangling{Sources: sources, OpenLatest: func(context.Context, int64) (stub.DayFiles, func(), error) {
		return latest.files(), func() {}, nil
	}}))
	if a.Stats().DamagedFiles == 0 {
		a.t.Fatal("a dangling stub does not count as damaged")
	}
}

func TestADanglingStubIsMendedFromAPeer(t *testing.T) {
	for name, change := range archivedChanges {
		t.Run(name, func(t *testing.T) {
			a, peer := newArchivedStore(t, 20, 1, 1<<30), newArchivedStore(t, 20, 1, 1<<30)
			change(a)
			change(peer)
			a.dangle(a.backUp(a.model, epoch, 1))
			check(t, mend(a.Store, peer.Store))
			a.objects.Clear()
			holds(t, a.Store, a.model)
		})
	}
}

func TestADanglingStubIsMendedFromTheLatestBackupAlone(t *testing.T) {
	for name, change := range archivedChanges {
		t.Run(name, func(t *testing.T) {
			a := newArchivedStore(t, 20, 1, 1<<30)
			saveOne(a.model, epoch+61*minute, 4, false, a.Store)
			latest := a.backUp(a.model, epoch, 2)
			change(a)
			a.dangle(latest)
			check(t, mend(a.Store))
			a.objects.Clear()
			holds(t, a.Store, a.model)
		})
	}
}

func TestABackupWithOtherSamplesMendsNoStub(t *testing.T) {
	a, other := newArchivedStore(t, 20, 1, 1<<30), newArchivedStore(t, 20, 1, 1<<30)
	saveOne(other.model, epoch, 5, true, other.Store)
	a.dangle(a.backUp(other.model, epoch, 1))
	if loss, _ := errors.AsType[*repair.LossError](mend(a.Store)); loss == nil || !strings.Contains(loss.Series(), "meter-0000000") {
		t.Fatalf("the mend does not name the series that differs: %v", loss)
	}
	a.delete(`{id="meter-0000000"}`, epoch, epoch+day-1)
	check(t, a.Flush(t.Context()))
	check(t, mend(a.Store))
	holds(t, a.Store, a.model)
}

func TestADayStaysIfAChunkOfItsBackupIsDamaged(t *testing.T) {
	for name, isLocal := range map[string]bool{"on the disk": true, "in the last backup": false} {
		t.Run(name, func(t *testing.T) {
			a := newArchivedStore(t, 20, 1, 1<<30)
			if isLocal {
				check(t, a.Offload.Archive(t.Context(), stub.ArchivedDay{Start: epoch}, stub.DayFiles{}))
			}
			next := a.backUp(a.model, epoch, 1)
			object, _ := a.objects.Load(next.Source + "/0")
			content := object.([]byte)
			content[len(content)/2] ^= 1
			if err := a.Offload.Archive(t.Context(), next.ArchivedDay, next.files()); err == nil {
				t.Error("the day is left to a damaged file")
			}
			holds(t, a.Store, a.model)
		})
	}
}
