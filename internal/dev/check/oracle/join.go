package oracle

import (
	"fmt"
	"strings"
)

// A Join is an operator between two vectors. Its right side must have one series for each value of the labels On.
type Join struct {
	Op          string // -, /, >, and or unless
	On          []string
	Left, Right Expr
}

func (j Join) String() string {
	grouping := " group_left ()"
	if j.Op == "and" || j.Op == "unless" {
		grouping = ""
	}
	return fmt.Sprintf("(%s) %s on (%s)%s (%s)", j.Left, j.Op, strings.Join(j.On, ", "), grouping, j.Right)
}

func (j Join) eval(in Input) []Series {
	series, partners := j.Left.eval(in), groupBy(j.Right.eval(in), j.On)
	for i, s := range series {
		partner := partners[only(s.Labels, j.On).String()]
		for step, left := range s.Points {
			var right Point
			if len(partner) > 0 {
				right = partner[0].Points[step]
			}
			s.Points[step] = j.apply(left, right)
		}
		if j.Op == "-" || j.Op == "/" {
			series[i].Labels = withoutName(s.Labels)
		}
	}
	return series
}

func (j Join) apply(left, right Point) Point {
	switch {
	case left.State == Absent:
		return Point{}
	case left.State == Unknown || right.State == Unknown:
		return Point{State: Unknown}
	case (right.State == Present) == (j.Op == "unless"):
		return Point{}
	case j.Op == "-":
		return present(left.Value - right.Value)
	case j.Op == "/":
		return present(left.Value / right.Value)
	case j.Op != ">" || left.Value > right.Value:
		return left
	}
	return Point{}
}
