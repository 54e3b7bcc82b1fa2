package cli

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// queryExample is the line of the export's help that shows --query.
const queryExample = `  sluice export --server $URL --query 'sum by (feeder) (avg_over_time(grid_kilowatts[1h]))' --day yesterday --step 1h --out load`

// queryFlags are the flags that say what an export holds.
type queryFlags struct {
	fetch.Query
	times                rangeFlags
	step, after, through string
	afterTime            int64
}

// queryFlagNames lists the flags of a queryFlags.
func queryFlagNames() []string {
	return []string{
		"match", "query", "start", "end", "day", "all-time", "tz", "step", "agg", "shards",
		"after", "after-time", "through",
	}
}

func (f *queryFlags) register(cmd *cobra.Command) {
	f.times.register(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.Match, "match", nil, "PromQL series `selector`; repeat it for the union")
	flags.StringVar(&f.PromQL, "query", "",
		"PromQL `expression` to evaluate at each --step, in place of --match")
	flags.StringVar(&f.step, "step", "", "give a point every `duration`, such as 60s, in place of the raw samples")
	flags.StringVar(&f.Agg, "agg", "",
		"combine each step's samples with this `function`: min, max, avg, sum, count or last")
	flags.IntSliceVar(&f.Shards, "shards", nil,
		"read only these `shards`, to fetch what a partial export missed")
	flags.StringVar(&f.after, "after", "", "start after this series, a JSON object of `labels`")
	flags.Int64Var(&f.afterTime, "after-time", 0,
		"start inside the --after series, after this time in Unix `milliseconds`")
	flags.StringVar(&f.through, "through", "", "end with this series, a JSON object of `labels`")
}

// resolve returns the query that the flags describe. Its errors are mistakes of usage.
func (f *queryFlags) resolve(given func(flag string) bool, now time.Time) (fetch.Query, error) {
	if err := f.read(now); err != nil {
		return fetch.Query{}, err
	}
	err := f.readKeyRange(given("after-time"))
	return f.Query, err
}

// date returns the date that --day stands for, once f is resolved. It is empty without --day.
func (f *queryFlags) date() string { return f.times.date(f.Start) }

func (f *queryFlags) read(now time.Time) (err error) {
	if len(f.Match) == 0 && f.PromQL == "" {
		return usagef("--match is needed, such as --match '{plan=\"p07\"}', or else --query")
	}
	if _, err := selector.Parse(f.Match...); err != nil {
		return usagef("--match: %v", err)
	}
	if f.Start, f.End, err = f.times.resolve(now); err != nil {
		return err
	}
	if f.Step, err = parseStep(f.step); err != nil {
		return err
	}
	if err := params.CheckQuery(f.PromQL, len(f.Match), f.Step, f.Agg); err != nil {
		return usagef("--%v", err)
	}
	if f.PromQL != "" {
		req := stream.Request{Query: f.PromQL, Start: f.Start, End: f.End, Step: f.Step, AllowPartial: f.AllowPartial}
		if _, err := promql.Compile(req); err != nil {
			return usagef("--query: %v", err)
		}
	}
	return nil
}

// parseStep returns the milliseconds of --step, or zero if it is empty.
func parseStep(text string) (int64, error) {
	step, err := params.ParseDuration(cmp.Or(text, "0"))
	if err != nil || step == 0 && text != "" {
		return 0, usagef("--step: %q is not a duration of 1ms or more, such as 60s or 1h", text)
	}
	return step.Milliseconds(), nil
}

func (f *queryFlags) readKeyRange(inside bool) error {
	if err := json.Unmarshal([]byte(cmp.Or(f.through, "null")), &f.Through); err != nil {
		return usagef("--through must be a JSON object of labels: %v", err)
	}
	if err := json.Unmarshal([]byte(cmp.Or(f.after, "null")), &f.After.Key); err != nil {
		return usagef("--after must be a JSON object of labels: %v", err)
	}
	switch {
	case inside && f.After.IsZero():
		return usagef("--after-time needs --after")
	case inside:
		f.After.Time = f.afterTime
	case !f.After.IsZero():
		f.After.Time = series.EndOfSeries
	}
	return nil
}
