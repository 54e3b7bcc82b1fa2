package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newGrowCommand() *cobra.Command {
	var (
		servers serverFlags
		growth  admin.Growth
		dryRun  bool
	)
	cmd := &cobra.Command{
		Use:   "grow --shards N",
		Short: "Split the shards of a running cluster until there are N",
		Long: `Gives half of a shard's series to three spares, for one shard after another, and returns when
all are ready and rid of the other half. Reads and writes go on meanwhile. It refuses without
three spares for each new shard. Shards are never joined again.
The cluster goes on with the work if you interrupt the command.`,
		Example: "  sluice up --dir grid --add-spares 12\n  sluice grow --shards 8 --server http://127.0.0.1:40100",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !dryRun {
				return await(cmd, &servers, admin.GrowPath, growth, "The cluster has "+english.Plural(growth.Shards, "shard", "")+".")
			}
			plan, err := postAdmin[admin.GrowthPlan](cmd, &servers, admin.GrowPlanPath, growth)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), describeGrowth(plan, growth.Shards))
			}
			return err
		},
	}
	servers.register(cmd)
	cmd.Flags().IntVar(&growth.Shards, "shards", 0, "how many shards there are to be")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say how many bytes would be copied, and whether the shards would differ in size")
	cobra.CheckErr(cmd.MarkFlagRequired("shards"))
	return cmd
}

func describeGrowth(plan admin.GrowthPlan, shards int) string {
	text := fmt.Sprintf("Growing from %d to %d shards would copy %s (%d bytes) to %d spares. Each needs room for %s.\n",
		plan.From, shards, humanize.IBytes(uint64(plan.CopyBytes)), plan.CopyBytes, (shards-plan.From)*topology.Replicas,
		humanize.IBytes(uint64(plan.SpareBytes)))
	if plan.LargerShards == 0 {
		return text + "All shards would have equal shares of the series."
	}
	return text + fmt.Sprintf("The shards would differ in size: %d would have twice the series of each of the other %d. With %d they are equal.",
		plan.LargerShards, shards-plan.LargerShards, shards+plan.LargerShards)
}
