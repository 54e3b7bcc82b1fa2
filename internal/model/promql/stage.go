package promql

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// The fixed share of memory of a stream with a stage, which its server reserves.
const (
	// ShardBytes covers OpenShard: long keys, a decoder and an encoder, and a window's samples.
	ShardBytes = 320 << 10
	// FoldBytes covers Fold.
	FoldBytes = 256 << 10
)

// A stage is what the tree computes from the series of one selector. It travels as JSON in Request.Stage.
type stage struct {
	// Operations turn a series' samples into its values. The first is a window.
	Operations []operation
	// Relabels then give the series its labels.
	Relabels []*relabel `json:",omitempty"`
	// Name is the name that all the series have, if the selector says so.
	Name   string `json:",omitempty"`
	Layout layout
}

// An operation has one of its fields set.
type operation struct {
	Window    *window    `json:",omitempty"`
	Pointwise *pointwise `json:",omitempty"`
}

func decodeStage(encoded []byte) (*stage, error) {
	s := new(stage)
	return s, decodeStrictly(encoded, s)
}

// decodeStrictly refuses unknown fields: a node must not leave out a part of a newer node's query.
func decodeStrictly(encoded []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fault.New(fault.Unavailable, "this node cannot read the query's plan: %v", err)
	}
	return nil
}

// Fold combines the cells of in, which it owns. in is the merge of streams that answer req for different shards.
func Fold(env *Env, req stream.Request, in stream.Source) stream.Source {
	s, err := decodeStage(req.Stage)
	if err == nil && s.keepsLabels() {
		return in // no two shards have the same series
	}
	merged := func(emit func(stream.Record) error) error { return env.drain(in, emit) }
	folded := records(func(send func(stream.Record) error) error {
		if err != nil {
			return err
		}
		return fold(env, s.Layout.Grid, spanOf(req), merged)(send)
	})
	return owner{folded.source(), in}
}

// An owner is a source that closes the input which was opened for it.
type owner struct {
	stream.Source
	input stream.Source
}

func (o owner) Close() {
	o.Source.Close()
	o.input.Close()
}

func spanOf(req stream.Request) span { return span{req.After.Clone(), req.Through} }

// OpenShard answers req, which has a Stage, for one shard. It reads the shard's
// raw samples through open, more than once if their groups need several passes.
func OpenShard(env *Env, req stream.Request, open Opener) stream.Source {
	s, err := decodeStage(req.Stage)
	if err != nil {
		return records(func(func(stream.Record) error) error { return err }).source()
	}
	sh := &shard{stage: s, encoded: req.Stage, env: env, open: open, span: spanOf(req), raw: req}
	sh.raw.Stage, sh.raw.After, sh.raw.Through = nil, series.Cursor{}, nil
	// The first request goes out now, so that a leaf's shards all start together.
	sh.first = &peeked{Source: open(sh.firstRequest())}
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
}

// keepsLabels reports whether the records have the keys of the stored series.
func (s *stage) keepsLabels() bool {
	l := &s.Layout
	return len(s.Relabels) == 0 && l.Grouping.equal(allLabels) && l.Reducer == unique && !l.Members
}

// onlyDropsName reports whether all the series have one name, and are sorted by the rest of their labels.
func (s *stage) onlyDropsName() bool {
	l := &s.Layout
	changesMore := slices.ContainsFunc(s.Relabels, func(r *relabel) bool { return !r.dropsName() })
	dropsName := l.Grouping.equal(withoutName) || l.Grouping.equal(allLabels) && len(s.Relabels) > 0
	return s.Name != "" && dropsName && !changesMore && l.Reducer == unique && l.Rank == nil
}

// named returns the key of the stored series that has these labels after its name.
func (s *stage) named(labels series.Key) series.Key {
	return append(series.AppendField(series.AppendField(nil, model.MetricNameLabel), s.Name), labels...)
}

// lastIrregular divides the series of one name. Those beyond it begin with the name and
// have no other metadata, so they keep their order when the name goes. The others do not:
// m{A="1",B="1"} sorts before m{A="1"}, since B sorts before __name__.
func (s *stage) lastIrregular() series.Key {
	return s.named(append(series.Key(model.MetricUnitLabel), 1))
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
			t, _ = w.reach(step)
		}
	}
	return t
}

func (sh *shard) run(send func(stream.Record) error) error {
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
	return inOrder(&sh.Layout, sh.span, relabeled(sh.values(sh.env, new(chunk.Decoder), raw), sh.Relabels...))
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

// values applies the stage's operations to raw pieces.
func (s *stage) values(env *Env, decoder *chunk.Decoder, raw records) columns {
	first := s.Operations[0].Window
	decoded := func(emit func(series.Key, chunk.Samples) error) error {
		return raw(func(piece stream.Record) error {
			// No client sees these samples, so this is the last chance to check them.
			run, err := piece.Samples(decoder)
			if err != nil {
				return err
			}
			if piece.Summary().NaNSum != 0 && !first.selectsNewest() {
				run = withoutStale(run)
			}
			if run.Len() == 0 {
				return env.Working()
			}
			return emit(piece.Key(), run)
		})
	}
	values, g := first.over(env, decoded), first.Grid
	for _, op := range s.Operations[1:] {
		values, g = op.over(env, g, values)
	}
	return values
}

// over applies op to columns on the grid g, and returns the result with its grid.
func (op operation) over(env *Env, g grid, in columns) (columns, grid) {
	if op.Window != nil {
		return op.Window.over(env, g.samplesOf(in)), op.Window.Grid
	}
	return op.Pointwise.over(in), g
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
	if p.ended = err == nil; errors.Is(err, errStopped) {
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
