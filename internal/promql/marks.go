package promql

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// Prometheus marks each series whose name it drops. The mark stays if the series gets a type or a unit again,
// and last_over_time and first_over_time, which otherwise keep such labels, then drop them a second time.

// marks says which series of an expression have that mark.
type marks int

const (
	someKeepNames marks = iota // some series without it may have metadata labels
	othersAreBare              // those without it have none
	allAreMarked
)

func marksOf(expr parser.Expr) marks {
	switch e := unwrap(expr).(type) {
	case *parser.SubqueryExpr:
		return marksOf(e.Expr)
	case *parser.UnaryExpr:
		if e.Op == parser.SUB {
			return allAreMarked
		}
		return marksOf(e.Expr)
	case *parser.AggregateExpr:
		return marksOfAggregate(e)
	case *parser.BinaryExpr:
		return marksOfBinary(e)
	case *parser.Call:
		return marksOfCall(e)
	}
	return someKeepNames
}

func marksOfAggregate(e *parser.AggregateExpr) marks {
	inner := marksOf(e.Expr)
	switch e.Op {
	case parser.TOPK, parser.BOTTOMK:
		return inner
	case parser.COUNT_VALUES: // which forgets the mark
		if inner = someKeepNames; isMetadata(text(e.Param)) {
			return inner
		}
	}
	if groupingOf(e.Without, e.Grouping).dropsName() {
		return max(inner, othersAreBare)
	}
	return inner
}

func marksOfBinary(e *parser.BinaryExpr) marks {
	switch m := e.VectorMatching; {
	case e.Op == parser.LOR:
		return min(marksOf(e.LHS), marksOf(e.RHS))
	case e.ReturnBool:
		return allAreMarked
	case isFilter(e):
		return marksOf(leadingSide(e))
	case m == nil:
		return allAreMarked
	case !e.Op.IsComparisonOperator() && !overlap(m.Include, metadata):
		return othersAreBare
	}
	return someKeepNames
}

func marksOfCall(e *parser.Call) marks {
	switch name := e.Func.Name; {
	case name == "vector", name == "absent", name == "absent_over_time", len(e.Args) == 0:
		return othersAreBare
	case name == "label_replace", name == "label_join":
		inner, target := marksOf(e.Args[0]), text(e.Args[1])
		if target == model.MetricNameLabel || isMetadata(target) && inner != allAreMarked {
			return someKeepNames
		}
		return inner
	case slices.Contains([]string{"sort", "sort_desc", "sort_by_label", "sort_by_label_desc", "last_over_time", "first_over_time"}, name):
		return marksOf(e.Args[0])
	}
	return allAreMarked
}
