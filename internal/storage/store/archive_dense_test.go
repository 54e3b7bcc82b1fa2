package store

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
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

// judgeLate returns the verdict on items, after it has fetched what they need.
func (a *archivedStore) judgeLate(items ...write) *verdict.Verdict {
	reading := toTheEnd()
	reading.Archive = a.WriteBatch()
	defer reading.Archive.Close()
	reading.Fetch = func() error { return reading.Archive.FetchAndWait(a.t.Context(), time.Hour) }
	return must(judge(a.Store, new(verdict.Pending), items, false, reading))
}

func TestLateSamplesFetchOnlyTheirChunks(t *testing.T) {
	a := newDenseArchivedStore(t, 1<<30)
	v := a.judgeLate(write{numbered(0), evenly(epoch+180*minute+7, 1080*minute, 2, 1)})
	if v.Deferred > 0 || len(v.Refusals) > 0 || a.Bytes.Load() > a.Offload.Archived().Bytes/10 {
		t.Errorf("%d of %d bytes were fetched; %d items are deferred, and the refusals are %+v", a.Bytes.Load(), a.Offload.Archived().Bytes, v.Deferred, v.Refusals)
	}
}

func TestAnItemMayLieInMoreChunksThanABatchHolds(t *testing.T) {
	a := newDenseArchivedStore(t, 1<<20)
	if a.ledger.Limit(flow.Archive) >= a.Offload.Archived().Bytes {
		t.Fatalf("the day's %d bytes fit one batch", a.Offload.Archived().Bytes)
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

func TestSlowReadersDoNotHoldUpALateWrite(t *testing.T) {
	long.Only(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire a bubble's timers at once
	synctest.Test(t, func(t *testing.T) {
		const count, readers = 2000, 200
		a := newArchivedStore(t, count, 1, 12<<20)
		for range readers {
			req := stream.Scan{Archive: a.Batch(), Request: stream.Request{End: series.MaxTime}}
			defer req.Archive.Close()
			scan := must(a.Scan(req, filterFor("*")))
			for !req.Archive.HasFetched() {
				must(scan.Next())
			}
			scan.Close()
		}
		a.ledger.Charge(flow.Large, a.ledger.Free(flow.Large)) // as their streams do
		synctest.Wait()
		a.delay = 50 * time.Millisecond
		var items []write
		for i := range count {
			items = append(items, write{numbered(i), evenly(epoch+10*minute, minute, 1, 1)})
		}
		began, held := time.Now(), a.ledger.Reserved()
		conflicts := 0
		for len(items) > 0 {
			v := a.judgeLate(items...)
			conflicts += len(slices.DeleteFunc(v.Refusals, func(r batch.Refusal) bool { return r.Reason != batch.Conflict }))
			items = items[len(items)-v.Deferred:]
		}
		if took := time.Since(began); took > 3*time.Second || conflicts != count || a.ledger.Reserved() != held {
			t.Errorf("the write takes %v, finds %d conflicts, and keeps %d bytes", took, conflicts, a.ledger.Reserved()-held)
		}
	})
}
