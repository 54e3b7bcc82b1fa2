package promql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// usesOfEveryWord returns expressions for each function, operator, aggregator and modifier in the parser's own tables.
func usesOfEveryWord(t *testing.T) map[string][]string {
	const one, many, joined = `sum by (x) (b)`, `a{le="",Zone="",A=""}`, `max by (x) (a) + %s max by (x) (b{x!="1"})`
	uses := map[string][]string{}
	arguments := map[parser.ValueType][]string{
		parser.ValueTypeVector: {"a", "max by (x, le) (a)"}, parser.ValueTypeMatrix: {"a[9m]", "max by (x) (a)[9m:1m]"},
		parser.ValueTypeScalar: {"0.5", "(0.25 + time() / 1e4)"}, parser.ValueTypeString: {`"x"`, `"y"`},
	}
	for name, function := range parser.Functions {
		for form := range 2 {
			var args []string
			for _, kind := range function.ArgTypes {
				args = append(args, arguments[kind][form])
			}
			uses[name] = append(uses[name], fmt.Sprintf("%s(%s)", name, strings.Join(args, ", ")))
		}
	}
	modifiers := map[string][]string{
		"@": {"a @ 1800", "rate(a[9m] @ end())"}, "offset": {"a offset 7m", "rate(a[9m] offset -7m)"},
		"smoothed": {"a smoothed", "rate(a[9m] smoothed)"}, "anchored": {"increase(a[9m] anchored)"},
		"by": {"max by (x) (a)"}, "without": {"max without (x) (a)"}, "bool": {"a > bool 50", "1 < bool time()"},
		"on": {fmt.Sprintf(joined, "on (x)")}, "ignoring": {fmt.Sprintf(joined, "ignoring (y)")},
		"group_left": {many + " / on (x) group_left max by (x) (b)"}, "group_right": {"max by (x) (b) / on (x) group_right " + many},
		"fill": {fmt.Sprintf(joined, "fill (0)")}, "fill_left": {fmt.Sprintf(joined, "fill_left (0)")},
		"fill_right": {fmt.Sprintf(joined, "fill_right (0)")}, "=~": {`a{x=~"1|2"}`}, "!~": {`a{x!~"1|2"}`},
	}
	for item, word := range parser.ItemTypeStr {
		switch {
		case modifiers[word] != nil:
			uses[word] = modifiers[word]
		case item.IsKeyword():
			t.Errorf("the modifier %s has no case", word)
		case item == parser.COUNT_VALUES:
			uses[word] = []string{word + `("v", round(a, 50))`}
		case item.IsAggregatorWithParam():
			uses[word] = []string{word + " by (x) (1, a)"}
		case item.IsAggregator():
			uses[word] = []string{word + " by (x) (a)"}
		case item.IsSetOperator():
			uses[word] = []string{"a " + word + " on (x) " + one}
		case item.IsOperator():
			for _, form := range []string{"a %s 50", "50 %s a", "a %s a", "max(a) %s 50", "max(a) %s max(b)"} {
				uses[word] = append(uses[word], fmt.Sprintf(form, word))
			}
			if !item.IsComparisonOperator() {
				uses[word] = append(uses[word], "time() "+word+" 2")
			}
		}
	}
	return uses
}

// A word that a later parser adds must give Prometheus's answer, or be refused by name before the query runs.
func TestEveryWordOfTheParserIsAnsweredOrRefused(t *testing.T) {
	t.Parallel()
	unsupported := []string{
		"</", ">/", "fill", "fill_left", "fill_right", "histogram_quantiles", "info", "limitk", "limit_ratio", "start_timestamp",
	}
	sound := newTree(awkwardData(rand.New(rand.NewPCG(1, 1)), false), 3)
	db := toStorage(t, sound.series)
	for word, queries := range usesOfEveryWord(t) {
		for _, query := range queries {
			req := stream.Query{PromQL: query, Step: 5 * minute, Request: stream.Request{Start: 20*minute + 500, End: 60 * minute}}
			_, err := promql.Compile(req, selector.Unlimited())
			if slices.Contains(unsupported, word) {
				if name, _, _ := strings.Cut(word, "_"); !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), name) {
					t.Errorf("%s compiles with the error %v", query, err)
				} else if strings.Contains(err.Error(), "--enable-feature") {
					t.Errorf("the refusal of %s advises a flag of Prometheus: %v", query, err)
				}
			} else if err != nil {
				t.Errorf("%s: %v", query, err)
			} else if problem := difference(ask(t.Context(), defaultEngine, db, req), answer(sound, req), true); problem != "" {
				t.Errorf("%s: %s", query, problem)
			}
		}
	}
}
