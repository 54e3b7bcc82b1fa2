package main

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
)

func (r *runner) night() *cobra.Command {
	var s bench.Night
	cmd := r.command("night", "Time the export of a local day that has just ended, from full nodes with cold disks", &s, func() error {
		r.config.Prepare = s.Prepare
		isUnknown := func(part string) bool { return !slices.Contains(bench.NightParts(), part) }
		return errors.Join(checkTraffic(s.Traffic), checkFill(s.Fill),
			require(s.Fill.Until >= 23*60, "--until must be 1380 or more, so that the day in Oslo has ended"),
			require(s.Span > 0, "--duration must be above 0"),
			require(!slices.ContainsFunc(s.Parts, isUnknown), "--parts takes "+strings.Join(bench.NightParts(), ", ")))
	})
	cmd.PreRun = r.defaultToToday
	flags := cmd.Flags()
	addTrafficFlags(flags, &s.Traffic)
	addFillFlags(flags, &s.Fill)
	flags.StringSliceVar(&s.Parts, "parts", bench.NightParts(), "what to time after the first night")
	flags.IntVar(&s.Tasks, "tasks", 0, "the exports' --parallel")
	flags.BoolVar(&s.ThroughRoot, "through-root", false, "have the client fetch each export, in place of --in-cluster")
	flags.DurationVar(&s.Span, "duration", 10*time.Second, "how long writes and small queries are timed, alone and then beside nights")
	flags.BoolVar(&s.AfterScrub, "after-scrub", true, "wait for the scrub that follows a start, which reads 8 MiB a second on each replica")
	return cmd
}
