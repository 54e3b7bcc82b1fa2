package promql

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/stack"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// OpenShard answers req, which has a Stage, for one shard, or for several as if they were one. It reads the
// raw samples through open, more than once if their groups need several passes.
func OpenShard(env *Env, req stream.Request, open Opener) stream.Source {
	s, err := env.stageOf(req.Stage)
	if err != nil {
		return records(func(func(stream.Record) error) error { return err }).source()
	}
	sh := &shard{stage: s, encoded: req.Stage, env: env, open: open, span: spanOf(req), raw: req, tables: req.Tables}
	sh.raw.Stage, sh.raw.Tables, sh.raw.After, sh.raw.Through = nil, nil, series.Cursor{}, nil
	if s.wanted = (timeRange{req.Start, req.End}); !s.keepsLabels() { // an export's excerpts have their own borders
		read := s.wanted.toWholeChunks(time.Now())
		sh.raw.Start, sh.raw.End = read.start, read.end
	}
	// The first request goes out now, so that a leaf's shards all start together.
	first := sh.firstRequest()
	sh.first, s.Operations[0].Window.resumed = &peeked{Source: open(first)}, first.After.Key
	return owner{records(sh.run).source(), sh.first}
}

// A shard evaluates a stage on one shard's series.
type shard struct {
	*stage
	encoded []byte // the stage
	env     *Env
	open    Opener
	span    span
	raw     stream.Request // for all the samples that the stage needs
	first   *peeked        // answers firstRequest
	tables  []byte         // of the stage's joins
}

// copyStage returns the stage for a worker, which shares only its tables.
func (sh *shard) copyStage() (*stage, error) {
	s, err := decodeStage(sh.encoded)
	if err != nil {
		return nil, err
	}
	s.wanted = sh.wanted
	for i, j := range s.Joins {
		j.table = sh.Joins[i].table
	}
	return s, nil
}

func (sh *shard) firstRequest() stream.Request {
	req := sh.raw
	switch after := sh.span.after; {
	case sh.keepsLabels():
		req.Through = sh.span.through
		if !after.IsZero() {
			req.After = series.Cursor{Key: after.Key, Time: sh.lastUnneeded()}
		}
	case !sh.onlyDropsName():
		req.Groups = sh.groupRange(sh.Layout.positions(sh.span)).encode()
	case !after.IsZero():
		req.After = series.Cursor{Key: sh.named(groupOf(after.Key)), Time: sh.lastUnneeded()}
		if regular := sh.afterIrregular(); regular.Compare(req.After) > 0 {
			req.After = regular
		}
	}
	if sh.onlyDropsName() && len(sh.span.through) > 0 {
		req.Through = slices.MaxFunc([]series.Key{sh.named(groupOf(sh.span.through)), sh.lastIrregular()}, compareKeys)
	}
	return req
}

func compareKeys(a, b series.Key) int { return bytes.Compare(a, b) }

func (sh *shard) afterIrregular() series.Cursor {
	return series.Cursor{Key: sh.lastIrregular(), Time: series.EndOfSeries}
}

// lastUnneeded returns the time up to which the steps after the cursor need no sample of the cursor's series.
func (sh *shard) lastUnneeded() int64 {
	t := sh.span.after.Time
	if sh.Layout.Members {
		// Other members of the block may follow, and they need all of it.
		return series.MinTime - 1
	}
	for _, op := range slices.Backward(sh.Operations) {
		if w := op.Window; w != nil {
			step := w.Grid.after(t)
			if step == w.Grid.Steps {
				return series.EndOfSeries
			}
			t = w.lastUnneeded(step)
		}
	}
	return t
}

func (sh *shard) run(send func(stream.Record) error) error {
	stack.Grow()
	memory := sh.env.hold("the tables of a join")
	defer memory.release()
	if err := sh.loadTables(sh.tables, memory); err != nil {
		return err
	}
	switch {
	case sh.keepsLabels():
		return sh.inOrder(sh.readFirst)(send)
	case !sh.onlyDropsName():
		return regroup(sh.env, &sh.Layout, sh.span, sh.passes(sh.raw, sh.readFirst))(send)
	case !sh.span.after.IsZero():
		return sh.withIrregular(sh.readFirst)(send)
	}
	// Most shards have no irregular series, which their first record shows.
	switch record, err := sh.first.peek(sh.env); {
	case err != nil:
		return err
	case record == nil || bytes.Compare(record.Key(), sh.lastIrregular()) > 0:
		return sh.inOrder(sh.readFirst)(send)
	}
	sh.first.Close()
	regular := sh.firstRequest()
	regular.After = sh.afterIrregular()
	return sh.withIrregular(sh.env.read(sh.open, regular))(send)
}

func (sh *shard) readFirst(emit func(stream.Record) error) error {
	defer sh.first.Close()
	return sh.env.drain(sh.first, emit)
}

func (sh *shard) inOrder(raw records) records {
	return inOrder(&sh.Layout, sh.span, relabeled(sh.env, sh.values(sh.env, new(chunk.Decoder), raw), sh.Relabels...))
}

// withIrregular sorts the irregular series, and merges them with the regular ones.
func (sh *shard) withIrregular(regular records) records {
	return func(send func(stream.Record) error) error {
		memory := sh.env.hold("a second scan")
		defer memory.release()
		if err := memory.resize(ShardBytes); err != nil {
			return err
		}
		req := sh.raw
		req.Through = sh.lastIrregular()
		irregular := regroup(sh.env, &sh.Layout, sh.span, sh.passes(req, nil))
		merged := merge.New(irregular.source(), sh.inOrder(regular).source())
		defer merged.Close()
		both := func(emit func(stream.Record) error) error { return sh.env.drain(merged, emit) }
		return fold(sh.env, sh.Layout.Grid, sh.span, both)(send)
	}
}

// A peeked source can show its first record before it is read, and may be closed twice.
type peeked struct {
	stream.Source
	head          stream.Record
	ended, closed bool
}

// peek returns the first record that is not Progress, or nil.
func (p *peeked) peek(env *Env) (stream.Record, error) {
	err := env.drain(p.Source, func(record stream.Record) error {
		p.head = record
		return errStopped
	})
	p.ended = err == nil
	if errors.Is(err, errStopped) {
		err = nil
	}
	return p.head, err
}

func (p *peeked) Next() (stream.Record, error) {
	if head := p.head; head != nil {
		p.head = nil
		return head, nil
	}
	if p.ended {
		return nil, io.EOF
	}
	return p.Source.Next()
}

func (p *peeked) Close() {
	if !p.closed {
		p.closed = true
		p.Source.Close()
	}
}
