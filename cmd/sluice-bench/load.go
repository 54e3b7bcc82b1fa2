package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func addFillFlags(flags *pflag.FlagSet, f *bench.Fill) {
	flags.Int64Var(&f.Until, "until", bench.NightMinute, "the `minute` of --day at which the data ends; from 1438, live writes soon cross midnight")
	flags.Int64Var(&f.OtherMinutes, "other-minutes", 1440, "`minutes` of each day for the 98% that the night does not export")
}

func checkFill(f bench.Fill) error {
	return require(min(f.Until, f.OtherMinutes) >= 1 && max(f.Until, f.OtherMinutes) <= 1440,
		"--until and --other-minutes must be from 1 to 1440")
}

// defaultToToday is for commands that load a day. A store makes an earlier day one segment, within minutes.
func (r *runner) defaultToToday(cmd *cobra.Command, _ []string) {
	if !cmd.Flags().Changed("day") {
		r.day = today
	}
}

func (r *runner) load() *cobra.Command {
	var (
		s          bench.Remote
		fill       bench.Fill
		file, host string
	)
	cmd := r.remoteCommand("load", "Format this machine's replicas, and fill them with two days of what `send` writes", &s,
		func(cmd *cobra.Command) error {
			err := errors.Join(checkFill(fill), require((file == "") != (r.config.Dir == ""), "give either --dir, or --topology and --host"))
			if err != nil {
				return err
			}
			t, nodes, err := r.formatDisks(cmd.Context(), file, host)
			if err != nil {
				return err
			}
			log := logTo(cmd)
			log.Info(fmt.Sprintf("writes can go on with `send --series %d --churn %g --seed %d --day %s --from %d --to MINUTE`",
				s.Series, s.Churn, s.Generator.Seed, s.Data.Day.Format(time.DateOnly), fill.Until))
			return r.printRun(cmd)(fill.Run(cmd.Context(), s, t, nodes, log))
		})
	cmd.PreRun = r.defaultToToday
	addFillFlags(cmd.Flags(), &fill)
	cmd.Flags().StringVar(&file, "topology", "", "the topology `file` of a cluster on several machines (default: a new cluster in --dir)")
	cmd.Flags().StringVar(&host, "host", "", "this machine's `name` in it")
	cmd.MarkFlagsRequiredTogether("topology", "host")
	return cmd
}

// formatDisks formats a host's disks or, without a topology file, makes a cluster in --dir.
func (r *runner) formatDisks(ctx context.Context, file, host string) (*topology.Topology, []*topology.Node, error) {
	if file == "" {
		t, err := cluster.Create(ctx, r.config.Dir, r.config.Spec)
		if err != nil {
			return nil, nil, err
		}
		return t, t.Nodes, nil
	}
	t, err := topology.Load(file)
	if err != nil {
		return nil, nil, err
	}
	nodes := t.StorageOn(host)
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("%s has no storage node on %s", file, host)
	}
	return t, nodes, cluster.FormatDisks(ctx, t, nodes)
}
