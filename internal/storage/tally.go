package storage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/memo"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A tally is summed up in stretches of keys, each with a scan of its own. So it uses
	// several cores, and takes turns for their memory. A stretch is about ten milliseconds of work.
	stretchSeriesDays, minStretchSeries = 4096, 64
	// stretchesAtOnce bounds the borders that are held.
	stretchesAtOnce = 32
	// A long range is remembered in periods of minPeriod, which doubles until maxPeriods are as long as the range.
	minPeriod, maxPeriods int64 = 32 * calendar.Day, 16
	// workReport is how often a leaf hears that the node's tallies advance.
	workReport = 20 * time.Millisecond
)

// tallyCores is how many stretches a node reads at once, for all its tallies.
func tallyCores() int { return min(runtime.GOMAXPROCS(0), 8) }

// tallies is the state that all of a node's tallies share.
type tallies struct {
	remembered     memo.Map[rememberedTally]
	cores, oneCore *semaphore.Weighted
	work           atomic.Int64 // rises while any advances
}

// A rememberedTally spares a scan for as long as nothing has changed its days.
type rememberedTally struct {
	stream.Tally
	isUnchanged func() bool
}

// A tallySource answers a request with a Tally: with the replica's Edit record, if it has one to send, and one Tallied.
type tallySource struct {
	ctx    context.Context
	server *Server
	out    feed.Outlet
	filter selector.Filter
	pump   *feed.Pump

	req                  stream.Request
	hasBegun, isAnswered bool
}

// open is the feed.Opener.
func (t *tallySource) open(req stream.Request) (stream.Source, error) {
	t.req, t.isAnswered = req, t.isAnswered || req.After.Covers(stream.TalliedAt(t.server.cfg.Shard))
	return t, nil
}

// Close implements stream.Source. Nothing is held between two calls of Next.
func (*tallySource) Close() {}

// Next implements stream.Source.
func (t *tallySource) Next() (stream.Record, error) {
	if t.isAnswered {
		return nil, io.EOF
	}
	if !t.hasBegun {
		t.hasBegun = true
		if edit, err := t.begin(); edit != nil || err != nil {
			return edit, err
		}
	}
	if cfg := &t.server.cfg; t.req.Version {
		t.isAnswered = true
		return stream.AppendTallied(nil, cfg.Shard, stream.ShardTally{Version: cfg.VersionOf(t.req.Start, t.req.End)}), nil
	}
	tally, err := t.tally()
	t.isAnswered = true
	return stream.AppendTallied(nil, t.server.cfg.Shard, stream.ShardTally{Tally: tally}), err
}

// begin opens a scan of no series. A tally that is remembered needs that too, since it waits for the log, and refuses expired time.
func (t *tallySource) begin() (edit stream.Record, err error) {
	req := t.request(stream.Digests, stream.Bounds{Through: series.Key{0}})
	req.End = req.Start
	err = t.read(t.ctx, req, false, func(record stream.Record) bool {
		if record.Kind() == stream.Edit {
			edit = bytes.Clone(record)
		}
		return false
	})
	t.server.noteOverride(t.out, t.req.Start)
	return edit, err
}

func (t *tallySource) tally() (stream.Tally, error) {
	if bounds := t.req.Tally; !bounds.After.IsZero() || len(bounds.Through) > 0 { // a stale night's many ranges would crowd out the quiet nights
		return t.reporting(t.sumUp)
	}
	return t.remembering(func() (stream.Tally, error) { return t.reporting(t.sumUpPeriods) })
}

// remembering calls sumUp only if the request is new, or something has changed its days.
func (t *tallySource) remembering(sumUp func() (stream.Tally, error)) (_ stream.Tally, err error) {
	req, remembered := t.req, &t.server.tallies.remembered
	asked := stream.Request{Selectors: req.Selectors, Start: req.Start, End: req.End, Modulus: req.Modulus}
	question := (&feed.OpenRequest{Request: asked}).Encode()
	if known, found := remembered.Get(question); found && known.isUnchanged() {
		return known.Tally, nil
	}
	now := rememberedTally{isUnchanged: t.server.cfg.Watch(req.Start, req.End)}
	if now.Tally, err = sumUp(); err == nil {
		remembered.Put(question, now)
	}
	return now.Tally, err
}

// sumUpPeriods is sumUp, but remembers the parts of a long range. A late sample then costs only its own period.
func (t *tallySource) sumUpPeriods() (tally stream.Tally, _ error) {
	start, end := max(t.req.Start, series.MinTime), min(t.req.End, series.MaxTime)
	if end-start < 2*minPeriod {
		return t.sumUp()
	}
	length := minPeriod << bits.Len64(uint64((end-start)/minPeriod/maxPeriods))
	var parts [maxPeriods + 1]stream.Tally
	group, ctx := errgroup.WithContext(t.ctx)
	group.SetLimit(tallyCores())
	for i, from := 0, start-(start-series.MinTime)%length; from <= end; i, from = i+1, from+length {
		period := *t
		period.ctx, period.req.Start, period.req.End = ctx, max(from, start), min(from+length-1, end)
		group.Go(func() (err error) {
			parts[i], err = period.remembering(period.sumUp)
			return err
		})
	}
	err := group.Wait()
	for _, part := range parts {
		tally = tally.Plus(part)
	}
	return tally, err
}

