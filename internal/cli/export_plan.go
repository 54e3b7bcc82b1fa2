package cli

import (
	"encoding/json"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

func (c *exportCommand) readPart(given func(flag string) bool) error {
	ofQuery := queryFlagNames()
	if i := slices.IndexFunc(ofQuery, given); i >= 0 {
		return usagef("the plan holds the query, so --part takes no --%s", ofQuery[i])
	}
	plan, err := export.LoadPlan(c.plan)
	if err != nil {
		return usagef("--plan: %v", err)
	}
	query, err := plan.Part(c.part)
	if err != nil {
		return usagef("--part: %v", err)
	}
	c.isPart = true
	query.AllowPartial, query.AllowUnconfirmed = c.job.Query.AllowPartial, c.job.Query.AllowUnconfirmed
	c.job.Query, c.job.Planned, c.job.JobMinimum, c.day = query, plan.Made, plan.Minimum, plan.Day
	c.job.DateZone, c.job.JobKeys = plan.DateZone, files.KeyRange{After: plan.Query.After, Through: plan.Query.Through}
	return nil
}

func (c *exportCommand) printEstimate(cmd *cobra.Command) error {
	estimate, err := export.EstimateSize(cmd.Context(), c.job)
	if err != nil {
		return err
	}
	if !c.quiet {
		cmd.PrintErrf("About %s series and %s samples: %s as %s, and %s over the network.\n",
			humanize.Comma(estimate.Series), humanize.Comma(estimate.Samples),
			humanize.Bytes(uint64(estimate.Bytes)), c.job.Format, humanize.Bytes(uint64(estimate.WireBytes)))
	}
	return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"estimate": estimate})
}

func (c *exportCommand) writePlan(cmd *cobra.Command) error {
	plan, err := export.NewPlan(cmd.Context(), c.job.Client, c.job.Query, c.parts)
	if err != nil {
		return err
	}
	plan.Day, plan.DateZone, plan.Minimum = c.day, c.job.DateZone, c.job.Minimum
	if err := plan.Save(c.plan); err != nil {
		return err
	}
	if !c.quiet {
		cmd.PrintErrf("%s has parts 0 to %d, with about %s series in all.\n",
			c.plan, c.parts-1, humanize.Comma(plan.Series))
	}
	return nil
}
