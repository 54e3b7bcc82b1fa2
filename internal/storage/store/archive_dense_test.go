package store

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// newDenseArchivedStore has one archived day of one series, with a sample each second. That takes 57 chunks.
func newDenseArchivedStore(t *testing.T, ledgerBytes int64) *archivedStore {
	a := &archivedStore{t: t, testArchive: newTestArchive(ledgerBytes), model: model{}}
	a.Store = newStore(t, Options{Archive: a.Client})
	samples := evenly(epoch, 1000, int(day/1000), 0)
	for i := range samples.Values {
		samples.Values[i] = float64(series.Mix(uint64(i)))
	}
	a.model.add(numbered(0), samples)
	for _, item := range itemsOf(numbered(0), samples) {
		save(t, a.Store, numbered(0), item.samples)
	}
	a.archive(t, a.model, 1, a.Store)
	return a
}

// judgeLate returns the verdict on one item, after it has fetched what that needs.
func (a *archivedStore) judgeLate(item write) *verdict.Verdict {
	reading := toTheEnd()
	reading.Archive = a.Batch()
	defer reading.Archive.Close()
	reading.Fetch = func() error { return reading.Archive.FetchAndWait(a.t.Context(), time.Hour) }
	return must(judge(a.Store, new(verdict.Pending), []write{item}, false, reading))
}

func TestLateSamplesFetchOnlyTheirChunks(t *testing.T) {
	a := newDenseArchivedStore(t, 1<<30)
	v := a.judgeLate(write{numbered(0), evenly(epoch+180*minute+7, 1080*minute, 2, 1)})
	if v.Deferred > 0 || len(v.Refusals) > 0 || a.Bytes.Load() > a.Archived().Bytes/10 {
		t.Errorf("%d of %d bytes were fetched; %d items are deferred, and the refusals are %+v", a.Bytes.Load(), a.Archived().Bytes, v.Deferred, v.Refusals)
	}
}

func TestAnItemMayLieInMoreChunksThanABatchHolds(t *testing.T) {
	a := newDenseArchivedStore(t, 1<<20)
	if a.ledger.Limit(flow.Archive) >= a.Archived().Bytes {
		t.Fatalf("the day's %d bytes fit one batch", a.Archived().Bytes)
	}
	late := evenly(epoch+1000, 10*minute+500, 143, 1) // every other one meets a saved sample
	for i := 0; i < late.Len(); i += 4 {
		late.Values[i] = float64(series.Mix(uint64((late.Times[i] - epoch) / 1000)))
	}
	v := a.judgeLate(write{numbered(0), late})
	want := batch.Refusal{Reason: batch.Conflict, Count: 36, Time: late.Times[2]}
	if v.Deferred > 0 || len(v.Refusals) != 1 || v.Refusals[0] != want {
		t.Errorf("%d items are deferred, and the refusals are %+v", v.Deferred, v.Refusals)
	}
}

func TestDigestsOfShiftedPiecesTakeOneRequest(t *testing.T) {
	a := newDenseArchivedStore(t, 1<<30)
	if requests := a.read(stream.Request{Content: stream.Digests, Start: epoch + 1, End: epoch + day}, "*"); requests != 1 {
		t.Errorf("a range that begins inside the day takes %d requests", requests)
	}
	saveOne(a.model, epoch+500, 5, false, a.Store)
	if requests := a.read(stream.Request{Content: stream.Digests, Start: epoch, End: epoch + day}, "*"); requests != 1 {
		t.Errorf("a day with a late sample takes %d requests", requests)
	}
}
