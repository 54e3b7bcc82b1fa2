// Command sluice-check holds a cluster to the manual's promises, under load and faults. See docs/checks.md.
// It exits with 1 if a promise was broken, or if too little worked to tell.
//
//	sluice-check --sluice bin/sluice --dir /tmp/check --duration 10m --seed 1
package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/check"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	cfg := check.Config{Token: os.Getenv("SLUICE_TOKEN"), Log: slog.Default()}
	cmd := &cobra.Command{
		Use:          "sluice-check --dir DIR",
		Short:        "Check every promise from outside, under load and faults",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg.Memory, cfg.StorageMemory = cfg.Memory<<20, cfg.StorageMemory<<20
			report, err := check.Run(cmd.Context(), cfg)
			if report.Tally == nil {
				return err
			}
			return errors.Join(err, report.Print(cmd.OutOrStdout()), report.Err())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "a new `folder` for the history and the cluster")
	flags.StringVar(&cfg.Program, "sluice", "sluice", "the `binary` to check")
	flags.Uint64Var(&cfg.Seed, "seed", 1, "seed of the data, the load and the faults")
	flags.DurationVar(&cfg.Duration, "duration", 5*time.Minute, "begin no round after this time")
	flags.DurationVar(&cfg.Round, "round", 30*time.Second, "load and faults between two readings of everything")
	flags.DurationVar(&cfg.Patience, "patience", 2*time.Minute, "how long recovery may take")
	flags.DurationVar(&cfg.FreeWithin, "free-within", time.Second, "how long freeing may take after a cancellation")
	flags.IntVar(&cfg.Samples, "samples", 3_000_000, "about how many samples the run may write")
	flags.IntVar(&cfg.Shards, "shards", 3, "the shards with which the cluster begins")
	flags.IntVar(&cfg.Splits, "splits", 2, "split a shard in each of the first so many rounds, unless --server is given")
	flags.Int64Var(&cfg.Synthetic.Series, "synthetic-series", 100_000, "the cluster's generated series")
	flags.Uint64Var(&cfg.Synthetic.Seed, "synthetic-seed", 1, "their seed")
	flags.BoolVar(&cfg.Synthetic.Noise, "synthetic-noise", false, "their values are noise")
	flags.StringVar(&cfg.ShardBy, "shard-by", "", "the cluster's `label` for placing series, such as group, id or twin; it then has no generated series")
	flags.StringVar(&cfg.Bucket, "bucket", "", "`URL` of a bucket to export to, such as http://127.0.0.1:8333/lake/ (the keys are read from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
	flags.Int64Var(&cfg.Memory, "memory-mib", 128, "each query server's budget and cap")
	flags.Int64Var(&cfg.StorageMemory, "storage-memory-mib", 128, "each storage node's budget and cap")
	flags.BoolVar(&cfg.WrongClocks, "wrong-clocks", false,
		"give nodes wrong clocks, with a binary that is built from the source in the working folder")
	flags.StringArrayVar(&cfg.Servers, "server", nil, "`URL` of a query server of a running cluster, to load it without causing faults; may repeat (the token is read from $SLUICE_TOKEN)")
	flags.StringVar(&cfg.CAFile, "ca-file", os.Getenv("SLUICE_CA_FILE"), "PEM `file` of the authority to trust for https")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
