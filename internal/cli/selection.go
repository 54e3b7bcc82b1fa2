package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// selectionFlags say which series and times a result holds, and how its points are made.
type selectionFlags struct {
	match                      []string
	query, step, agg, lookback string
	times                      rangeFlags
	// isOneOfDays leaves it to the server to refuse a day for a change of the clocks, so that the other days go on.
	isOneOfDays bool
}

func (f *selectionFlags) register(cmd *cobra.Command) {
	f.times.register(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.match, "match", nil, "PromQL series `selector`; repeat it for the union")
	flags.StringVar(&f.query, "query", "", "PromQL `expression` to evaluate at each --step, in place of --match")
	flags.StringVar(&f.step, "step", "", "give a point every `duration`, such as 60s, in place of the raw samples; with --agg also 1mo or 1y of the calendar")
	flags.StringVar(&f.agg, "agg", "",
		"combine each step's samples with this `function`: min, max, avg, sum, count, last, or twa for the time-weighted mean")
	flags.StringVar(&f.lookback, "lookback", "",
		"how far a step looks back for a series' newest sample, and how long twa holds one, a `duration` (default: the cluster's, or 5m)")
}

// request returns what the flags describe. Its errors are mistakes of usage.
func (f *selectionFlags) request(now time.Time, allowPartial bool) (req stream.Query, err error) {
	if len(f.match) == 0 && f.query == "" {
		return req, usagef("--match is needed, such as --match '{plan=\"p07\"}', or else --query")
	}
	req = stream.Query{PromQL: f.query, Agg: stream.Agg(f.agg), Request: stream.Request{AllowPartial: allowPartial}}
	if req.Selectors, err = selector.Unlimited().Parse(f.match...); err != nil {
		return req, usagef("--match: %v", err)
	}
	if req.Start, req.End, err = f.times.resolve(now); err != nil {
		return req, err
	}
	inYears := false
	if f.step != "" {
		if inYears, err = params.ParseStep(f.step, &req); err != nil {
			return req, usagef("--step: %v", err)
		}
	}
	if req.Lookback, err = parseMillis("lookback", f.lookback); err != nil {
		return req, err
	}
	if req.End, err = req.Agg.End(req.Start, req.End, now); err != nil {
		return req, usagef("--%v", err)
	}
	hasDays := false
	if req.PromQL != "" {
		if hasDays, err = promql.UsesZone(req); err != nil {
			return req, usagef("--query: %v", err)
		}
	}
	if err := f.followCalendar(&req, hasDays); err != nil {
		return req, err
	}
	if err = params.CheckFirstMonth(req, inYears); err == nil {
		err = params.CheckExport(req)
	}
	if _, isCut := errors.AsType[params.CutStepError](err); isCut && f.isOneOfDays && calendar.Day%req.Step == 0 {
		return req, nil
	} else if err != nil {
		return req, usagef("--%v", err)
	}
	return req, nil
}

// followCalendar gives req a Zone if that changes its steps, or the days that its query has.
func (f *selectionFlags) followCalendar(req *stream.Query, hasDays bool) error {
	if isDaily := req.Step != 0 && req.Step%calendar.Day == 0; !isDaily && !hasDays && req.Months == 0 {
		return nil
	}
	zone, err := calendar.Load(f.times.zone, "")
	if err != nil {
		return usagef("--tz: %v; names look like Europe/Oslo", err)
	}
	if zone != nil {
		req.Zone, req.ZoneRules = f.times.zone, zone.Rules()
		if f.times.allTime && req.Months != 0 {
			req.Start = zone.FirstYear(req.Start)
		} else if f.times.allTime {
			req.Start = zone.FirstStep(req.Start, req.Step)
		}
	}
	return nil
}

// parseMillis returns the milliseconds of a flag that is a duration, or zero if it is empty.
func parseMillis(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	duration, err := params.ParseDuration(text)
	if err != nil || duration == 0 {
		return 0, usagef("--%s: %q is not a duration of 1ms or more, such as 60s or 1h", flag, text)
	}
	return duration.Milliseconds(), nil
}
