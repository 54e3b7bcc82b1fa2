package treesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// A point is one sample of a result, or in a listing one series.
type point struct {
	series.Cursor
	bits  uint64
	shard int // in the reference only
}

// A reading is what a client got.
type reading struct {
	points      []point
	gaps        map[int]series.Cursor
	unconfirmed []int
	cursor      series.Cursor
	overrides   stream.OverrideSet
	// longestPause is between frames, after the first.
	longestPause time.Duration
	paused       time.Duration // in all pauses of over 30 ms
	bytes        int           // of all frames
	decoder      chunk.Decoder
}

func (r *reading) add(record stream.Record) error {
	if record.Kind() == stream.Unconfirmed {
		r.unconfirmed = append(r.unconfirmed, record.Shard())
		return nil
	}
	if record.Kind() == stream.Gap {
		if _, again := r.gaps[record.Shard()]; again {
			return fmt.Errorf("a second gap for shard %d", record.Shard())
		}
		r.gaps[record.Shard()] = record.Position().Clone()
		return nil
	}
	if record.Kind() != stream.Progress && r.cursor.Covers(record.First()) {
		return fmt.Errorf("%.60s at %d follows %.60s at %d", record.Key(), record.First().Time, r.cursor.Key, r.cursor.Time)
	}
	if !r.cursor.Covers(record.Position()) {
		r.cursor = record.Position().Clone()
	}
	switch record.Kind() {
	case stream.Name:
		r.points = append(r.points, point{Cursor: r.cursor})
	case stream.Piece:
		samples, err := r.decoder.Decode(record.Chunk())
		if err != nil || samples.Summarize() != record.Summary() {
			return fmt.Errorf("a damaged piece of %.60s", record.Key())
		}
		for i, t := range samples.Times {
			r.points = append(r.points, point{Cursor: series.Cursor{Key: r.cursor.Key, Time: t}, bits: math.Float64bits(samples.Values[i])})
		}
	case stream.Progress:
	default:
		return fmt.Errorf("a record of kind %d reached the client", record.Kind())
	}
	return nil
}

func everything() stream.Query {
	return stream.Query{
		Request: stream.Request{Selectors: []selector.Selector{{}}, Start: series.MinTime, End: series.MaxTime, ShardWait: stream.DefaultShardWait},
	}
}

// longAndShort returns everything, and its first day. A long range begins with larger frames.
func longAndShort() map[string]stream.Query {
	short := everything()
	short.Start, short.End = 0, (24 * time.Hour).Milliseconds()
	return map[string]stream.Query{"all time": everything(), "a day": short}
}

// read runs req as a client does, going on at its cursor when a root goes away.
// It calls each, if set, after every frame.
func (c *cluster) read(ctx context.Context, req stream.Query, each func(frames int)) (*reading, error) {
	r := &reading{gaps: map[int]series.Cursor{}, cursor: req.After}
	roots, frames := c.topology.Tier(c.topology.Height()), 0
	for try := 0; ; try++ {
		req.After, req.Shards = r.cursor, []int{}
		for shard := range max(req.ShardCount, c.topology.Shards) {
			if _, missed := r.gaps[shard]; !missed {
				req.Shards = append(req.Shards, shard)
			}
		}
		err := c.readFrom(ctx, roots[(c.home+try)%len(roots)], req, r, func() {
			if frames++; each != nil {
				each(frames)
			}
		})
		if !fault.Is(err, fault.Unavailable) || try == 200 {
			return r, err
		}
		time.Sleep(time.Duration(try) * 10 * time.Millisecond)
	}
}

func (c *cluster) readFrom(ctx context.Context, root *topology.Node, req stream.Query, r *reading, each func()) error {
	p := c.process(root.Name)
	if p == nil {
		return fault.New(fault.Unavailable, "connection refused")
	}
	result, err := p.engine.Open(ctx, req, query.Client{Task: c.task, Overrides: &r.overrides})
	if err != nil {
		return err
	}
	defer result.Close()
	for {
		asked := time.Now()
		frame, err := result.Next(ctx)
		switch {
		case c.process(root.Name) != p: // the dead say nothing
			return fault.New(fault.Unavailable, "connection reset")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(r.points) > 0:
			r.longestPause = max(r.longestPause, time.Since(asked))
			if time.Since(asked) > 30*time.Millisecond {
				r.paused += time.Since(asked)
			}
		}
		r.bytes += len(frame.Bytes)
		for rest := frame.Bytes; len(rest) > 0 && err == nil; {
			var record stream.Record
			if record, rest, err = stream.Cut(rest); err == nil {
				err = r.add(record)
			}
		}
		if result.Done(frame); err != nil {
			return err
		}
		each()
	}
}

// expect computes req's result from the saved samples, without the tree.
func (d *dataset) expect(req stream.Query) (points []point) {
	if req.PromQL != "" {
		return d.evaluateAlone(req)
	}
	filter, _ := selector.Compile(req.Selectors)
	for _, s := range d.saved {
		if !filter.Matches(s.key) || len(req.Through) > 0 && bytes.Compare(s.key, req.Through) > 0 {
			continue
		}
		for _, p := range pointsOf(s, req, filter) {
			if p.shard = s.shard; !req.After.Covers(p.Cursor) {
				points = append(points, p)
			}
		}
	}
	return points
}

// evaluate runs req's plan on one shard.
func evaluate(req stream.Query, raw promql.Opener) stream.Source {
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		panic(err)
	}
	return plan.OpenAlone(context.Background(), req.Request, raw)
}

func pointsOf(s stored, req stream.Query, filter selector.Filter) (points []point) {
	if req.Step > 0 { // in one unbroken pass, which package promql's own tests check
		req.After = series.Cursor{}
		var r reading
		source := evaluate(req, func(raw stream.Request) stream.Source {
			return newScan([]stored{s}, raw, filter, chunk.MaxSamples)
		})
		defer source.Close()
		for record, err := source.Next(); err == nil; record, err = source.Next() {
			_ = r.add(record) // a fault here shows as a difference
		}
		return r.points
	}
	for i, t := range s.Times {
		switch {
		case t < req.Start || t > req.End:
		case req.Content == stream.Keys:
			return []point{{Cursor: series.Cursor{Key: s.key, Time: series.EndOfSeries}}}
		default:
			points = append(points, point{Cursor: series.Cursor{Key: s.key, Time: t}, bits: math.Float64bits(s.Values[i])})
		}
	}
	return points
}

// check compares r with the reference, less exactly what its gaps name. A reading
// that is not whole must still be right as far as its cursor.
func (r *reading) check(want []point, whole bool) error {
	want = slices.DeleteFunc(slices.Clone(want), func(p point) bool {
		after, missed := r.gaps[p.shard]
		return missed && !after.Covers(p.Cursor) || !whole && !r.cursor.Covers(p.Cursor)
	})
	for i := range min(len(want), len(r.points)) {
		if got := r.points[i]; got.Compare(want[i].Cursor) != 0 || got.bits != want[i].bits {
			return fmt.Errorf("point %d is %.60s %d %x, want %.60s %d %x", i, got.Key, got.Time, got.bits, want[i].Key, want[i].Time, want[i].bits)
		}
	}
	if len(want) != len(r.points) {
		return fmt.Errorf("got %d points, want %d", len(r.points), len(want))
	}
	return nil
}
