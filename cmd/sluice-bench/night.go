package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
)

func checkStride(minutes int64) error {
	return require(minutes >= 1 && minutes <= 1440, "--stride must be from 1 to 1440")
}

func (r *runner) night() *cobra.Command {
	var s bench.Night
	cmd := r.command("night", "Time the export of a local day that has just ended, from full nodes with cold disks", &s, func() error {
		return errors.Join(checkTraffic(s.Traffic), checkStride(s.Stride))
	})
	flags := cmd.Flags()
	flags.Int64Var(&s.Series, "series", 1_900_000, "number of series, of which 2% are exported")
	flags.IntVar(&s.Senders, "senders", 20, "number of connections that write during the export")
	flags.Int64Var(&s.Stride, "stride", 15, "`minutes` of a series in each request before the night; 1 is live traffic")
	flags.IntVar(&s.Tasks, "tasks", 0, "export with --in-cluster --parallel `N`, to the sink that --export-to and $AWS_ENDPOINT_URL name")
	flags.DurationVar(&s.QuietFor, "quiet-for", 20*time.Second, "how long storage must be quiet after the writing")
	return cmd
}
