package cli

import (
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
)

func newReferenceCommand() *cobra.Command {
	var (
		cfg         topology.Synthetic
		values      string
		selectors   []string
		query, step string
		times       rangeFlags
	)
	cmd := &cobra.Command{
		Use:   "reference",
		Short: "Compute the trailer that an export of generated series must have",
		Long: `Computes, in this one process and with none of the cluster's code, the trailer
that a raw export of generated series must end with, and prints it.

With --query it uses the cluster's PromQL engine, but no shards and no tree.`,
		Example: `  sluice reference --synthetic-series 1500000000 --seed 1 --match '{plan="p07"}' --day 2027-01-03`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case cfg.Series < 0 || cfg.Series > topology.MaxSyntheticSeries:
				return usagef("--synthetic-series must be from 0 to %d", topology.MaxSyntheticSeries)
			case values != "mix" && values != "noise":
				return usagef("--synthetic-values is %q, but must be mix or noise", values)
			}
			cfg.Noise = values == "noise"
			if _, err := selector.Parse(selectors...); err != nil {
				return usagef("--match: %v", err)
			}
			start, end, err := times.resolve(time.Now())
			if err != nil {
				return err
			}
			req := stream.Request{Query: query, Start: start, End: end}
			if req.Step, err = parseStep(step); err != nil {
				return err
			}
			var totals series.Totals
			if query != "" {
				totals, err = reference.QueryTotals(cmd.Context(), cfg, req)
			} else {
				totals, err = reference.Totals(cmd.Context(), cfg, selectors, start, end)
			}
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(result.Trailer{Totals: totals}.Line())
			return err
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&cfg.Series, "synthetic-series", 0, "`number` of generated series in the cluster")
	flags.Uint64Var(&cfg.Seed, "seed", 1, "the cluster's `seed`")
	flags.StringVar(&values, "synthetic-values", "mix", "`kind` of values: mix or noise")
	flags.StringArrayVar(&selectors, "match", nil, "PromQL series `selector`; may repeat")
	flags.StringVar(&query, "query", "", "PromQL `expression` to evaluate at each --step, in place of --match")
	flags.StringVar(&step, "step", "", "`duration` between the points of --query")
	times.register(cmd)
	cmd.MarkFlagsOneRequired("synthetic-series")
	cmd.MarkFlagsOneRequired("match", "query")
	cmd.MarkFlagsMutuallyExclusive("match", "query")
	cmd.MarkFlagsRequiredTogether("query", "step")
	return cmd
}
