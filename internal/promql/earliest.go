package promql

import (
	"cmp"
	"time"

	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Earliest returns about the time of the first sample that can count for req's result.
func Earliest(req stream.Request) int64 {
	lookback := cmp.Or(req.Lookback, DefaultLookback)
	if req.Query == "" && req.Step == 0 {
		return req.Start
	}
	expr, err := selector.ParseExpr(Parser, req.Query)
	start, end := time.UnixMilli(req.Start), time.UnixMilli(req.End)
	if err == nil {
		expr, err = prometheus.PreprocessExpr(expr, start, end, milliseconds(req.Step))
	}
	if err != nil { // it has only steps
		return req.Start - lookback
	}
	earliest, _ := prometheus.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: start, End: end, LookbackDelta: milliseconds(lookback)})
	return earliest
}
