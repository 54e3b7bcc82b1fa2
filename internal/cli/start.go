package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func newStartCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "start --dir DIR NAME",
		Short: "Start one stopped node of a cluster again",
		Long: `Start one stopped node of the cluster in DIR, as the topology describes it now, and update
DIR/cluster.json. It returns when the node listens. A storage node then catches up
from its peers before it is ready, whether its data is current, old or gone.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			node, err := cluster.Start(cmd.Context(), dir, program, args[0], warner(cmd))
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is listening at %s, with pid %d\n", node.Name, node.URL, node.PID)
			return nil
		},
	}
	addDirFlag(cmd, &dir)
	return cmd
}
