package promql

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Parser accepts Prometheus's language with its default flags, and those of its experimental functions that work here.
var Parser = newParser(
	"integral", "mad_over_time", "double_exponential_smoothing",
	"ts_of_min_over_time", "ts_of_max_over_time", "ts_of_first_over_time", "ts_of_last_over_time",
	"sort_by_label", "sort_by_label_desc", "min_of", "max_of", "start", "end", "range", "step",
)

func newParser(experimental ...string) parser.Parser {
	functions := maps.Clone(parser.Functions)
	maps.DeleteFunc(functions, func(name string, f *parser.Function) bool {
		return f.Experimental && !slices.Contains(experimental, name)
	})
	// The compiler refuses the experimental aggregations. The parser's refusal would advise a flag that Sluice lacks.
	return parser.NewParser(parser.Options{Functions: functions, EnableExperimentalFunctions: true})
}
