package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

func newOverrideCommand() *cobra.Command {
	var (
		servers             serverFlags
		request             admin.OverrideRequest
		accept, acknowledge bool
	)
	cmd := &cobra.Command{
		Use:   "override --server URL (--shards LIST | --all) (--accept-data-loss | --acknowledge)",
		Short: "Let waiting replicas recover without the peers or disks that are gone",
		Long: `A replica that cannot prove that it has every saved write waits, and "sluice status"
says for what. This tells such replicas to recover from the peers that answer.
Writes that were saved only on the missing disks are lost, and exports can only
warn of that. Make sure first that the missing nodes are stopped, not merely cut
off. Afterwards, restore or empty no other disk until the replicas that took part
are ready, and the missing nodes are ready again or off for good. A node that
answers the server or a peer is never given up.

If all three replicas have lost the same samples to damage, it makes them drop
those samples, and log each range. Other replicas that are not waiting are left
alone.

Afterwards, whatever reads earlier times of those shards warns of the loss. Once
it is restored or accepted, --acknowledge ends that. Nights and backups from
before the loss stay protected.`,
		Example: "  sluice override --server http://127.0.0.1:40100 --shards 7,12 --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if request.All == (len(request.Shards) > 0) {
				return usagef("give either --shards or --all")
			}
			switch {
			case accept && acknowledge:
				return usagef("give either --accept-data-loss or --acknowledge; check what was lost in between")
			case acknowledge:
				return acknowledgeLosses(cmd, &servers, request)
			case !accept:
				return usagef("an override may lose saved writes; add --accept-data-loss to go ahead")
			}
			if len(servers.settings(cmd).Servers) > 1 {
				_, _ = clusterStatus(cmd, &servers, false) // only to find the server that reaches most
			}
			replicas, err := postAdmin[[]admin.Overridden](cmd, &servers, admin.OverridePath, request)
			if err != nil {
				return err
			}
			return reportOverride(cmd.OutOrStdout(), replicas)
		},
	}
	servers.register(cmd)
	cmd.Flags().IntSliceVar(&request.Shards, "shards", nil, "the shards to override, as a `list` such as 7,12")
	cmd.Flags().BoolVar(&request.All, "all", false, "override every shard that waits")
	cmd.Flags().BoolVar(&accept, "accept-data-loss", false,
		"confirm that writes held only by the missing replicas may be lost")
	cmd.Flags().StringVar((*string)(&request.KeepFounding), "keep-founding", "",
		"if \"sluice init\" was run more than once for a shard, `which` run's data to keep: first or last")
	cmd.Flags().StringVar(&request.KeepMap, "keep-map", "", "if \"sluice status\" says that the map has forked, the `node` whose line to keep")
	cmd.Flags().BoolVar(&request.KeepSplit, "keep-split", false,
		"if a shard is from before a split and the new shard has lost its disks, give up the new shard's samples that the old one holds")
	cmd.Flags().BoolVar(&acknowledge, "acknowledge", false, "override nothing, and end the warnings of these shards' earlier losses")
	return cmd
}

// reportOverride prints the verdicts. A rebuilt map, or another shard's reseed, does not make up for one that has
// failed or was refused.
func reportOverride(out io.Writer, replicas []admin.Overridden) error {
	taken, failed := false, false
	for _, r := range replicas {
		verb := "left alone"
		if r.Taken {
			verb, taken = "overridden", true
		}
		failed = failed || r.Failed
		fmt.Fprintf(out, "%s: %s: %s\n", r.Node, verb, r.Waiting)
	}
	switch {
	case !taken && failed:
		return errors.New("nothing was overridden, for the reasons above")
	case !taken:
		return errors.New("nothing was overridden: " +
			"no replica of these shards is blocked, has a peer that answers, and waits only for what is gone")
	case failed:
		return errors.New("the override is incomplete; see why some were left alone, and run it again")
	default:
		return nil
	}
}

func acknowledgeLosses(cmd *cobra.Command, servers *serverFlags, request admin.OverrideRequest) error {
	losses, err := postAdmin[[]status.Loss](cmd, servers, admin.AcknowledgePath, request)
	if err != nil {
		return err
	}
	for _, loss := range losses {
		fmt.Fprintf(cmd.OutOrStdout(), "shard %d: acknowledged the loss at %s\n", loss.Shard, loss.When())
	}
	if len(losses) == 0 {
		fmt.Fprintln(cmd.OutOrStdout(), "these shards have no loss to acknowledge")
	}
	return nil
}
