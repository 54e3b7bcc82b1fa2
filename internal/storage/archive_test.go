package storage

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// waiting is a scan whose first chunk never comes.
type waiting struct{ batch *remote.Batch }

func (w waiting) Next() (_ stream.Record, err error) {
	if _, _ = w.batch.Read(remote.Block{Size: 1}); w.batch.IsWanting() {
		err = w.batch.Fetch()
	}
	return stream.AppendProgress(nil, nil), err
}

func (waiting) Close() {}

func TestScansThatWaitForTheArchiveHoldUpNoOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire a bubble's timers at once
	synctest.Test(t, func(t *testing.T) {
		const archivedEnd = 1000
		n := newNode(0)
		hang := func(ctx context.Context, _ string, _ []byte, _ int64) error { <-ctx.Done(); return ctx.Err() }
		n.cfg.Archive = remote.NewClient(hang, n.cfg.Ledger, 64)
		n.cfg.Scan = func(ctx context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
			if req.End == archivedEnd {
				return waiting{req.Archive}, nil
			}
			return n.scan(ctx, req, filter)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for range 30 {
			readers.Go(func() { n.read(ctx, t, 0, archivedEnd, frameBytes) })
		}
		time.Sleep(time.Second)
		if took := n.timeSmallQueries(t); took > recordTime || n.cfg.Archive.Requests.Load() != 30 {
			t.Errorf("beside %d requests, a small query takes %v", n.cfg.Archive.Requests.Load(), took)
		}
		cancel()
		if readers.Wait(); n.cfg.Ledger.Reserved() != 0 {
			t.Errorf("%d bytes are still reserved", n.cfg.Ledger.Reserved())
		}
	})
}

func TestStalledReadersGiveBackWhatTheyHaveReadAhead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const count, length, blockBytes = 20, 100, 4 << 10
		n := newNode(0)
		ledger := n.cfg.Ledger
		n.cfg.Archive = remote.NewClient(func(context.Context, string, []byte, int64) error { return nil }, ledger, 64)
		n.cfg.Scan = func(ctx context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
			if req.Archive.HasFetched() {
				return n.scan(ctx, req, filter)
			}
			req.Archive.Plan()
			for at := int64(0); !req.Archive.IsFull(); at += blockBytes {
				_, _ = req.Archive.Read(remote.Block{Offset: at, Size: blockBytes}) // it is not there yet
			}
			if err := req.Archive.Fetch(); err != nil {
				return nil, err
			}
			return n.scan(ctx, req, filter)
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for range count {
			r := &reader{t: t, credit: flow.NewCredit(flow.Grant{Frame: feed.PumpFloor})}
			defer r.credit.Add(flow.Grant{Bytes: frameBytes, Frame: frameBytes})
			readers.Go(func() {
				if err := n.serve(t.Context(), feed.OpenRequest{Request: stream.Request{End: length, Content: stream.Keys}}, r); err != nil || r.next != length {
					t.Errorf("a stream ended at %d: %v", r.next, err)
				}
			})
			time.Sleep(time.Second)
		}
		if free, pool := ledger.Free(flow.Archive), ledger.Limit(flow.Archive); free < pool/8+pool/count/2 {
			t.Errorf("a further reader cannot read ahead: %d of %d bytes are free", free, pool)
		}
	})
}
