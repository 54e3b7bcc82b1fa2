package promql

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	prometheus "github.com/prometheus/prometheus/promql"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// The fixed share of memory of a stream with a stage, which its server reserves.
const (
	// ShardBytes covers OpenShard: long keys, a decoder and an encoder, and a window's samples.
	ShardBytes = 320 << 10
	// FoldBytes covers Fold, for any number of steps.
	FoldBytes = foldBaseBytes + blockSteps*foldStepBytes
)

// A stage is what the tree computes from the series of one selector. It travels in Request.Stage as JSON,
// followed by the rules of its zone if it has one. Earlier releases read only the JSON, which has the zone's name.
type stage struct {
	// Operations turn a series' samples into its values. The first is a window.
	Operations []operation
	// Relabels then give the series its labels.
	Relabels []*relabel `json:",omitempty"`
	// Joins then join it with the tables in Request.Tables, which take TableBytes once they are decoded.
	Joins      []*tableJoin `json:",omitempty"`
	TableBytes int64        `json:",omitempty"`
	// Name is the name that all the series have, if the selector says so.
	Name   string `json:",omitempty"`
	Layout layout

	// tables is set by the root, for its request.
	tables []byte
	// zone is set by decodeStage.
	zone *calendar.Zone
	// wanted is set by OpenShard. It has the times of the samples that count, of those that are read.
	wanted timeRange
}

// An operation has one of its fields set.
type operation struct {
	Window    *window    `json:",omitempty"`
	Pointwise *pointwise `json:",omitempty"`
}

// allOperations lists s's own operations, and those after its joins.
func (s *stage) allOperations() []operation {
	all := slices.Clip(s.Operations)
	for _, j := range s.Joins {
		all = append(all, j.Operations...)
	}
	return all
}

// allRelabels is like allOperations.
func (s *stage) allRelabels() []*relabel {
	all := slices.Clip(s.Relabels)
	for _, j := range s.Joins {
		all = append(all, j.Relabels...)
	}
	return all
}

// jsonBytes bounds the length of texts as a list in JSON.
func jsonBytes(texts ...string) (n int) {
	for _, text := range texts {
		n += len(`"",`) + len(text)
		for _, r := range text {
			if r < ' ' || strings.ContainsRune("\"\\<>&\u2028\u2029\ufffd", r) {
				n += len(`\u0000`) - 1
			}
		}
	}
	return n
}

func (s *stage) encode() ([]byte, error) {
	encoded, err := json.Marshal(s)
	if zones := s.zones(); len(zones) > 0 {
		encoded = append(append(encoded, '\n'), (*zones[0]).Rules()...)
	}
	return encoded, err
}

func decodeStage(encoded []byte) (s *stage, err error) {
	s = new(stage)
	encoded, rules, _ := bytes.Cut(encoded, []byte("\n"))
	if err := decodeStrictly(encoded, s); err != nil {
		return nil, err
	}
	for _, zone := range s.zones() {
		if s.zone == nil {
			if s.zone, err = calendar.Load((*zone).Name(), string(rules)); err != nil {
				return nil, fault.New(fault.Unavailable, "this node cannot read the query's plan: %v", err)
			}
		}
		*zone = s.zone
	}
	for _, op := range s.allOperations() {
		if !op.isKnown() {
			return nil, fault.New(fault.Unavailable, "this node does not know a function in the query's plan")
		}
	}
	return s, nil
}

// remember spares a root that reads shards itself the decoding of a lone window. Scalars and ranks could not be shared.
func (e *Env) remember(s *stage, encoded []byte) {
	if len(s.Operations) == 1 && len(s.Joins) == 0 && len(s.Operations[0].Window.Args) == 0 && s.Layout.Rank == nil && len(s.zones()) == 0 {
		e.stage, e.encodedStage = s, encoded
	}
}

// stageOf returns a stage for one shard.
func (e *Env) stageOf(encoded []byte) (*stage, error) {
	if e.stage == nil || !bytes.Equal(encoded, e.encodedStage) {
		return decodeStage(encoded)
	}
	s := *e.stage
	s.Operations = []operation{{Window: new(*s.Operations[0].Window)}}
	return &s, nil
}

