package storage

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A node has the ledger of a storage node of 64 MiB, and a store in which series n
// is named by its number. A request reads the series below its End, and gets those from its Start on.
type node struct {
	Server
	seek  time.Duration
	opens atomic.Int64
}

const recordTime = time.Millisecond

func newNode(seek time.Duration) *node {
	n := &node{seek: seek}
	n.cfg = Config{Ledger: flow.NewStorageLedger(16 << 20), ScanBytes: 2 << 20, Scan: n.scan}
	return n
}

func keyOf(n int64) series.Key { return fmt.Appendf(nil, "%07d", n) }

type numbers struct {
	req    stream.Request
	next   int64
	record stream.Record
}

func (n *node) scan(_ context.Context, req stream.Scan, _ selector.Filter) (stream.Source, error) {
	n.opens.Add(1)
	time.Sleep(n.seek)
	s := &numbers{req: req.Request}
	if _, err := fmt.Sscanf(string(req.After.Key), "%d", &s.next); err == nil {
		s.next++
	}
	return s, nil
}

func (s *numbers) Next() (stream.Record, error) {
	if s.next >= s.req.End {
		return nil, io.EOF
	}
	time.Sleep(recordTime)
	if s.next < s.req.Start {
		s.record = stream.AppendProgress(s.record[:0], keyOf(s.next))
	} else {
		s.record = stream.AppendName(s.record[:0], keyOf(s.next))
	}
	s.next++
	return s.record, nil
}

func (s *numbers) Close() { clear(s.record) }

// A reader checks that it gets each series once. It gives all credit back at once.
type reader struct {
	t      *testing.T
	credit *flow.Credit
	next   int64
}

const frameBytes = 2 * feed.PumpFloor // more than a slow reader's, whose scan would be parked anyway

func (r *reader) Credit() *flow.Credit      { return r.credit }
func (*reader) Worked()                     {}
func (*reader) Need(int)                    {}
func (*reader) WaitsFor(string)             {}
func (*reader) SparseTail(time.Duration)    {}
func (*reader) Sparse(time.Duration)        {}
func (*reader) Overridden(stream.Overrides) {}
func (*reader) Unconfirmed([]int)           {}

func (r *reader) Send(frame *flow.Buffer, _ time.Duration) {
	for rest := frame.Bytes; len(rest) > 0; {
		record, after, err := stream.Cut(rest)
		if rest = after; err != nil {
			r.t.Error(err)
		} else if record.Kind() == stream.Name {
			if string(record.Key()) != string(keyOf(r.next)) {
				r.t.Errorf("got series %s, want %d", []byte(record.Key()), r.next)
			}
			r.next++
		}
	}
	r.done(frame)
}

func (r *reader) done(frame *flow.Buffer) {
	r.credit.Sent(frame)
	r.credit.Add(flow.Grant{Bytes: flow.BufferSize(len(frame.Bytes)), Frame: frameBytes})
	frame.Release()
}

func (n *node) read(ctx context.Context, t *testing.T, from, to int64, credit int) {
	r := &reader{t: t, credit: flow.NewCredit(flow.Grant{Bytes: credit, Frame: frameBytes}), next: from}
	err := n.serve(ctx, feed.OpenRequest{Request: stream.Request{Start: from, End: to, Content: stream.Keys}}, r)
	if ctx.Err() == nil && (err != nil || r.next != to) {
		t.Errorf("the stream ended at %d of %d: %v", r.next, to, err)
	}
}

// timeSmallQueries returns the longest that any of a run of one-series queries takes.
func (n *node) timeSmallQueries(t *testing.T) (longest time.Duration) {
	for range 20 {
		began := time.Now()
		n.read(t.Context(), t, 0, 1, frameBytes)
		longest = max(longest, time.Since(began))
		time.Sleep(7 * time.Millisecond)
	}
	return longest
}

