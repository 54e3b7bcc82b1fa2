package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/logqueue"
	"kestrelgrid.example/sluice/internal/launch/logfile"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/node"
)

func newStorageCommand() *cobra.Command {
	return newNodeCommand("storage", "Run one storage node", `Runs one replica of one shard, until SIGTERM or SIGINT. Its folder must have been
formatted by "sluice init" when the cluster was made; a replaced disk may be empty.`)
}

func newQueryCommand() *cobra.Command {
	cmd := newNodeCommand("query", "Run one query server", `Runs a root, mid or leaf, until SIGTERM or SIGINT. Each of them serves exports,
takes writes, and shows the cluster's status page at /. It also runs a worker, which
lowers its own priority, and does the tasks of in-cluster exports and backups.`)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) > 0 {
			return usagef("this command runs a query server; to evaluate PromQL, use sluice eval")
		}
		return nil
	}
	return cmd
}

// newNodeCommand returns "storage" or "query", which take the same flags.
func newNodeCommand(kind, short, long string) *cobra.Command {
	var (
		cfg                    node.Config
		name, level, logFormat string
	)
	cmd := &cobra.Command{
		Use:   kind + " --topology FILE --name NAME",
		Short: short,
		Long:  long,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hangUps := make(chan os.Signal, 1)
			signal.Notify(hangUps, syscall.SIGHUP)
			cfg.Reload = hangUps
			log, err := newLogger(cmd, level, logFormat)
			if err != nil {
				return err
			}
			if cfg.Topology, err = topology.Load(cfg.TopologyFile); err != nil {
				return err
			}
			cfg.Self = cfg.Topology.Node(name)
			if cfg.Self == nil {
				return fmt.Errorf("%s names no node %q", cfg.TopologyFile, name)
			}
			if (cfg.Self.Role == topology.Storage) != (kind == "storage") {
				return usagef("%s is a %s node, which `sluice %s` does not run", name, cfg.Self.Role, kind)
			}
			cfg.Log, cfg.Version = log.With("node", name), moduleVersion()
			warnOfSharedRack(cfg)
			return node.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.TopologyFile, "topology", "", "the cluster's topology `file`")
	flags.StringVar(&name, "name", "", "this node's name in the topology")
	flags.StringVar(&cfg.Listen, "listen", "", "listen on this `host:port` instead of the topology's address")
	flags.StringVar(&cfg.Credentials, "credentials", "",
		"`folder` from \"sluice certs\"; turns on TLS, mutual TLS and tokens")
	flags.BoolVar(&cfg.TrustedNetwork, "trusted-network", false,
		"listen beyond loopback without credentials: all who reach the port may read and write")
	flags.DurationVar(&cfg.DrainTimeout, "drain-timeout", node.DefaultDrainTimeout,
		"how long running exports get to finish after SIGTERM")
	if kind == "query" {
		flags.StringVar(&cfg.StateDir, "state-dir", "", "the `folder` in which the server records the writes that it has confirmed\n"+
			"(default: that of the topology, or if that is read-only, $STATE_DIRECTORY or ~/.local/state/sluice)")
	}
	flags.StringVar(&level, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	_ = cmd.MarkFlagRequired("topology")
	_ = cmd.MarkFlagRequired("name")
	return cmd
}

func warnOfSharedRack(cfg node.Config) {
	if better := cfg.Topology.MoveOf(cfg.Self); len(better) > 0 {
		cfg.Log.Warn("this replica shares its rack with a peer; move it to a machine of a rack that its shard lacks", "machines", better)
	}
}

func newLogger(cmd *cobra.Command, level, format string) (*slog.Logger, error) {
	var least slog.Level
	if err := least.UnmarshalText([]byte(level)); err != nil {
		return nil, usagef("--log-level is debug, info, warn or error, not %q", level)
	}
	options := &slog.HandlerOptions{Level: least}
	out := cmd.ErrOrStderr()
	if path := os.Getenv(logfile.Variable); path != "" {
		out = logfile.New(path, os.Stderr, os.Stdout)
	}
	var log *slog.Logger
	out = logqueue.New(out, func(lines int) { log.Warn("the log was held up, and has lost lines", "lines", lines) })
	switch format {
	case "text":
		log = slog.New(slog.NewTextHandler(out, options))
	case "json":
		log = slog.New(slog.NewJSONHandler(out, options))
	default:
		return nil, usagef("--log-format is text or json, not %q", format)
	}
	return log, nil
}
