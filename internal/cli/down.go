package cli

import (
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func newDownCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop a cluster, and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return cluster.Down(cmd.Context(), dir)
		},
	}
	addDirFlag(cmd, &dir)
	return cmd
}
