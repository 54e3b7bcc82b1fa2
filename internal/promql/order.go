package promql

import (
	"bytes"
	"cmp"

	"github.com/facette/natsort"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/series"
)

// An Order lists the series of an instant query as its ranking asks: by group, and then by value or by some labels.
type Order struct {
	groups     grouping
	descending bool
	byLabels   bool
	labels     []string
	isNumbered bool
}

// IsPartOfResult reports whether each series has a second point, by which it is listed. A range query would not give
// that. It accepts nil.
func (o *Order) IsPartOfResult() bool { return o != nil && o.isNumbered }

// An Element is a series of an instant vector, as an Order sees it.
type Element struct {
	group, key series.Key
	value      float64
}

// Element returns what o needs of a series. It keeps none of key's memory.
// The first of the series' points is its value. If there is a second, it is listed by that.
func (o *Order) Element(key series.Key, points []float64) Element {
	if o.byLabels {
		return Element{key: bytes.Clone(key)}
	}
	return Element{group: o.groups.apply(nil, key), value: points[len(points)-1]}
}

// Bytes returns the memory that e refers to.
func (e Element) Bytes() int { return cap(e.group) + cap(e.key) }

// Compare orders two series. NaN comes last in either direction.
func (o *Order) Compare(a, b Element) int {
	switch {
	case o.byLabels && o.descending:
		return o.compareLabels(b.key, a.key)
	case o.byLabels:
		return o.compareLabels(a.key, b.key)
	case o.descending:
		return cmp.Or(bytes.Compare(a.group, b.group), cmp.Compare(b.value, a.value))
	}
	return cmp.Or(bytes.Compare(a.group, b.group), cmp.Compare(-b.value, -a.value))
}

func (o *Order) compareLabels(a, b series.Key) int {
	for _, name := range o.labels {
		switch x, y := string(a.Get(name)), string(b.Get(name)); {
		case x == y:
		case natsort.Compare(x, y):
			return -1
		default:
			return 1
		}
	}
	return bytes.Compare(a, b)
}

// orderOf returns the order of the ranking that expr is, or that it only filters. Such series can be ranked at the end.
func orderOf(expr parser.Expr) *Order {
	switch e := unwrap(expr).(type) {
	case *parser.AggregateExpr:
		if e.Op == parser.TOPK || e.Op == parser.BOTTOMK {
			return &Order{groups: groupingOf(e.Without, e.Grouping), descending: e.Op == parser.TOPK}
		}
	case *parser.BinaryExpr:
		if isFilter(e) {
			return orderOf(leadingSide(e))
		}
	case *parser.Call:
		return orderOfCall(e)
	}
	return nil
}

func orderOfCall(e *parser.Call) *Order {
	switch name := e.Func.Name; name {
	case "sort", "sort_desc":
		return &Order{descending: name == "sort_desc"}
	case "sort_by_label", "sort_by_label_desc":
		o := &Order{byLabels: true, descending: name == "sort_by_label_desc"}
		for _, arg := range e.Args[1:] {
			o.labels = append(o.labels, text(arg))
		}
		return o
	}
	return nil
}

// isFilter reports whether e gives some series of its leading side, with their labels and values.
func isFilter(e *parser.BinaryExpr) bool {
	hasScalar := e.LHS.Type() == parser.ValueTypeScalar || e.RHS.Type() == parser.ValueTypeScalar
	return e.Op == parser.LAND || e.Op == parser.LUNLESS || hasScalar && e.Op.IsComparisonOperator() && !e.ReturnBool
}

// leadingSide returns the side from whose series those of e come, one by one.
func leadingSide(e *parser.BinaryExpr) parser.Expr {
	if e.LHS.Type() == parser.ValueTypeScalar || e.VectorMatching != nil && e.VectorMatching.Card == parser.CardOneToMany {
		return e.RHS
	}
	return e.LHS
}