// zones returns the fields in s that have a zone, which is the query's in all.
func (s *stage) zones() (fields []**calendar.Zone) {
	var inScalars func(...*scalar)
	inScalars = func(scalars ...*scalar) {
		for _, s := range scalars {
			if s != nil {
				fields = append(fields, &s.Grid.Zone)
				inScalars(s.Left, s.Right)
			}
		}
	}
	for _, op := range s.allOperations() {
		if w := op.Window; w != nil {
			fields = append(fields, &w.Grid.Zone, &w.Zone)
			inScalars(w.Args...)
		} else {
			fields = append(fields, &op.Pointwise.Grid.Zone)
			inScalars(op.Pointwise.Args...)
		}
	}
	fields = append(fields, &s.Layout.Grid.Zone)
	if r := s.Layout.Rank; r != nil {
		inScalars(r.K)
	}
	return slices.DeleteFunc(fields, func(zone **calendar.Zone) bool { return *zone == nil })
}

// isKnown reports whether this release has op's function.
func (op operation) isKnown() bool {
	if w := op.Window; w != nil {
		return w.selectsNewest() || w.Function == selectSmoothed || w.Function == timeWeighted || prometheus.FunctionCalls[w.Function] != nil
	}
	return op.Pointwise.Function == "" || prometheus.FunctionCalls[op.Pointwise.Function] != nil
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

// keepsLabels reports whether the records have the keys of the stored series.
func (s *stage) keepsLabels() bool {
	l := &s.Layout
	return len(s.Relabels)+len(s.Joins) == 0 && l.Grouping.equal(allLabels) && l.Reducer == aggregate.Unique && !l.Members
}

// onlyDropsName reports whether all the series have one name, and are sorted by the rest of their labels.
func (s *stage) onlyDropsName() bool {
	l := &s.Layout
	changesMore := len(s.Joins) > 0 || slices.ContainsFunc(s.Relabels, func(r *relabel) bool { return !r.dropsName() })
	dropsName := l.Grouping.equal(withoutName) || l.Grouping.equal(allLabels) && len(s.Relabels) > 0
	return s.Name != "" && dropsName && !changesMore && l.Reducer == aggregate.Unique && l.Rank == nil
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

// freeOperationBytes is the part of ShardBytes that is for operations, which few queries exceed.
const freeOperationBytes = 64 << 10

// extraBytes returns what the operations hold beyond ShardBytes.
func (s *stage) extraBytes() int64 {
	bytes := s.zone.Bytes() - windowBytes - freeOperationBytes + len(s.Joins)*tableJoinBytes
	for _, op := range s.allOperations() {
		bytes += op.bytes()
	}
	return int64(max(bytes, 0))
}

// bytes returns op's fixed share of memory.
func (op operation) bytes() int {
	if op.Window != nil {
		return windowBytes + scalarBytes(op.Window.Args...)
	}
	return pointwiseBytes + scalarBytes(op.Pointwise.Args...)
}

// values applies the stage's operations to raw pieces.
func (s *stage) values(env *Env, decoder *chunk.Decoder, raw records) columns {
	first := s.Operations[0].Window
	decoded := func(emit func(series.Key, chunk.Samples) error) error {
		return raw(func(piece stream.Record) error {
			run, err := first.samplesIn(piece, decoder)
			if err != nil {
				return err
			}
			if run = s.wanted.clip(run); run.Len() == 0 {
				return env.Working()
			}
			return emit(piece.Key(), run)
		})
	}
	values, g := first.over(env, decoded), first.Grid
	for _, op := range s.Operations[1:] {
		values, g = op.over(env, g, values)
	}
	return func(emit func(column) error) error {
		memory := env.hold("the query's operators")
		defer memory.release()
		if err := memory.resize(s.extraBytes()); err != nil {
			return err
		}
		return values(emit)
	}
}

// over applies op to columns on the grid g, and returns the result with its grid.
func (op operation) over(env *Env, g grid, in columns) (columns, grid) {
	if op.Window != nil {
		return op.Window.over(env, g.samplesOf(in)), op.Window.Grid
	}
	return op.Pointwise.over(env, in), g
}
