package promql

import (
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A vector is a compiled expression whose result is series. As long as each of them
// comes from one stored series, it is a stage for the tree. From then on it runs on the root.
type vector struct {
	grid grid

	stage     *stage
	selectors []selector.Selector

	// erased lists the labels that have been dropped or overwritten since the series were last known to be distinct.
	erased []string
	// agreement is about the series as they were then, and rewritten lists the labels that have been set since.
	agreement agreement
	rewritten []string
	// isUnion says that they were the result of "or".
	isUnion bool

	// open is set if stage is not. A vector that is not sorted is always opened whole.
	open func(*evaluation, span) columns
	// pieces, if set, gives the vector as Piece records. It is faster than open, but only for a final result.
	pieces func(*evaluation, span) records
	// treeMembers, if set, is members with the sorting done by the tree, which has more memory and passes for it.
	treeMembers func(*evaluation, grouping, span) columns
	// broadcast, if set, lets the leaves compute what open does on the root.
	broadcast *broadcast
	// sorted says that open gives each series and block once, in order.
	sorted bool
	// nameless says that no series has a metadata label.
	nameless bool
	// isRanked says that open sets evaluation.place before each column.
	isRanked bool
}

// dropShortcuts leaves open as the only way to v's series. It comes before any change to that.
func (v *vector) dropShortcuts() { v.pieces, v.treeMembers, v.broadcast = nil, nil, nil }

// then applies an operation, which keeps the labels.
func (v vector) then(op operation) vector {
	switch { // a window needs each series in one piece
	case op.Window != nil && v.stage == nil:
		v = v.sort()
	case op.Window != nil:
		v = v.distinct()
	}
	steps, open, members, inTree := v.grid, v.open, v.treeMembers, v.broadcast
	if v.dropShortcuts(); op.Window != nil {
		v.grid = op.Window.Grid
	} else {
		v.broadcast = inTree.then([]operation{op}, nil)
	}
	if v.stage != nil {
		v.stage.Operations = append(v.stage.Operations, op)
		return v
	}
	v.open = func(ev *evaluation, s span) columns {
		if op.Window != nil {
			s = s.wholeSeries() // the window needs earlier steps of the cursor's series
		}
		result, _ := op.over(ev.Env, steps, open(ev, s))
		return result
	}
	if members != nil && op.Pointwise != nil {
		v.treeMembers = func(ev *evaluation, g grouping, s span) columns {
			return op.Pointwise.over(ev.Env, members(ev, g, s))
		}
	}
	return v
}

func (v vector) dropName() vector {
	if v.nameless {
		return v
	}
	return v.relabel(new(relabel))
}

func (v vector) relabel(r *relabel) vector {
	open, inTree := v.open, v.broadcast
	v.dropShortcuts()
	v.sorted, v.broadcast = false, inTree.then(nil, []*relabel{r})
	v.nameless = r.dropsName() || v.nameless && !isMetadata(r.Target)
	if r.dropsName() {
		v.erased = slices.Concat(v.erased, metadata)
	} else {
		v.erased, v.rewritten = append(slices.Clip(v.erased), r.Target), append(slices.Clip(v.rewritten), r.Target)
	}
	if v.stage != nil {
		v.stage.Relabels = append(v.stage.Relabels, r)
		return v
	}
	v.open = func(ev *evaluation, _ span) columns { return relabeled(ev.Env, open(ev, span{}), r) }
	return v
}

// distinct returns v with no two series that have the same labels.
// Whatever would count both of them, or could hide one, needs that.
func (v vector) distinct() vector {
	if v.isDistinct() {
		return v
	}
	if v.isRanked {
		return v.sortKeepingPlaces()
	}
	sorted := v.sort()
	if v.stage != nil {
		sorted.treeMembers = func(ev *evaluation, g grouping, s span) columns { return v.members(ev, g, nil, s) }
	}
	return sorted
}

func (v vector) isDistinct() bool {
	return len(v.erased) == 0 || v.agreement.covers(distinctness{alike: v.erased})
}

// duplicateCheck returns a reading of v, which is a stage, that only fails if two series share their labels
// and a step. It takes the span of the stage's final result.
func (v vector) duplicateCheck() func(*evaluation, span) error {
	final, sofar := v.stage, *v.stage
	v.stage = &sofar
	return func(ev *evaluation, s span) error {
		if len(final.Relabels) > len(sofar.Relabels) {
			s = span{}
		}
		all := v.read(ev, &layout{Grid: v.grid, Grouping: allLabels}, s)
		return fold(ev.Env, v.grid, s, all)(func(stream.Record) error { return nil })
	}
}

// regrouped returns v's records in a layout. They still have to be folded.
func (v vector) regrouped(ev *evaluation, l *layout, s span) records {
	switch {
	case v.stage != nil:
		return v.read(ev, l, s)
	case v.broadcast != nil:
		inTree := v.broadcast
		v.broadcast = nil
		return inTree.read(ev, l, s, v.regrouped(ev, l, s))
	case v.isInOrder(l) && l.Members:
		groups := span{series.Cursor{Key: groupOf(s.after.Key)}, groupOf(s.through)}
		return inOrder(l, s, v.open(ev, groups.wholeSeries()))
	case v.isInOrder(l):
		return inOrder(l, s, v.open(ev, s))
	case v.treeMembers != nil:
		members := s
		if !l.Members {
			members = s.ofMembers(l.Grid)
		}
		byTree := combineMembers(ev.Env, l, s, v.treeMembers(ev, l.Grouping, members))
		return regroupOnce(ev.Env, l, s, v.open(ev, span{}), byTree)
	}
	return regroup(ev.Env, l, s, func(*table) columns { return v.open(ev, span{}) })
}

func (v vector) isInOrder(l *layout) bool {
	return v.sorted && l.Reducer == aggregate.Unique &&
		(l.Grouping.equal(allLabels) || v.nameless && l.Grouping.equal(withoutName))
}

// read asks the tree for v's stage in a layout, or without one for the samples that it selects.
func (v vector) read(ev *evaluation, l *layout, s span) records {
	return func(emit func(stream.Record) error) (err error) {
		w := v.stage.Operations[0].Window
		req := ev.template
		req.Selectors, req.After, req.Through = v.selectors, s.after, s.through
		req.Start, req.End = ev.plan.timesOf(w)
		if w.Grid.Steps == 0 {
			return nil
		}
		if l != nil {
			stage := *v.stage
			stage.Layout, req.Tables = *l, stage.tables
			if req.Stage, err = stage.encode(); err != nil {
				return err
			}
			ev.remember(&stage, req.Stage)
		}
		return ev.readStored(req, emit)
	}
}

// reduce combines the series of each group.
func (v vector) reduce(g grouping, r aggregate.Reducer) vector {
	if r != aggregate.Unique {
		v = v.distinct()
	}
	l := &layout{Grid: v.grid, Grouping: g, Reducer: r}
	result := v.ofGroups(g)
	result.open = func(ev *evaluation, s span) columns { return finish(ev.Env, l, v.regrouped(ev, l, s)) }
	if r != aggregate.Unique {
		result.pieces = func(ev *evaluation, s span) records {
			return finishGroups(ev.Env, l, s, v.regrouped(ev, l, s))
		}
	}
	return result
}

// ofGroups returns a vector with a series for each of v's groups, in order. It still needs open.
func (v vector) ofGroups(g grouping) vector {
	return vector{grid: v.grid, sorted: true, nameless: v.nameless || g.dropsName(), agreement: v.agreementOfGroups()}
}

// sort returns v on the root, sorted.
func (v vector) sort() vector {
	if v.sorted {
		return v
	}
	return v.reduce(allLabels, aggregate.Unique)
}

// members returns v's columns sorted by group, with their positions as keys. It takes a span of members.
// Unless r leaves points out, they are distinct.
func (v vector) members(ev *evaluation, g grouping, r *rank, s span) columns {
	l := &layout{Grid: v.grid, Grouping: g, Members: true, Rank: r}
	return finish(ev.Env, l, v.regrouped(ev, l, s))
}

// side returns v as one side of a join.
func (v vector) side(ev *evaluation, matching grouping) func(span) columns {
	return func(s span) columns { return v.members(ev, matching, nil, s) }
}

// onRoot returns v with open set.
func (v vector) onRoot() vector {
	if v.stage != nil {
		return v.sort()
	}
	return v
}

// byValue splits each series into one for each of its values, which goes into a label.
func (v vector) byValue(label string) vector {
	inner := v.onRoot().distinct()
	split := vector{grid: v.grid, nameless: v.nameless && !isMetadata(label)}
	split.agreement = inner.agreementOfGroups().except([]string{label})
	split.open = func(ev *evaluation, _ span) columns {
		return func(emit func(column) error) error {
			emit = ev.counted(emit)
			var part column
			var text []byte
			return inner.open(ev, span{})(func(c column) (err error) {
				for i, value := range c.values {
					if isAbsent(value) {
						continue
					}
					part.first, part.values = c.first, blank(part.values, len(c.values))
					for j := i; j < len(c.values); j++ {
						if !isAbsent(c.values[j]) && series.Bits(c.values[j]) == series.Bits(value) {
							part.values[j], c.values[j] = value, absent
						}
					}
					text = strconv.AppendFloat(text[:0], value, 'f', -1, 64)
					if part.key, err = setLabel(part.key[:0], c.key, label, text); err != nil {
						return err
					}
					if err := emit(part); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return split
}

// everyBlock returns the one series of a vector that was reduced over everything, with a column for every block.
func (v vector) everyBlock(ev *evaluation) columns {
	return func(emit func(column) error) error {
		emit = ev.counted(emit)
		var values []float64
		next := 0
		fillUpTo := func(first int) error {
			for ; next < first; next += blockSteps {
				values = blank(values, v.grid.blockLen(next))
				if err := emit(column{first: next, values: values}); err != nil {
					return err
				}
			}
			return nil
		}
		err := v.open(ev, span{})(func(c column) error {
			if err := fillUpTo(c.first); err != nil {
				return err
			}
			next += blockSteps
			return emit(c)
		})
		if err != nil {
			return err
		}
		return fillUpTo(v.grid.Steps)
	}
}

// absence returns a series with the given labels that is 1 where v has no series.
func (v vector) absence(labels series.Key) vector {
	present := v.reduce(grouping{}, "group")
	open := func(ev *evaluation, _ span) columns {
		return func(emit func(column) error) error {
			return present.everyBlock(ev)(func(c column) error {
				for i, value := range c.values {
					c.values[i] = absent
					if isAbsent(value) {
						c.values[i] = 1
					}
				}
				c.key = labels
				return emit(c)
			})
		}
	}
	return vector{grid: v.grid, open: open, sorted: true, nameless: true}
}

// asVector returns a scalar as the series without labels.
func asVector(s *scalar) vector {
	open := func(ev *evaluation, _ span) columns { return s.columns(ev.Env) }
	return vector{grid: s.Grid, open: open, sorted: true, nameless: true}
}
