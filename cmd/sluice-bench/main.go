// Sluice-bench measures a Sluice cluster of real processes, and checks every answer.
// Its command line is stable, so that any two commits can be timed against each other.
// Package internal/dev/bench has the scenarios, and docs/benchmark.md describes them.
//
//	sluice-bench --help
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

const today = "today"

// A scenario is one measurement, which may be run several times on a rig.
type scenario interface {
	Run(context.Context, *bench.Rig) (bench.Figures, error)
}

// A runner holds the flags that all scenarios share.
type runner struct {
	config bench.Config
	day    string
	repeat int
	asJSON bool
}

func newRootCommand() *cobra.Command {
	r := &runner{config: bench.Config{Spec: cluster.DefaultSpec()}}
	root := &cobra.Command{
		Use:   "sluice-bench",
		Short: "Measure a Sluice cluster, and check every answer",
		Example: `  sluice-bench export --synthetic-series 1000000 --repeat 3
  sluice-bench export --shards 800 --leaves 400 --mids 40 --synthetic-series 1500000000 --match '{plan="p07"}'`,
		SilenceUsage: true,
	}
	cfg, specFlags := &r.config, r.config.Spec.Flags()
	cfg.Accept = cluster.Agreeing(specFlags)
	root.PersistentPreRun = func(*cobra.Command, []string) { cfg.Spec.FitWorkersToOneMachine(specFlags) }
	flags := root.PersistentFlags()
	flags.AddFlagSet(specFlags)
	flags.StringVar(&cfg.Program, "sluice", "", "the sluice `binary` (default: built from this source tree)")
	flags.StringVar(&cfg.Dir, "dir", "", "the cluster's `folder`; one that runs there is used as it is (default: temporary)")
	flags.BoolVar(&cfg.Keep, "keep", false, "leave the cluster in --dir running")
	flags.BoolVar(&cfg.Secure, "secure", false, "turn on TLS and tokens")
	flags.StringArrayVar(&cfg.Match, "match", nil, "`selector` of the export; may repeat (default: every series)")
	flags.StringVar(&r.day, "day", "2026-01-05", "the `date` to export, in UTC, or "+today)
	flags.Int64Var(&cfg.Data.Minutes, "minutes", 1440, "use only the first so many minutes of --day")
	flags.Int64Var(&cfg.Data.StoredSeries, "stored-series", 0, "write this many series by remote write, and measure on those")
	flags.IntVar(&cfg.Data.Days, "stored-days", 1, "days of the stored series, ending with --day")
	flags.BoolVar(&cfg.Data.Live, "stored-live", false, "write --day a minute at a time, and not a series at a time")
	flags.Int64Var(&cfg.Data.HugeDevice, "huge-device", 0, "give one device the written series of this many `devices`")
	flags.IntVar(&r.repeat, "repeat", 1, "number of runs")
	flags.BoolVar(&r.asJSON, "json", false, "print JSON")
	root.AddCommand(r.export(), r.faults(), r.crowd(), r.cancel(), r.small(), r.writes(), r.compare(), r.promql(), r.grafana(), r.years(), r.archive())
	root.AddCommand(r.devices(), r.live(), r.priority(), r.night(), r.load(), r.send(), r.check(), r.ask(), r.totals())
	root.AddCommand(sinkCommand(), r.watch(), evictCommand(), r.waits(), r.links(), r.disk(), r.roofline())
	return root
}

// command returns the command that runs s. Once the flags are parsed, prepare may finish s or refuse it.
func (r *runner) command(name, short string, s scenario, prepare func() error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := errors.Join(r.prepare(), prepare()); err != nil {
				return err
			}
			r.config.Log = logTo(cmd)
			rig, err := bench.Open(cmd.Context(), r.config)
			if err != nil {
				return err
			}
			report := bench.Report{Args: os.Args[1:]}
			for range r.repeat {
				var figures bench.Figures
				if figures, err = s.Run(cmd.Context(), rig); err != nil {
					break
				}
				report.Runs = append(report.Runs, figures)
			}
			if err := errors.Join(err, rig.Close()); err != nil {
				return err
			}
			return r.print(cmd, report)
		},
	}
}

func logTo(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

func (r *runner) print(cmd *cobra.Command, report bench.Report) error {
	if r.asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	return report.WriteText(cmd.OutOrStdout())
}

// printRun returns a function that prints the outcome of a single run.
func (r *runner) printRun(cmd *cobra.Command) func(bench.Figures, error) error {
	return func(figures bench.Figures, err error) error {
		if err != nil {
			return err
		}
		return r.print(cmd, bench.Report{Args: os.Args[1:], Runs: []bench.Figures{figures}})
	}
}

func (r *runner) prepare() (err error) {
	cfg := &r.config
	if r.day == today {
		r.day = time.Now().UTC().Format(time.DateOnly)
	}
	if cfg.Data.Day, err = time.Parse(time.DateOnly, r.day); err != nil {
		return fmt.Errorf("--day: %w", err)
	}
	return errors.Join(
		require(r.repeat > 0 && cfg.Data.Days > 0, "--repeat and --stored-days must be 1 or more"),
		require(cfg.Data.Minutes > 0 && cfg.Data.Minutes <= 1440, "--minutes must be from 1 to 1440"),
		require(cfg.Data.StoredSeries >= 0, "--stored-series must not be negative"),
		require(cfg.Data.HugeDevice >= 0 && (cfg.Data.StoredSeries == 0 || cfg.Data.HugeDevice < cfg.Data.StoredSeries/20),
			"--huge-device must leave some other device, and each has 20 series"),
		require(!cfg.Keep || cfg.Dir != "", "--keep needs --dir"),
	)
}

func require(ok bool, otherwise string) error {
	if ok {
		return nil
	}
	return errors.New(otherwise)
}
