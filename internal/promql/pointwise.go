package promql

import (
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// A pointwise operation changes each point by itself. It is an operator with a scalar
// on one side, or a function from Prometheus's table whose further arguments are scalars.
type pointwise struct {
	Grid     grid
	Function string   `json:",omitempty"`
	Operator operator `json:",omitempty"`
	// ScalarFirst says that the operator's scalar is on the left.
	ScalarFirst bool      `json:",omitempty"`
	Verdict     verdict   `json:",omitempty"`
	Args        []*scalar `json:",omitempty"`
}

func (p *pointwise) over(env *Env, in columns) columns {
	return func(emit func(column) error) error { return in(p.into(env, emit)) }
}

// into returns the function that takes a column, and emits the result.
func (p *pointwise) into(env *Env, emit func(column) error) func(column) error {
	apply := p.applyOperator
	if p.Function != "" {
		apply = newPointwiseCall(p).apply
	}
	return env.counted(func(c column) error {
		apply(c)
		return emit(c)
	})
}

func (p *pointwise) applyOperator(c column) {
	left, right := c.values, p.Args[0].column(c.first)
	if p.ScalarFirst {
		left, right = right, left
	}
	p.Operator.apply(c.values, left, right, p.Verdict)
}

// A pointwiseCall hands the points of a column to Prometheus as if they were the series of one step.
type pointwiseCall struct {
	*pointwise
	function prometheus.FunctionCall
	vectors  []prometheus.Vector
	exprs    parser.Expressions // the functions only count them
	helper   prometheus.EvalNodeHelper
	// batch is the number of steps in one call: only one if a scalar may change from step to step.
	batch int
}

// maxBatch keeps Prometheus's samples, which are large, in the processor's cache.
const maxBatch = 128

// pointwiseBytes covers a batch of them and its results.
const pointwiseBytes = 16 << 10

func newPointwiseCall(p *pointwise) *pointwiseCall {
	call := &pointwiseCall{
		pointwise: p, function: prometheus.FunctionCalls[p.Function], batch: maxBatch,
		vectors: []prometheus.Vector{nil}, exprs: make(parser.Expressions, 1+len(p.Args)),
	}
	for _, arg := range p.Args {
		call.vectors = append(call.vectors, prometheus.Vector{{}})
		if len(arg.Values) != 1 {
			call.batch = 1
		}
	}
	return call
}

func (p *pointwiseCall) apply(c column) {
	for at := 0; at < len(c.values); at += p.batch {
		p.applyBatch(c.first+at, c.values[at:min(at+p.batch, len(c.values))])
	}
}

func (p *pointwiseCall) applyBatch(first int, values []float64) {
	in := p.vectors[0][:0]
	for i, v := range values {
		if !isAbsent(v) {
			in = append(in, prometheus.Sample{T: p.Grid.Time(first + i), F: v})
		}
	}
	p.vectors[0] = in
	for i, arg := range p.Args {
		p.vectors[1+i][0].F = arg.at(first)
	}
	out, _ := p.function(p.vectors, nil, p.exprs, &p.helper)
	p.helper.Out = out[:0]
	// These functions give a result for every sample, or for none.
	for i, v := range values {
		switch {
		case len(out) == 0:
			values[i] = absent
		case !isAbsent(v):
			values[i], out = out[0].F, out[1:]
		}
	}
}
