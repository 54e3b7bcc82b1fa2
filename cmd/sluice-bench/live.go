package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/dev/bench"
)

// maxLiveSeries keeps the product of two series' numbers within 63 bits.
const maxLiveSeries = 2_000_000_000

func addTrafficFlags(flags *pflag.FlagSet, t *bench.Traffic) {
	flags.Int64Var(&t.Series, "series", 500_000, "number of series")
	flags.IntVar(&t.Senders, "senders", 100, "number of connections")
	flags.Float64Var(&t.Churn, "churn", 0.03, "`share` of the series that begin in a day, and that end")
	flags.Float64Var(&t.Rate, "rate", 0, "`samples` that are due a second; waits count from then (default: as fast as they are saved)")
}

func checkTraffic(t bench.Traffic) error {
	return errors.Join(
		require(t.Series > 0 && t.Series <= maxLiveSeries, "--series must be from 1 to 2 billion"),
		require(t.Senders > 0, "--senders must be 1 or more"),
		require(t.Churn >= 0 && t.Rate >= 0, "--churn and --rate must not be negative"),
	)
}

// showTimeline has senders at a fixed rate print their waits second by second.
func showTimeline(cmd *cobra.Command, t *bench.Traffic) {
	if t.Rate > 0 {
		t.Timeline = cmd.ErrOrStderr()
	}
}

// withWaitLog gives a command the flag --log.
func withWaitLog(cmd *cobra.Command, t *bench.Traffic) *cobra.Command {
	path, run := cmd.Flags().String("log", "", "append each second's counts and histogram of waits to this `file`"), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return run(cmd, args)
		}
		file, err := os.OpenFile(*path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		t.WaitLog = file
		return errors.Join(run(cmd, args), file.Close())
	}
	return cmd
}

func (r *runner) live() *cobra.Command {
	var s bench.Live
	var cmd *cobra.Command
	cmd = r.command("live", "Time senders that behave as Prometheus does, for --minutes of data", &s, func() error {
		showTimeline(cmd, &s.Traffic)
		return errors.Join(checkTraffic(s.Traffic), require(r.config.Data.Minutes > 1, "--minutes must be 2 or more"))
	})
	flags := cmd.Flags()
	addTrafficFlags(flags, &s.Traffic)
	flags.BoolVar(&s.Night, "night", false, "then time a cold export of 2%, at once and after the merges")
	flags.DurationVar(&s.QuietFor, "quiet-for", 20*time.Second, "how long storage must be quiet to count as merged")
	flags.BoolVar(&s.Crash, "crash", false, "then kill a replica, and time its return")
	return cmd
}

// remoteCommand returns a command for the traffic of a cluster that runs elsewhere.
func (r *runner) remoteCommand(name, short string, s *bench.Remote, run func(*cobra.Command) error) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("to") {
				s.To = r.config.Data.Minutes
			}
			err := errors.Join(r.prepare(), checkTraffic(s.Traffic), require(s.From < s.To, "--from must be below --to"))
			if err != nil {
				return err
			}
			s.Generator, s.Data = r.config.Spec.Synthetic, r.config.Data
			return run(cmd)
		},
	}
	addTrafficFlags(cmd.Flags(), &s.Traffic)
	cmd.Flags().Int64Var(&s.From, "from", 0, "the first `minute`, counted from the start of --day")
	cmd.Flags().Int64Var(&s.To, "to", 0, "the `minute` after the last (default: --minutes)")
	return cmd
}

func (r *runner) send() *cobra.Command {
	var (
		s        bench.Remote
		servers  []string
		backfill bool
		stride   int64
	)
	send := func(cmd *cobra.Command) (bench.Figures, error) {
		if backfill {
			return s.Backfill(cmd.Context(), servers, stride)
		}
		showTimeline(cmd, &s.Traffic)
		return s.Send(cmd.Context(), servers, logTo(cmd))
	}
	cmd := r.remoteCommand("send", "Send live traffic to a cluster elsewhere", &s, func(cmd *cobra.Command) error {
		err := errors.Join(require(s.Part >= 0 && s.Part < s.Parts, "--part must be from 0 to below --parts"),
			require(stride >= 1 && stride <= 1440, "--stride must be from 1 to 1440"))
		if err != nil {
			return err
		}
		return r.printRun(cmd)(send(cmd))
	})
	cmd.Flags().StringArrayVar(&servers, "server", nil, "`URL` of a query server; may repeat")
	cmd.Flags().IntVar(&s.Parts, "parts", 1, "number of processes that share the series")
	cmd.Flags().IntVar(&s.Part, "part", 0, "this process's share, from 0")
	cmd.Flags().BoolVar(&backfill, "backfill", false, "send the same samples at full speed, many of each series at a time")
	cmd.Flags().Int64Var(&stride, "stride", 1440, "`minutes` of a series in each request of --backfill")
	cmd.Flags().DurationVar(&s.Ramp, "ramp", 0, "the time in which --rate is reached")
	cmd.MarkFlagsMutuallyExclusive("backfill", "rate")
	return withWaitLog(cmd, &s.Traffic)
}

func (r *runner) check() *cobra.Command {
	var (
		s       bench.Remote
		servers []string
	)
	cmd := r.remoteCommand("check", "Check that a cluster elsewhere holds exactly what `send` wrote", &s,
		func(cmd *cobra.Command) error {
			return r.printRun(cmd)(s.Check(cmd.Context(), servers, r.config.Match))
		})
	cmd.Flags().StringArrayVar(&servers, "server", nil, "`URL` of a query server; may repeat")
	return cmd
}

func (r *runner) ask() *cobra.Command {
	var (
		s        bench.Remote
		servers  []string
		asking   bench.Asking
		duration time.Duration
	)
	cmd := r.remoteCommand("ask", "Time queries for one device's last hour of what `send` wrote", &s,
		func(cmd *cobra.Command) error {
			if err := require(asking.Clients > 0, "--clients must be 1 or more"); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), duration)
			defer cancel()
			return r.printRun(cmd)(s.Ask(ctx, servers, asking))
		})
	cmd.Flags().StringArrayVar(&servers, "server", nil, "`URL` of a query server; may repeat")
	cmd.Flags().IntVar(&asking.Clients, "clients", 1, "number of clients that ask at once")
	cmd.Flags().DurationVar(&asking.Pause, "pause", 200*time.Millisecond, "time between a client's queries")
	cmd.Flags().DurationVar(&duration, "duration", time.Minute, "how long to go on, unless interrupted")
	return withWaitLog(cmd, &s.Traffic)
}

const totalsForm = `{"series":%d,"samples":%d,"checksum":"%016x"}`

func (r *runner) totals() *cobra.Command {
	var (
		s       bench.Remote
		stepped bool
	)
	cmd := r.remoteCommand("totals", "Print the trailer that an export of what `send` wrote must have", &s,
		func(cmd *cobra.Command) error {
			totals, err := s.Totals(cmd.Context(), r.config.Match, stepped)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), totalsForm+"\n", totals.Series, totals.Samples, totals.Checksum)
			return err
		})
	cmd.Flags().BoolVar(&stepped, "stepped", false, "for an export with --step 1m")
	return cmd
}
