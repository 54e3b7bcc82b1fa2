package promql

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// No record has room for a series' mark. Where marksOf cannot tell which series have one, the plan evaluates the
// expression a second time for its marks: a vector with the same series and points, which are 1 or 0.

// endOfRange compiles last_over_time or first_over_time.
func (c *compiler) endOfRange(e *parser.Call, g grid) vector {
	v := c.overRange(e, e.Func.Name, g)
	switch m := marksOf(e.Args[0]); {
	case m.unmarked < withMetadata:
		return v.dropName()
	case m.marked < withMetadata:
		return v
	}
	return c.marksOfRange(e, g).dropNamesOf(v)
}

// marksOfRange compiles the marks of last_over_time or first_over_time of a subquery, before it drops any name.
func (c *compiler) marksOfRange(e *parser.Call, g grid) vector {
	w := &window{Grid: g, Function: e.Func.Name}
	return c.subquery(unwrap(e.Args[0]).(*parser.SubqueryExpr), w, c.marks).then(operation{Window: w})
}

// marks compiles the marks of expr. Each series has one at all its points.
func (c *compiler) marks(expr parser.Expr, g grid) vector {
	if c.count(expr, g); c.operators > MaxOperators { // which nesting would soon pass by far
		return asVector(constant(g, 0))
	}
	apply := func(v vector, op operator, number float64) vector {
		return v.then(operation{Pointwise: &pointwise{Grid: g, Operator: op, Args: []*scalar{constant(g, number)}}})
	}
	switch m := marksOf(expr); {
	case m.unmarked == noSeries:
		return apply(c.vector(expr, g), "^", 0)
	case m.marked == noSeries:
		return apply(apply(c.vector(expr, g), "^", 0), "*", 0)
	}
	switch e := unwrap(expr).(type) {
	case *parser.UnaryExpr:
		return c.marks(e.Expr, g)
	case *parser.BinaryExpr:
		if e.Op == parser.LOR {
			return c.join(e, c.marks(e.LHS, g), c.marks(e.RHS, g)).firstMarks()
		}
		return c.marks(leadingSide(e), g).marksAt(c.vector(e, g))
	case *parser.AggregateExpr:
		members := c.marks(e.Expr, g)
		if e.Op != parser.TOPK && e.Op != parser.BOTTOMK { // a group is marked if any member of its last step is
			c.sends(members, e.Grouping...)
			members = members.reduce(groupingOf(e.Without, e.Grouping), "max")
		}
		return members.marksAt(c.vector(e, g))
	}
	switch e := unwrap(expr).(*parser.Call); e.Func.Name {
	case "last_over_time", "first_over_time":
		return c.marksOfRange(e, g).dropNamesOf(c.marksOfRange(e, g)).firstMarks()
	case "label_join":
		return c.relabel(c.marks(e.Args[0], g), c.labelJoin(e.Args)).firstMarks()
	case "label_replace":
		marks, r := c.marks(e.Args[0], g), c.labelReplace(e.Args)
		if r.Target == model.MetricNameLabel {
			marks = marks.clearedBy(r)
		}
		return c.relabel(marks, r).firstMarks()
	default: // it sorts
		return c.marks(e.Args[0], g)
	}
}

// setMark sets all of c's points.
func (c column) setMark(mark float64) {
	for i, v := range c.values {
		if !isAbsent(v) {
			c.values[i] = mark
		}
	}
}

// firstMarks gives each series the mark of its first point, where series with different marks have become one.
func (v vector) firstMarks() vector {
	return v.sort().rewrite(func(_ *evaluation, in columns, emit func(column) error) error {
		var key series.Key
		mark := absent
		return in(func(c column) error {
			if !bytes.Equal(c.key, key) {
				key, mark = append(key[:0], c.key...), absent
			}
			for i := 0; i < len(c.values) && isAbsent(mark); i++ {
				mark = c.values[i]
			}
			c.setMark(mark)
			return emit(c)
		})
	})
}

// clearedBy takes the mark from the series to which r gives a name.
func (v vector) clearedBy(r *relabel) vector {
	return v.sort().rewrite(func(ev *evaluation, in columns, emit func(column) error) error {
		pattern := newRelabeler(ev.Env, []*relabel{r})
		defer pattern.close()
		return in(func(c column) error {
			match, err := pattern.match(0, c.key.Get(r.Sources[0]))
			if err != nil {
				return err
			}
			if match != nil {
				c.setMark(0)
			}
			return emit(c)
		})
	})
}

// marksAt returns the points of other, each with the last mark that its series has in v.
func (v vector) marksAt(other vector) vector {
	return v.beside(other, func(c column, mark float64) column {
		c.setMark(mark)
		return c
	})
}

// dropNamesOf returns other without the metadata labels of the series that v marks.
func (v vector) dropNamesOf(other vector) vector {
	dropped := v.beside(other, func(c column, mark float64) column {
		if mark == 1 {
			c.key = withoutName.apply(nil, c.key)
		}
		return c
	})
	return vector{grid: dropped.grid, open: dropped.open, erased: metadata}
}

// errReadingsDiffer is for a series whose mark is unknown. A second try reads it both times, or neither.
var errReadingsDiffer = fault.New(fault.Unavailable, "a write or deletion came between the two readings of a subquery; try again")

// beside returns other, sorted, and changed by a function that is told the last mark of each series in v.
func (v vector) beside(other vector, change func(c column, mark float64) column) vector {
	marks := v.sort()
	return other.sort().rewrite(func(ev *evaluation, in columns, emit func(column) error) error {
		next, stop := pull(marks.open(ev, span{}))
		defer stop()
		head, end := next()
		var key series.Key
		var mark float64
		return in(func(c column) error {
			if !bytes.Equal(c.key, key) {
				key, mark = append(key[:0], c.key...), absent
			}
			for ; end == nil && bytes.Compare(head.key, key) <= 0; head, end = next() {
				if points := slices.DeleteFunc(head.values, isAbsent); len(points) > 0 && bytes.Equal(head.key, key) {
					mark = points[len(points)-1]
				}
			}
			if end != nil && !errors.Is(end, io.EOF) {
				return end
			}
			if isAbsent(mark) && slices.ContainsFunc(c.values, func(v float64) bool { return !isAbsent(v) }) {
				return errReadingsDiffer
			}
			return emit(change(c, mark))
		})
	})
}

// rewrite returns what f makes of all of v's columns. v is on the root.
func (v vector) rewrite(f func(ev *evaluation, in columns, emit func(column) error) error) vector {
	open := v.open
	v.dropShortcuts()
	v.open = func(ev *evaluation, _ span) columns {
		return func(emit func(column) error) error { return f(ev, open(ev, span{}), emit) }
	}
	return v
}
