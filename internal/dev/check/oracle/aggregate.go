package oracle

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
)

// exactBits is a precision at which no sum of float64 values is rounded.
const exactBits = 2200

// An Aggregate is sum, avg, min, max or count across series.
type Aggregate struct {
	Op string
	By []string
	Of Expr
}

func (a Aggregate) String() string {
	return fmt.Sprintf("%s by (%s) (%s)", a.Op, strings.Join(a.By, ", "), a.Of)
}

func (a Aggregate) eval(in Input) []Series {
	var result []Series
	var members []member
	for _, group := range groupBy(a.Of.eval(in), a.By) {
		s := Series{Labels: only(group[0].Labels, a.By), Points: make([]Point, in.steps())}
		for step := range s.Points {
			var certain bool
			members, certain = membersAt(members[:0], group, step)
			if !certain {
				s.Points[step].State = Unknown
			} else if len(members) > 0 {
				s.Points[step] = present(across(a.Op, members))
			}
		}
		result = append(result, s)
	}
	return result
}

// A member is a series of a group, by its index, with its value at one step.
type member struct {
	index int
	value float64
}

// membersAt appends the series that have a point at a step, and reports whether no point is unknown.
func membersAt(dst []member, group []Series, step int) (members []member, certain bool) {
	for i, s := range group {
		switch p := s.Points[step]; p.State {
		case Unknown:
			return dst, false
		case Present:
			dst = append(dst, member{i, p.Value})
		case Absent:
		}
	}
	return dst, true
}

func across(op string, members []member) float64 {
	switch op {
	case "count":
		return float64(len(members))
	case "sum":
		return exactSum(members, 1)
	case "avg":
		return exactSum(members, len(members))
	}
	result := members[0].value
	for _, m := range members {
		switch {
		case math.IsNaN(m.value):
		case math.IsNaN(result):
			result = m.value
		case op == "min":
			result = min(result, m.value) // which takes -0 to be less than 0
		default:
			result = max(result, m.value)
		}
	}
	return result
}

// exactSum rounds the exact sum, and then divides it. A sum that would overflow is divided first.
func exactSum(members []member, divisor int) float64 {
	var total, term big.Float
	total.SetPrec(exactBits)
	notFinite := 0.0
	for _, m := range members {
		if math.IsNaN(m.value) || math.IsInf(m.value, 0) {
			notFinite += m.value
		} else {
			total.Add(&total, term.SetFloat64(m.value))
		}
	}
	if notFinite != 0 {
		return notFinite
	}
	rounded, _ := total.Float64()
	if !math.IsInf(rounded, 0) {
		return rounded / float64(divisor)
	}
	rounded, _ = total.Quo(&total, term.SetFloat64(float64(divisor))).Float64()
	return rounded
}

// A Ranking is topk or bottomk.
type Ranking struct {
	Op string
	K  int
	By []string
	Of Expr
}

func (r Ranking) String() string {
	return fmt.Sprintf("%s by (%s) (%d, %s)", r.Op, strings.Join(r.By, ", "), r.K, r.Of)
}

func (r Ranking) eval(in Input) []Series {
	series := r.Of.eval(in)
	var members []member
	for _, group := range groupBy(series, r.By) {
		for step := range in.steps() {
			var certain bool
			members, certain = membersAt(members[:0], group, step)
			if !certain {
				doubtAll(group, step)
				continue
			}
			slices.SortFunc(members, r.compare)
			for _, loser := range members[min(r.K, len(members)):] {
				group[loser.index].Points[step] = Point{}
			}
		}
	}
	return series
}

// compare puts the winners first. NaN is last both ways, and the lower labels win a tie.
func (r Ranking) compare(a, b member) int {
	x, y := a.value, b.value
	if r.Op == "bottomk" {
		x, y = -x, -y
	}
	return cmp.Or(cmp.Compare(y, x), cmp.Compare(a.index, b.index))
}

// doubtAll makes every point of a group at a step unknown, but for those that are absent anyway.
func doubtAll(group []Series, step int) {
	for _, s := range group {
		if s.Points[step].State == Present {
			s.Points[step].State = Unknown
		}
	}
}
