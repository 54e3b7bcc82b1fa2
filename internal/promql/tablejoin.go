package promql

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql/lookup"
)

// A tableJoin is a leaf's part of a broadcast: it joins each series with a table, and then goes on as a stage does.
type tableJoin struct {
	// Operator is empty for "and" and "unless".
	Operator operator `json:",omitempty"`
	Verdict  verdict  `json:",omitempty"`
	Unless   bool     `json:",omitempty"`
	// TableFirst says that the table is the operator's left side.
	TableFirst bool `json:",omitempty"`
	Matching   grouping
	Include    []string `json:",omitempty"`

	// Operations, which are all pointwise, and then Relabels apply to the results.
	Operations []operation `json:",omitempty"`
	Relabels   []*relabel  `json:",omitempty"`

	table *lookup.Table
}

// tableJoinBytes covers a tableJoin's values, and its copies of a usual key.
const tableJoinBytes = 24 << 10

func (j *tableJoin) isSet() bool { return j.Operator == "" }

// loadTables decodes the tables of s's joins, whose memory it first reserves.
func (s *stage) loadTables(encoded []byte, memory *holding) (err error) {
	if err := memory.resize(s.TableBytes); err != nil {
		return err
	}
	for _, j := range s.Joins {
		if j.table, encoded, err = lookup.Decode(encoded); err != nil {
			return fault.New(fault.Internal, "%v", err)
		}
	}
	return nil
}

// mostResults bounds the columns that s's joins make of one, up to a limit.
func (s *stage) mostResults(limit int) int {
	results := 1
	for _, j := range s.Joins {
		results = min(results*max(j.table.MostVariants(), 1), limit)
	}
	return results
}

// into returns the function that takes a column, and emits its results. Those have not been relabeled.
func (j *tableJoin) into(env *Env, emit func(column) error) func(column) error {
	for _, op := range slices.Backward(j.Operations) {
		emit = op.Pointwise.into(env, emit)
	}
	emit = env.counted(emit)
	reader := j.table.NewReader()
	labels := resultLabels{kept: allLabels, dropsName: dropsName(j.Operator, j.Verdict), include: j.Include}
	var group series.Key
	return func(many column) error {
		group = j.Matching.apply(group[:0], many.key)
		if j.isSet() {
			return j.filter(reader, group, many, emit)
		}
		return reader.Match(group, many.first, len(many.values), func(variant series.Key, one []float64) error {
			key, err := labels.of(many.key, variant)
			if err != nil {
				return err
			}
			left, right := many.values, one
			if j.TableFirst {
				left, right = right, left
			}
			if j.Operator.apply(one, left, right, j.Verdict); isBlank(one) {
				return nil
			}
			return emit(column{key, many.first, one})
		})
	}
}

func (j *tableJoin) filter(reader *lookup.Reader, group series.Key, c column, emit func(column) error) error {
	isMatched := false
	_ = reader.Match(group, c.first, len(c.values), func(_ series.Key, one []float64) error { // a set has one variant
		isMatched = true
		keepWhere(c.values, one, !j.Unless)
		return nil
	})
	if !isMatched && !j.Unless || isBlank(c.values) {
		return nil
	}
	return emit(c)
}

// A stageTail takes the columns that a stage's operations have computed through its relabels and joins.
type stageTail struct {
	take       func(column) error
	relabelers []*relabeler
}

// newTail returns a tail that ends in emit, which the caller must close.
func (s *stage) newTail(env *Env, emit func(column) error) *stageTail {
	t := new(stageTail)
	relabel := func(relabels []*relabel) {
		if len(relabels) > 0 {
			r := newRelabeler(env, relabels)
			t.relabelers, emit = append(t.relabelers, r), r.into(emit)
		}
	}
	for _, j := range slices.Backward(s.Joins) {
		relabel(j.Relabels)
		emit = j.into(env, emit)
	}
	relabel(s.Relabels)
	t.take = emit
	return t
}

func (t *stageTail) close() {
	for _, r := range t.relabelers {
		r.close()
	}
}