func TestLongScansDoNotHoldUpANewQuery(t *testing.T) {
	const count, length = 100, 2000
	for name, long := range map[string]struct {
		from   int64
		credit int
	}{
		"they are read quickly": {0, frameBytes},
		"they find little":      {length - 1, frameBytes},
		"they have no credit":   {0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(time.Millisecond)
				idle := n.timeSmallQueries(t)
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				var scans sync.WaitGroup
				for range count {
					scans.Go(func() { n.read(ctx, t, long.from, length, long.credit) })
				}
				time.Sleep(count * feed.MinSlice) // each has had its first turn
				if busy := n.timeSmallQueries(t); busy > idle+feed.MinSlice {
					t.Errorf("a small query took %v beside the scans, and %v without", busy, idle)
				}
				if long.credit == 0 {
					leave()
				}
				if scans.Wait(); n.cfg.Ledger.Reserved() != 0 {
					t.Errorf("%d bytes are still reserved", n.cfg.Ledger.Reserved())
				}
			})
		})
	}
}

// Otherwise a crowd of slow readers would fill the node, and every new query and write would have to queue.
func TestASlowReaderHoldsNoScanBetweenFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(time.Millisecond)
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		r := &reader{t: t, credit: flow.NewCredit(flow.Grant{Frame: feed.PumpFloor})}
		go func() { _ = n.serve(ctx, feed.OpenRequest{Request: stream.Request{End: 100, Content: stream.Keys}}, r) }()
		time.Sleep(10 * time.Millisecond)
		if held := n.cfg.Ledger.Reserved(); n.opens.Load() != 1 || held >= n.cfg.ScanBytes {
			t.Errorf("the stream holds %d bytes after %d scans", held, n.opens.Load())
		}
	})
}

func TestASlowReaderKeepsItsScanForAWhileWhereMemoryIsPlentiful(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, r := newNode(time.Millisecond), &reader{t: t, credit: flow.NewCredit(flow.Grant{Frame: feed.PumpFloor})}
		n.cfg.Ledger = flow.NewStorageLedger(512 << 20)
		go func() {
			_ = n.serve(t.Context(), feed.OpenRequest{Request: stream.Request{End: 100, Content: stream.Keys}}, r)
		}()
		for _, isOpen := range []bool{true, false} {
			time.Sleep(scanReview * 2 / 3)
			if held := n.cfg.Ledger.Reserved(); (held >= n.cfg.ScanBytes) != isOpen {
				t.Errorf("the stream holds %d bytes, and should have a scan: %v", held, isOpen)
			}
		}
	})
}

func TestAParkedScanGoesOnWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, r := newNode(time.Millisecond), &reader{t: t, credit: flow.NewCredit(flow.Grant{Frame: feed.PumpFloor})}
		time.AfterFunc(time.Second, func() { r.credit.Add(flow.Grant{Bytes: frameBytes, Frame: frameBytes}) })
		err := n.serve(t.Context(), feed.OpenRequest{Request: stream.Request{End: 100, Content: stream.Keys}}, r)
		if err != nil || r.next != 100 || n.opens.Load() != 2 {
			t.Errorf("got series up to %d in %d scans: %v", r.next, n.opens.Load(), err)
		}
	})
}

func TestScansThatFitAreNeverInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(time.Millisecond)
		var scans sync.WaitGroup
		for range 4 {
			scans.Go(func() { n.read(t.Context(), t, 0, 2000, frameBytes) })
		}
		if scans.Wait(); n.opens.Load() != 4 {
			t.Errorf("4 scans were opened %d times", n.opens.Load())
		}
	})
}

func TestTurnsOutlastASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, length = 8, 5000
		n := newNode(100 * time.Millisecond)
		var scans sync.WaitGroup
		for range count {
			scans.Go(func() { n.read(t.Context(), t, 0, length, frameBytes) })
		}
		scans.Wait()
		if seeking, reading := time.Duration(n.opens.Load())*n.seek, count*length*recordTime; seeking > reading*2/5 {
			t.Errorf("the scans took %v to open, and %v to read", seeking, reading)
		}
	})
}

func TestAScanThatGaveWayIsNotLeftBehindRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(time.Millisecond)
		repair := must(n.cfg.Ledger.Reserve(flow.Background, 9<<20))
		var others sync.WaitGroup
		others.Go(func() { must(n.cfg.Ledger.Await(t.Context(), flow.Background, 3<<20)) })
		n.read(t.Context(), t, 0, 100, frameBytes)
		repair.Release()
		others.Wait()
	})
}
