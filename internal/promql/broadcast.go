package promql

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/lookup"
)

// A broadcast is a second way to compute a vector that comes from joins: the root sends the "one" side of each join to
// every leaf as a table, and the leaves join their own series with it. For
//
//	sum by (feeder) (kw * on (meter) group_left (feeder) assets)
//
// the root first reads assets. The leaves then multiply, label and add up, so that only cells come back,
// where the merge join takes every point of kw to the root.
//
// Both ways give the same bits, so the root may choose anew whenever it opens a stream. A leaf sees only its own series,
// and could not find the errors that PromQL demands of a join. So the merge join runs wherever one might be due:
//
//   - The plan has a broadcast only if no two series of the "many" side can give the same labels (see origin).
//   - A table is given up if two of its series share a match group and a step.
//
// It is also given up if it is too large, or if a node below has no memory for it or is of a release without tables.
type broadcast struct {
	// many is a stage whose Joins are those of the tables, in their order.
	many   vector
	tables []*tableSource
}

// A tableSource is the "one" side of a join. It lasts as long as its plan.
type tableSource struct {
	one       vector
	isGivenUp bool
}

// maxTableBytes limits the tables of one request on the wire, at half of what a link takes.
const maxTableBytes = 8 << 20

// broadcastOf returns the broadcast for a join, or nil. Without labels to match on, a set operator's two sides are much alike.
func broadcastOf(j *join, matching grouping, many, one vector) *broadcast {
	m := j.matching
	isLopsided := m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany || j.isSet() && j.operator != "or" && m.On
	if !isLopsided || !many.runsInTree() || j.mayCollide || !many.isDistinct() {
		return nil
	}
	step := &tableJoin{Matching: matching, Include: m.Include, TableFirst: j.isSwapped()}
	if one.runsInTree() {
		one = one.sort()
	}
	if j.isSet() {
		one, step.Unless = one.distinct(), j.operator == "unless"
	} else {
		step.Operator, step.Verdict = j.operator, j.verdict
	}
	b := many.broadcast
	if b == nil {
		b = &broadcast{many: many}
	}
	b = b.clone()
	b.many.stage.Joins, b.tables = append(b.many.stage.Joins, step), append(b.tables, &tableSource{one: one})
	return b
}

// runsInTree reports whether the tree computes v's series, or may.
func (v vector) runsInTree() bool { return v.stage != nil || v.broadcast != nil }

// clone returns a copy of b to which joins can be added, or in which they can be replaced.
func (b *broadcast) clone() *broadcast {
	c := &broadcast{many: b.many, tables: slices.Clip(b.tables)}
	c.many.stage = new(*b.many.stage)
	c.many.stage.Joins = slices.Clone(c.many.stage.Joins)
	return c
}

// then returns b with further operations and relabels after its last join. It accepts nil.
func (b *broadcast) then(operations []operation, relabels []*relabel) *broadcast {
	if b == nil {
		return nil
	}
	b = b.clone()
	last := &b.many.stage.Joins[len(b.tables)-1]
	next := **last
	next.Operations, next.Relabels = slices.Concat(next.Operations, operations), slices.Concat(next.Relabels, relabels)
	*last = &next
	return b
}

// errTablesRefused ends a read whose tables a node has refused. It may have sent some cells of a group
// and not others, so the plan opens its result again after the last record of that.
var errTablesRefused = errors.New("a node has refused the tables of a join")

// read returns the vector's records in a layout, or else those of onRoot.
func (b *broadcast) read(ev *evaluation, l *layout, s span, onRoot records) records {
	return func(emit func(stream.Record) error) error {
		memory := ev.hold("the tables of a join")
		defer memory.release()
		many, err := b.withTables(ev, memory)
		if err != nil {
			return err
		}
		if many == nil {
			memory.release()
			return onRoot(emit)
		}
		var own error // which is no refusal
		err = many.read(ev, l, s)(func(record stream.Record) error {
			own = emit(record)
			return own
		})
		if err != nil && own == nil && fault.From(err).NeverFits() {
			b.tables[len(b.tables)-1].isGivenUp = true
			return errTablesRefused
		}
		return err
	}
}

// withTables returns the stage that has the tables, whose memory it holds, or nil if one of them is given up.
func (b *broadcast) withTables(ev *evaluation, memory *holding) (*vector, error) {
	if slices.ContainsFunc(b.tables, func(t *tableSource) bool { return t.isGivenUp }) {
		return nil, nil
	}
	many := &b.clone().many
	s := many.stage
	for i, source := range b.tables {
		table, err := source.build(ev, s.Joins[i])
		if err != nil {
			return nil, err
		}
		if table != nil {
			s.tables, s.TableBytes = table.Append(s.tables), s.TableBytes+int64(table.Bytes())
		}
		if source.isGivenUp = table == nil || len(s.tables) > maxTableBytes || !ev.fitsTable(memory, ev.copiesOf(s.tables)); source.isGivenUp {
			return nil, nil
		}
	}
	return many, nil
}

// copiesOf returns the memory of some tables, and of the requests that take them to each child and to a spare.
func (e *Env) copiesOf(tables []byte) int64 { return int64(cap(tables) + (e.Children+1)*len(tables)) }

// HoldTables reserves the copies of a parent's tables for as long as e is used. It comes before any request to a child.
func (e *Env) HoldTables(req stream.Request) error {
	return e.hold("the tables of a join").resize(e.copiesOf(req.Tables))
}

// fitsTable reports whether a holding could take so many bytes for tables, and still leave most of the query's memory to its groups.
func (e *Env) fitsTable(memory *holding, bytes int64) bool {
	return bytes <= min(e.MaxBytes/4, tableMemoryRatio*maxTableBytes) && memory.tryResize(bytes) == nil
}

// tableMemoryRatio is roughly the most that a table takes in memory for each byte on the wire.
const tableMemoryRatio = 16

var errTableTooLarge = errors.New("the table is too large")

// build reads the "one" side. It returns nil if that makes no table.
func (t *tableSource) build(ev *evaluation, j *tableJoin) (*lookup.Table, error) {
	memory := ev.hold("the table of a join")
	defer memory.release()
	builder, included := lookup.NewBuilder(j.isSet()), grouping{Labels: j.Include}
	var group, variant series.Key
	err := t.one.open(ev, span{})(ev.counted(func(c column) error {
		group, variant = j.Matching.apply(group[:0], c.key), included.apply(variant[:0], c.key)
		if builder.Add(group, variant, c.first, c.values); builder.LeastWireBytes() > maxTableBytes || !ev.fitsTable(memory, int64(builder.Bytes())) {
			return errTableTooLarge
		}
		return nil
	}))
	switch {
	case errors.Is(err, errTableTooLarge):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return builder.Seal(), nil
}
