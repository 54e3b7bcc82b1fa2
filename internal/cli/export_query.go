package cli

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// queryExample is the line of the export's help that shows --query.
// Its offset gives each point the hour that begins there, so that the points cover the day.
const queryExample = `  sluice export --server $URL --query 'sum by (feeder) (avg_over_time(grid_kilowatts[1h] offset (1ms - 1h)))' --day yesterday --step 1h --out load`

// queryFlags are the flags that say what an export holds.
type queryFlags struct {
	fetch.Query
	selectionFlags
	after, through string
	afterTime      int64
}

// queryFlagNames lists the flags of a queryFlags.
func queryFlagNames() []string {
	return []string{
		"match", "query", "start", "end", "day", "month", "year", "all-time", "tz", "step", "agg", "lookback", "shards", "shard-count",
		"after", "after-time", "through",
	}
}

func (f *queryFlags) register(cmd *cobra.Command) {
	f.selectionFlags.register(cmd)
	flags := cmd.Flags()
	flags.IntSliceVar(&f.Shards, "shards", nil,
		"read only these `shards`, to fetch what a partial export missed")
	flags.IntVar(&f.ShardCount, "shard-count", 0, "number the shards as when the cluster had this `count` of them; --shards needs it once the cluster has grown")
	flags.StringVar(&f.after, "after", "", "start after this series, a JSON object of `labels`")
	flags.Int64Var(&f.afterTime, "after-time", 0,
		"start inside the --after series, after this time in Unix `milliseconds`")
	flags.StringVar(&f.through, "through", "", "end with this series, a JSON object of `labels`")
}

// resolve returns the query that the flags describe. Its errors are mistakes of usage.
func (f *queryFlags) resolve(given func(flag string) bool, now time.Time) (fetch.Query, error) {
	req, err := f.request(now, f.AllowPartial)
	if err != nil {
		return fetch.Query{}, err
	}
	f.Match, f.PromQL, f.Start, f.End = f.match, req.PromQL, req.Start, req.End
	f.Step, f.Months, f.Agg, f.Lookback = req.Step, req.Months, string(req.Agg), req.Lookback
	f.Zone, f.ZoneRules = req.Zone, req.ZoneRules
	err = f.readKeyRange(given("after-time"))
	return f.Query, err
}

// date returns the first date of --day, --month or --year, once f is resolved. It is empty without those.
func (f *queryFlags) date() string { return f.times.date(f.Start) }

// dateZone returns the time zone of the range, if a date bounds it.
func (f *queryFlags) dateZone() string {
	for _, text := range []string{f.date(), f.times.start, f.times.end} {
		if _, isDate := parseDate(text, time.Time{}); isDate {
			return cmp.Or(f.times.zone, "UTC")
		}
	}
	return ""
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

// settleShardCount has the jobs number their shards by one count. The shards that a plan names have the plan's.
func (c *exportCommand) settleShardCount(cmd *cobra.Command) error {
	if cmd.Flags().Changed("part") && len(c.job.Query.Shards) > 0 {
		return nil
	}
	count, err := c.job.Client.CountShards(cmd.Context(), c.job.Query)
	c.job.Query.ShardCount = count.GrownTo()
	for i := range c.earlierDays {
		c.earlierDays[i].Query.ShardCount = c.job.Query.ShardCount
	}
	return err
}

// settleScope has the jobs record what their token may see, if they leave anything behind. The part of a plan must see what the plan saw.
func (c *exportCommand) settleScope(cmd *cobra.Command) (err error) {
	switch {
	case c.isPart:
		return c.job.Client.CheckScope(cmd.Context(), "the plan", c.job.Query.Scope)
	case c.estimate, c.parts == 0 && (c.job.Out == "" || c.job.Out == "-"):
		return nil
	}
	c.job.Query.Scope, err = c.job.Client.Scope(cmd.Context())
	for i := range c.earlierDays {
		c.earlierDays[i].Query.Scope = c.job.Query.Scope
	}
	return err
}

// settleLookback gives the jobs the cluster's look-back if they have none. The part of a plan has the plan's.
func (c *exportCommand) settleLookback(cmd *cobra.Command) (err error) {
	if cmd.Flags().Changed("part") {
		return nil
	}
	c.job.Query.Lookback, err = c.job.Client.Lookback(cmd.Context(), c.job.Query)
	for i := range c.earlierDays {
		c.earlierDays[i].Query.Lookback = c.job.Query.Lookback
	}
	return err
}
