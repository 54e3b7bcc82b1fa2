package store

import (
	"errors"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// TestModelWithAnArchive mixes a history with backups, of which either replica archives any at any time, and attaches some.
func TestModelWithAnArchive(t *testing.T) {
	forEachSeed(t, *seeds, func(t *testing.T, seed uint64) {
		h := newHistory(t, seed, seed%3 == 0)
		h.days = min(h.days, 20)
		h.archive = &modelArchive{history: h, testArchive: newTestArchive(pick(h, int64(1<<20), 1<<30))}
		for _, r := range h.replicas {
			r.archive = h.archive.Client
			h.crash(r)
		}
		h.laggard = newStore(t, Options{Archive: h.archive.Client})
		h.run()
		if reserved := h.archive.ledger.Reserved(); reserved != 0 {
			t.Fatalf("%d bytes are still reserved", reserved)
		}
	})
}

type modelArchive struct {
	*history
	*testArchive
	backups []modelBackup
}

type modelBackup struct {
	publishedDay
	samples map[string]chunk.Samples
}

func (a *modelArchive) act(r *replica) {
	switch n := a.rand.IntN(16); {
	case n < 2 || len(a.backups) == 0:
		b := modelBackup{a.backUp(a.model, chunk.WindowStart(a.time()), pick(a.history, 1, 3, 100)), make(map[string]chunk.Samples)}
		for key := range a.model {
			b.samples[key] = a.model.between(key, b.Start, b.Start+day-1)
		}
		a.backups = append(a.backups, b)
		a.archiveOn(r, b.publishedDay)
	case n < 4:
		a.archiveOn(r, pick(a.history, a.backups...).publishedDay)
	case n < 5 && a.rand.IntN(4) == 0:
		a.archiveOn(r, publishedDay{ArchivedDay: stub.ArchivedDay{Start: pick(a.history, a.backups...).Start}})
	case n < 7:
		a.attach(r, pick(a.history, a.backups...))
	}
}

func (a *modelArchive) archiveOn(r *replica, d publishedDay) {
	a.retry(r, func() error {
		if err := r.Offload.Archive(a.t.Context(), d.ArchivedDay, d.files()); !errors.Is(err, compact.ErrUnsettled) {
			return err
		}
		return nil
	})
}

// attach judges on a replica that may lag. The entries wait among those of writes.
func (a *modelArchive) attach(r *replica, b modelBackup) {
	for offered := range slices.Chunk(b.series, max(len(b.series)/pick(a.history, 1, 3), 1)) {
		v, _, err := r.JudgeAttachment(&a.pending, b.ArchivedDay, offered)
		if b.Start < r.Cutoff() && fault.Is(err, fault.From(fault.Expired(0)).Code) {
			return
		}
		check(a.t, err)
		e := entry{verdict: v}
		for _, one := range must(command.DecodeAttachment(v.Command(true))).Series {
			e.items = append(e.items, itemsOf(one.Key, b.samples[string(one.Key)])...)
		}
		if a.delayed = append(a.delayed, e); a.rand.IntN(2) == 0 {
			a.delayed = a.delayed[:len(a.delayed)-1]
			a.append(e)
			a.catchUp(r)
		}
	}
}

// checkAttachment fails if an admitted entry attaches a day to a series that has a sample in it.
func (h *history) checkAttachment(e entry) {
	for _, item := range e.items {
		times := version.WholeDays(piece.Range{Start: item.samples.Times[0], End: item.samples.Times[0]})
		if command.KindOf(e.command) == command.Attach && h.model.between(string(item.key), times.Start, times.End).Len() > 0 {
			h.t.Fatalf("entry %d attaches a day of %v that is not empty", len(h.log), item.key)
		}
	}
}
