package export

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestAnOverrideIsNamedOnlyByExportsThatReadItsPast(t *testing.T) {
	const at, hour = 1_800_000_000_000, 3_600_000
	dated, undated := []result.Log{{}, {Era: 1, Overridden: at}}, []result.Log{{Era: 1}, {}}
	const named = "shards [1], so the result may lack writes and deletions that were saved there before 2027-01-15T08:00:00Z"
	for name, c := range map[string]struct {
		query fetch.Query
		logs  []result.Log
		want  string
	}{
		"no override":              {fetch.Query{Start: -hour}, []result.Log{{}, {}}, ""},
		"before":                   {fetch.Query{Start: at - 1}, dated, named},
		"after":                    {fetch.Query{Start: at}, dated, ""},
		"other shards":             {fetch.Query{Shards: []int{0}}, dated, ""},
		"steps that look back":     {fetch.Query{Start: at + hour, Step: 1000, Lookback: 2 * hour}, dated, named},
		"steps after":              {fetch.Query{Start: at + hour, Step: 1000}, dated, ""},
		"a query that looks back":  {fetch.Query{Start: at + hour, Step: 1000, PromQL: "rate(x[1m] offset 1d)"}, dated, named},
		"a query after":            {fetch.Query{Start: at + hour, Step: 1000, PromQL: "rate(x[1m])"}, dated, ""},
		"damage that was given up": {fetch.Query{}, []result.Log{{}, {Overridden: at}}, named},
		"no disk knows when":       {fetch.Query{Start: at}, undated, "shards [0]"},
	} {
		c.query.End = at + 2*hour
		if got := overrideWarning(c.query, c.logs); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: the warning is %q, want %q", name, got, c.want)
		}
	}
}
