package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func newInitCommand() *cobra.Command {
	var file, name, host string
	cmd := &cobra.Command{
		Use:   "init --topology FILE (--name NAME | --host HOST)",
		Short: "Format the disks of a new cluster",
		Long: `Format the disk of one storage node, or of all those on one machine, for a new cluster.

Run it once, before the cluster's first start. If you forgot, stop the storage nodes and
run it then. A formatted disk claims that it has lost nothing, so init refuses if a running
peer has data. Start the node of a replaced disk on an empty folder, and it refills.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			var nodes []*topology.Node
			if host != "" {
				if nodes, err = cluster.NodesOn(t, host); err != nil {
					return usageError{err}
				}
				nodes = slices.DeleteFunc(nodes, func(n *topology.Node) bool { return n.Role != topology.Storage })
			} else if n := t.Node(name); n != nil && n.Role == topology.Storage {
				nodes = append(nodes, n)
			} else {
				return usagef("%s has no storage node named %q", file, name)
			}
			if err := cluster.RequireNewShards(cmd.Context(), t, nodes); err != nil {
				return err
			}
			if err := cluster.FormatDisks(cmd.Context(), t, nodes); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Disks formatted: %d\n", len(nodes))
			return nil
		},
	}
	cmd.Flags().StringVar(&file, "topology", "", "the cluster's topology `file`")
	cmd.Flags().StringVar(&name, "name", "", "format this storage `node`'s disk")
	cmd.Flags().StringVar(&host, "host", "", "format the disks of all storage nodes on this `machine`")
	cobra.CheckErr(cmd.MarkFlagRequired("topology"))
	cmd.MarkFlagsOneRequired("name", "host")
	cmd.MarkFlagsMutuallyExclusive("name", "host")
	return cmd
}
