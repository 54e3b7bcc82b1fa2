package promql

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// Prometheus marks each series whose name it drops. The mark stays if the series gets a type or a unit again,
// and last_over_time and first_over_time, which otherwise keep such labels, then drop them a second time.

// marks says what series an expression may have with that mark, and without it.
type marks struct{ marked, unmarked presence }

// A presence says whether there may be series of some kind, and whether they may have metadata labels.
type presence int

const (
	noSeries presence = iota
	withoutMetadata
	withMetadata
)

// as returns m with p for each kind of series that it has.
func (m marks) as(p presence) marks { return marks{min(m.marked, 1) * p, min(m.unmarked, 1) * p} }

func marksOf(expr parser.Expr) marks {
	switch e := unwrap(expr).(type) {
	case *parser.SubqueryExpr:
		return marksOf(e.Expr)
	case *parser.UnaryExpr:
		if e.Op == parser.SUB {
			return marks{marked: withoutMetadata}
		}
		return marksOf(e.Expr)
	case *parser.AggregateExpr:
		return marksOfAggregate(e)
	case *parser.BinaryExpr:
		return marksOfBinary(e)
	case *parser.Call:
		return marksOfCall(e)
	}
	return marks{unmarked: withMetadata}
}

func marksOfAggregate(e *parser.AggregateExpr) marks {
	inner := marksOf(e.Expr)
	switch e.Op {
	case parser.TOPK, parser.BOTTOMK:
		return inner
	case parser.COUNT_VALUES: // which forgets the mark
		if inner = (marks{unmarked: withMetadata}); isMetadata(text(e.Param)) {
			return inner
		}
	}
	if groupingOf(e.Without, e.Grouping).dropsName() {
		return inner.as(withoutMetadata)
	}
	return inner // the members of a group all have its labels
}

func marksOfBinary(e *parser.BinaryExpr) marks {
	result := withoutMetadata
	if m := e.VectorMatching; m != nil && (overlap(m.Include, metadata) || e.Op.IsComparisonOperator() && !e.ReturnBool) {
		result = withMetadata
	}
	switch {
	case e.Op == parser.LOR:
		left, right := marksOf(e.LHS), marksOf(e.RHS)
		return marks{max(left.marked, right.marked), max(left.unmarked, right.unmarked)}
	case isFilter(e):
		return marksOf(leadingSide(e))
	case e.ReturnBool || e.VectorMatching == nil:
		return marks{marked: result}
	}
	return marks{unmarked: result}
}

func marksOfCall(e *parser.Call) marks {
	switch name := e.Func.Name; {
	case name == "vector", name == "absent", len(e.Args) == 0:
		return marks{unmarked: withoutMetadata}
	case name == "label_replace", name == "label_join":
		return marksOfRelabel(e)
	case name == "last_over_time", name == "first_over_time":
		inner := marksOf(e.Args[0])
		inner.marked = min(inner.marked, withoutMetadata)
		return inner
	case slices.Contains([]string{"sort", "sort_desc", "sort_by_label", "sort_by_label_desc"}, name):
		return marksOf(e.Args[0])
	}
	return marks{marked: withoutMetadata}
}

func marksOfRelabel(e *parser.Call) marks {
	switch inner, target := marksOf(e.Args[0]), text(e.Args[1]); {
	case target == model.MetricNameLabel && changesEverySeries(e): // which clears the mark
		return marks{unmarked: withMetadata}
	case target == model.MetricNameLabel:
		return marks{inner.marked, withMetadata}
	case isMetadata(target):
		return inner.as(withMetadata)
	default:
		return inner
	}
}

// changesEverySeries knows label_join, and the usual ways to write a label_replace that always matches.
func changesEverySeries(e *parser.Call) bool {
	if e.Func.Name == "label_join" {
		return true
	}
	source, pattern := text(e.Args[3]), text(e.Args[4])
	return source == "" && pattern == "" || pattern == ".*" || pattern == "(.*)"
}
