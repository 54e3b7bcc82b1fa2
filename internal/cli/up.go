package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newUpCommand() *cobra.Command {
	var (
		opts      = cluster.Options{Spec: cluster.DefaultSpec()}
		specFlags = opts.Spec.Flags()
		wait      time.Duration
		more      topology.Counts
	)
	cmd := &cobra.Command{
		Use:   "up --dir DIR [flags] [-- NODE FLAGS]",
		Short: "Start a cluster on this machine",
		Long: `Start a cluster on loopback, a process for each node, each under a memory cap where
the OS gives one. It returns when all nodes are ready, and DIR/cluster.json lists them.
If DIR has a cluster already, that one starts again with its data.

With --topology and --host, it starts this machine's share of a larger cluster instead,
and returns when those nodes listen. Their disks come from "sluice init".`,
		Example: `  sluice up --dir /tmp/sluice --synthetic-series 1000000
  sluice up --dir /var/lib/sluice/run --topology fleet.json --host db7 --credentials /etc/sluice/credentials`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for the nodes go after --", args[0])
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			opts.NodeFlags, opts.Warn = args, warner(cmd)
			opts.Spec.FitDefaultsToSites(specFlags)
			opts.Spec.FitWorkersToOneMachine(specFlags)
			opts.Accept = cluster.Agreeing(specFlags)
			if opts.Program, err = os.Executable(); err != nil {
				return err
			}
			if slices.ContainsFunc(addFlags, cmd.Flags().Changed) {
				return addNodes(cmd, opts, more, wait)
			}
			if opts.TopologyFile != "" {
				t, err := topology.Load(opts.TopologyFile)
				if err != nil {
					return err
				}
				if err := opts.Accept(cluster.SpecOf(t)); err != nil {
					return usageError{err}
				}
			}
			state, err := cluster.Up(cmd.Context(), opts)
			if errors.As(err, new(cluster.SpecError)) {
				return usageError{err}
			} else if err != nil {
				return err
			}
			// One machine's nodes cannot be ready before their peers on the others have started.
			if wait == 0 || state.Host != "" && !cmd.Flags().Changed("wait") {
				fmt.Fprintf(cmd.OutOrStdout(), "%d nodes are listening. The root is %s\n", len(state.Nodes), state.OwnRoot())
				return nil
			}
			if err := awaitReady(cmd.Context(), state, opts.Dir, wait); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d nodes are ready. The root is %s\n", len(state.Nodes), state.OwnRoot())
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	addDirFlag(cmd, &opts.Dir)
	flags.AddFlagSet(specFlags)
	flags.DurationVar(&wait, "wait", 5*time.Minute,
		"how long to wait for the nodes to be ready; with --host, only if given")
	registerAddFlags(flags, &more)
	flags.BoolVar(&opts.Secure, "secure", false, "turn on TLS and tokens, with new credentials in DIR/credentials")
	flags.StringVar(&opts.Credentials, "credentials", "",
		"turn on TLS and tokens, with this `folder` from \"sluice certs\"")
	flags.StringVar(&opts.TopologyFile, "topology", "", "topology `file` of a cluster on several machines")
	flags.StringVar(&opts.Host, "host", "", "this machine's `name` in the topology's addresses")
	cmd.MarkFlagsRequiredTogether("topology", "host")
	cmd.MarkFlagsMutuallyExclusive("secure", "credentials")
	cmd.MarkFlagsMutuallyExclusive("secure", "topology")
	return cmd
}

// awaitReady stops the cluster if a node exits. One that is only slow keeps running,
// since it may be catching up, or waiting for the operator.
func awaitReady(ctx context.Context, state *cluster.State, dir string, wait time.Duration) error {
	waitCtx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := state.AwaitReady(waitCtx, dir)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, cluster.ErrNotReady):
		return fmt.Errorf("after %v, %w\nThe nodes keep running; see `sluice status --server %s`", wait, err, state.URL)
	default:
		return errors.Join(err, state.Down(context.WithoutCancel(ctx), dir))
	}
}

func addDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "", "the cluster's `folder` (required)")
	cobra.CheckErr(cmd.MarkFlagDirname("dir"))
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *dir == "" {
			return errors.New("--dir is required")
		}
		return nil
	}
}

func warner(cmd *cobra.Command) func(error) {
	return func(err error) { cmd.PrintErrf("%s: %v\n", cmd.CommandPath(), err) }
}
