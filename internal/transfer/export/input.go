package export

import (
	"context"
	"maps"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/reach"
)

// Raw samples are their own input, so their tally is summed up on their way to the files, and costs next to nothing.
// A result with steps does not show its input. There the shards tally it before and after the export, which costs
// a scan, and so is done only for a job with IfChanged.

// tallyBefore comes before the run reads or compares any sample.
func (r *exportRun) tallyBefore(ctx context.Context) (err error) {
	switch {
	case !r.IfChanged || r.Query.Step == 0:
	case r.comparison.manifest != nil:
		r.tallied = r.comparison.tallied
	default:
		r.tallied, err = askTally(ctx, r.Client, r.query(), 0)
	}
	return err
}

// dailyInput asks for the input of steps from the run's cutoff. It is nil for other jobs.
func (r *exportRun) dailyInput(ctx context.Context) (result.DailyInput, error) {
	if !r.IfChanged || r.Query.Step == 0 || r.checkpoint.unchecked {
		return nil, nil
	}
	return r.Client.DailyInput(ctx, r.query())
}

// noteInput records what the finished run was made from. The export is whole without that.
func (r *exportRun) noteInput(ctx context.Context, lineage result.Lineage, dailyBefore result.DailyInput) {
	c := &r.checkpoint
	if c.Input, c.DailyInput = r.input(ctx, lineage), dailyBefore; c.Input == nil { // or else no day has changed meanwhile
		after, _ := r.dailyInput(ctx)
		c.DailyInput = dailyBefore.Until(after)
	}
}

// input returns what the finished run was made from, or nil if that is unknown.
func (r *exportRun) input(ctx context.Context, lineage result.Lineage) *result.Input {
	c := &r.checkpoint
	switch {
	case c.trailer().Partial():
		return nil
	case r.Query.Step == 0:
		return c.rawInput(r.earlier, lineage)
	case r.tallied.Input == nil || c.unchecked:
		return nil
	}
	after, _ := askTally(ctx, r.Client, r.query(), 0)
	return r.tallied.InputUntil(after)
}

func (c *checkpoint) rawInput(was earlier, lineage result.Lineage) *result.Input {
	if lineage.Now == 0 || lineage.Generated && lineage.Generator == "" {
		return nil
	}
	input := &result.Input{Generator: lineage.Generator}
	for _, lane := range c.Lanes {
		isTallied := lane.State.Written.Samples+lane.State.Generated == lane.State.Tally.Totals().Samples
		if !isTallied || lane.kept != nil && was.manifest.Input == nil {
			return nil
		}
		input.Tally = input.Plus(lane.tally())
	}
	return input
}

// needsNewRecord reports whether a fresh export is to be published again, to record a daily input that it lacks, or that has
// changed to no effect. Once its look-back has expired, nobody could tell that from a change that matters.
func (r *exportRun) needsNewRecord(ctx context.Context) (_ bool, err error) {
	c, m := &r.comparison, r.comparison.manifest
	if !r.Query.LooksBack() || c.isUntouched() && m.DailyInput != nil {
		return false, nil
	}
	then := m.LineageAtEnd()
	if cutoff, err := r.Client.RetainedOn(ctx, reach.Shards(m.Query, then), len(then.Logs)); err != nil || cutoff == series.MinTime {
		return false, err
	}
	now, lineage := c.daily, c.lineage
	if c.isUntouched() {
		if now, err = r.Client.DailyInput(ctx, c.query); err == nil {
			lineage, err = r.Client.LineageAtStart(ctx)
		}
	}
	// After a loss, a new manifest would vouch for the history that lacks what the export has read.
	if err != nil || now == nil || !now.MayReadBefore(chunk.WindowStart(r.Query.Start)) || maps.Equal(now, m.DailyInput) ||
		m.CheckContinuity(r.Query.Cluster, lineage) != nil {
		return false, err
	}
	r.Notify(r.Out + " is fresh, and gets a manifest with its present input")
	return true, nil
}
