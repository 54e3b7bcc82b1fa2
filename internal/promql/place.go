package promql

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Prometheus keeps the order of a ranking through the operations above it, whatever they do to values and labels.
// So in abs(sort(x)), each series of x gets a place, which goes with it to the answer. All that happens on the root.
// An operator that passes columns on one by one leaves evaluation.place as it is. One that sorts them uses a placeTable.

// A rankedPart is an expression whose series come together in the answer, in an order. Each side of "or" has its own.
type rankedPart struct {
	expr  parser.Expr
	order *Order
}

// rankedParts returns the parts of expr's answer, or nil if none of its series come from a ranking.
func rankedParts(expr parser.Expr) []rankedPart {
	if order := orderOf(expr); order != nil {
		return []rankedPart{{unwrap(expr), order}}
	}
	switch e := unwrap(expr).(type) {
	case *parser.UnaryExpr:
		return rankedParts(e.Expr)
	case *parser.Call:
		if e.Type() == parser.ValueTypeVector && len(e.Args) > 0 && e.Func.Name != "absent" {
			return rankedParts(e.Args[0])
		}
	case *parser.BinaryExpr:
		if e.Op != parser.LOR {
			return rankedParts(leadingSide(e))
		}
		if left, right := rankedParts(e.LHS), rankedParts(e.RHS); left != nil || right != nil {
			return append(orByLabels(left, e.LHS), orByLabels(right, e.RHS)...)
		}
	}
	return nil
}

func orByLabels(parts []rankedPart, expr parser.Expr) []rankedPart {
	if parts == nil {
		return []rankedPart{{unwrap(expr), &Order{byLabels: true}}}
	}
	return parts
}

// A listingPlace is what a series is listed by: its part, and what it was there.
type listingPlace struct {
	part int
	Element
}

// placeBytes covers a place, and its entry in a map or in a list that grows.
const placeBytes = 192

// ranked returns v as a part of the answer.
func (v vector) ranked(part int, order *Order) vector {
	v = v.onRoot()
	v.isRanked = true
	return v.observed(func(ev *evaluation, c column) error {
		ev.place = listingPlace{part, order.Element(c.key, c.values)}
		return nil
	})
}

// observed returns v, which is on the root, with a call of see before each column that has a point.
func (v vector) observed(see func(*evaluation, column) error) vector {
	open := v.open
	v.dropShortcuts()
	v.open = func(ev *evaluation, s span) columns {
		return func(emit func(column) error) error {
			return open(ev, s)(func(c column) error {
				if isBlank(c.values) {
					return nil
				}
				if err := see(ev, c); err != nil {
					return err
				}
				return emit(c)
			})
		}
	}
	return v
}

// A placeTable keeps the places of series, by their labels, while an operator sorts them.
type placeTable struct {
	memory *holding
	places map[string]listingPlace
}

// noting returns v as an input of that operator.
func (t *placeTable) noting(v vector) vector {
	return v.observed(func(ev *evaluation, c column) error {
		// It may be known from an earlier pass, or from the other side of "or", where the left one wins.
		known, isKnown := t.places[string(c.key)]
		if isKnown && known.part <= ev.place.part {
			return nil
		}
		t.places[string(c.key)] = ev.place
		return t.memory.resize(t.memory.bytes + int64(placeBytes+len(c.key)+ev.place.Bytes()))
	})
}

// recall makes the place of an input's series that of the column which is emitted next.
func (t *placeTable) recall(ev *evaluation, key series.Key) { ev.place = t.places[string(key)] }

// around returns v, the operator's result. The table holds memory while that is open.
func (t *placeTable) around(v vector) vector {
	open := v.open
	v.isRanked = true
	v.open = func(ev *evaluation, s span) columns {
		return func(emit func(column) error) error {
			*t = placeTable{ev.hold("the order of the series"), make(map[string]listingPlace)}
			defer func() {
				t.memory.release()
				t.places = nil
			}()
			return open(ev, s)(emit)
		}
	}
	return v
}

// sortKeepingPlaces is sort for a ranked vector.
func (v vector) sortKeepingPlaces() vector {
	t := new(placeTable)
	return t.around(t.noting(v).sort().observed(func(ev *evaluation, c column) error {
		t.recall(ev, c.key)
		return nil
	}))
}

// keepingPlaces completes result, the join of two sides of which one or both are ranked.
func (j *join) keepingPlaces(result vector, matching grouping, left, right vector) vector {
	t := new(placeTable)
	if left.isRanked {
		left = t.noting(left)
	}
	if right.isRanked {
		right = t.noting(right)
	}
	result.sorted = false
	result.open = func(ev *evaluation, _ span) columns {
		j.onResult = func(member series.Key) { t.recall(ev, member) }
		return j.over(ev.Env, span{}, left.side(ev, matching), right.side(ev, matching))
	}
	return t.around(result)
}

// numbered returns v, which is ranked, in the order of its labels as a stream must be.
// Each series has a second point, which is its number in the answer.
func (v vector) numbered(parts []rankedPart) vector {
	type entry struct {
		listingPlace
		key    series.Key
		points [2]float64
	}
	byPlace := func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.part, b.part), parts[a.part].order.Compare(a.Element, b.Element), bytes.Compare(a.key, b.key))
	}
	byKey := func(a, b *entry) int { return bytes.Compare(a.key, b.key) }
	open := func(ev *evaluation, _ span) columns {
		return joinNeighbours(func(emit func(column) error) error {
			memory := ev.hold("the order of the series")
			defer memory.release()
			var all []*entry
			err := v.open(ev, span{})(func(c column) error {
				if isBlank(c.values) {
					return nil
				}
				all = append(all, &entry{ev.place, bytes.Clone(c.key), [2]float64{c.values[0]}})
				return memory.resize(memory.bytes + int64(placeBytes+len(c.key)+ev.place.Bytes()))
			})
			if err == nil {
				err = sortWorking(ev.Env, all, comparisonWork(parts), byPlace)
			}
			if err != nil {
				return err
			}
			for i, e := range all {
				e.points[1] = float64(i)
			}
			if err := sortWorking(ev.Env, all, 1, byKey); err != nil {
				return err
			}
			for _, e := range all {
				if err := emit(column{key: e.key, values: e.points[:]}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return vector{grid: newGrid(v.grid.Ticks, v.grid.Start+1), open: open, sorted: true}
}

// comparisonWork is what comparing two places may cost. The natural order of long labels takes milliseconds.
func comparisonWork(parts []rankedPart) int {
	if slices.ContainsFunc(parts, func(p rankedPart) bool { return len(p.order.labels) > 0 }) {
		return workPerReport
	}
	return 1
}

// instantVector compiles an instant query whose result is series, and returns the order in which to list them.
func (c *compiler) instantVector(expr parser.Expr, g grid) (vector, *Order) {
	if order := orderOf(expr); order != nil {
		return c.vector(expr, g), order
	}
	if c.parts = rankedParts(expr); c.parts == nil {
		return c.vector(expr, g), nil
	}
	return c.vector(expr, g).numbered(c.parts), &Order{isNumbered: true}
}
