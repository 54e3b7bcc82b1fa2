package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
)

func (r *runner) priority() *cobra.Command {
	var s bench.Priority
	cmd := r.command("priority", "Time writes at a fixed --rate and small queries, without exports and beside them", &s,
		func() error {
			return errors.Join(checkTraffic(s.Traffic),
				require(s.Rate > 0 && s.Span > 0 && s.Exports > 0, "--rate, --duration and --exports must be above 0"))
		})
	flags := cmd.Flags()
	addTrafficFlags(flags, &s.Traffic)
	flags.IntVar(&s.Exports, "exports", 1, "number of exports at once")
	flags.DurationVar(&s.Span, "duration", time.Minute, "how long the writes last, each time")
	return cmd
}