// reporting calls sumUp. Meanwhile it tells the leaf of any work, which only the pump's goroutine may do.
func (t *tallySource) reporting(sumUp func() (stream.Tally, error)) (tally stream.Tally, _ error) {
	done := make(chan error)
	go func() {
		done <- fault.Contain(func() (err error) {
			tally, err = sumUp()
			return err
		})
	}()
	ticker := time.NewTicker(workReport)
	defer ticker.Stop()
	for reported := t.server.tallies.work.Load(); ; {
		select {
		case err := <-done:
			return tally, err
		case <-ticker.C:
			if work := t.server.tallies.work.Load(); work != reported {
				reported, _ = work, t.pump.Working() // it fails only when t.ctx has ended
			}
		}
	}
}

func (t *tallySource) sumUp() (tally stream.Tally, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(t.ctx)
	group.SetLimit(tallyCores())
	for rest, isLast := *t.req.Tally, false; !isLast; {
		var stretches []stream.Bounds
		var err error
		if stretches, isLast, err = t.nextStretches(ctx, &rest); err != nil {
			group.Go(func() error { return err }) // unless a stretch's failure has caused it
			break
		}
		for _, stretch := range stretches {
			group.Go(func() error {
				part, err := t.sumUpStretch(ctx, stretch)
				mu.Lock()
				defer mu.Unlock()
				tally = tally.Plus(part)
				return err
			})
		}
	}
	err := group.Wait()
	return tally, err
}

// nextStretches cuts some off the front of rest, at the few series that a thinned listing has.
func (t *tallySource) nextStretches(ctx context.Context, rest *stream.Bounds) (stretches []stream.Bounds, isLast bool, err error) {
	req, began := t.request(stream.Keys, *rest), time.Now()
	req.Thin = int(max(stretchSeriesDays/(max(req.End-req.Start, 0)/calendar.Day+1), minStretchSeries))
	isLast = true
	err = t.read(ctx, req, true, func(record stream.Record) bool {
		isLate := time.Since(began) >= feed.MinSlice
		if record.Kind() == stream.Name || record.Kind() == stream.Progress && isLate {
			through := bytes.Clone(record.Key())
			stretches, rest.After = append(stretches, stream.Bounds{After: rest.After, Through: through}), series.After(through, nil)
			isLast = !isLate && len(stretches) < stretchesAtOnce
		}
		return isLast
	})
	if isLast {
		stretches = append(stretches, *rest)
	}
	return stretches, isLast, err
}

func (t *tallySource) sumUpStretch(ctx context.Context, stretch stream.Bounds) (tally stream.Tally, err error) {
	err = t.read(ctx, t.request(stream.Digests, stretch), true, func(record stream.Record) bool {
		if record.Kind() == stream.Digest {
			tally.Add(record.Key(), record.Summary())
		}
		return true
	})
	t.server.samples.Add(tally.Samples)
	return tally, err
}

func (t *tallySource) cores() *semaphore.Weighted {
	if t.req.Tally.Unhurried {
		return t.server.tallies.oneCore
	}
	return t.server.tallies.cores
}

func (t *tallySource) request(content stream.Content, keys stream.Bounds) stream.Scan {
	req := stream.Scan{Request: t.req}
	req.Content, req.After, req.Through, req.Tally = content, keys.After, keys.Through, nil
	return req
}

// admit waits for the memory of a scan, and first for a core if that sums up a stretch.
func (t *tallySource) admit(ctx context.Context, req *stream.Scan, isLong bool) (release func(), _ error) {
	var cores int64
	if isLong && req.Content == stream.Digests {
		cores = 1
		if err := t.cores().Acquire(ctx, cores); err != nil {
			return func() {}, err
		}
	}
	memory, err := t.server.awaitScan(ctx, isLong)
	return sync.OnceFunc(func() {
		memory.Release()
		t.cores().Release(cores)
	}), err
}

// read shows visit the written series' records for req, for as long as it returns true.
func (t *tallySource) read(ctx context.Context, req stream.Scan, isLong bool, visit func(stream.Record) bool) error {
	release, err := t.admit(ctx, &req, isLong)
	defer func() { release() }()
	if err != nil {
		return err
	}
	if archive := t.server.cfg.Archive; archive != nil {
		req.Archive = archive.Batch()
		defer req.Archive.Close()
	}
	worked := func() { t.server.tallies.work.Add(1) }
	return fault.Contain(func() error {
		source, err := t.server.cfg.Scan(ctx, req, t.filter.WithContext(ctx, worked))
		if err != nil {
			return err
		}
		defer source.Close()
		var slice priority.Slice
		for n := 0; ; n++ {
			if n%16 == 0 {
				slice.Check()
			}
			record, err := source.Next()
			switch {
			case ctx.Err() != nil:
				return context.Cause(ctx) // the filter may have passed over series
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case waitsForArchive(req.Archive, record):
				release()
				_ = awaitArchive(req.Archive, func() error { worked(); return ctx.Err() }) // the next turn meets that too
				if release, err = t.admit(ctx, &req, isLong); err != nil {
					return err
				}
			case record.Kind() == stream.Progress && len(record.Key()) == 0:
				worked()
			case !visit(record):
				return nil
			case n%64 == 0 || record.Kind() == stream.Progress:
				worked()
			}
		}
	})
}
