package cli

import (
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/reference"
)

func newReferenceCommand() *cobra.Command {
	var (
		cfg       topology.Synthetic
		values    string
		selection selectionFlags
	)
	cmd := &cobra.Command{
		Use:   "reference",
		Short: "Compute the trailer that an export of generated series must have",
		Long: `Computes, in this one process and with none of the cluster's code, the trailer
that a raw export of generated series must end with, and prints it.

With --step it uses the cluster's PromQL engine, but no shards and no tree.`,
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
			req, err := selection.request(time.Now(), false)
			if err != nil {
				return err
			}
			var totals series.Totals
			if req.Step != 0 {
				totals, err = reference.QueryTotals(cmd.Context(), cfg, req)
			} else {
				totals, err = reference.Totals(cmd.Context(), cfg, selection.match, req.Start, req.End)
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
	selection.register(cmd)
	cmd.MarkFlagsOneRequired("synthetic-series")
	return cmd
}
