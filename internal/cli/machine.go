package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

func newMachineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "machine", Short: "Add, list, hold and remove the machines of a running cluster"}
	cmd.AddCommand(newMachineAddCommand(), newMachineListCommand(), newMachineHoldCommand(), newMachineRemoveCommand())
	return cmd
}

func newMachineAddCommand() *cobra.Command {
	var (
		servers          serverFlags
		machine          heal.Machine
		out, credentials string
	)
	cmd := &cobra.Command{
		Use:   "add HOST --rack RACK --nodes N",
		Short: "Add a machine's spares, query servers and workers",
		Long: `Adds nodes on a machine to the map, and writes a folder with all that the machine needs.
No other node restarts. Run again, it adds only what the machine still lacks.
Its query servers get queries once they have started.`,
		Example: "  sluice machine add db7 --rack 1 --nodes 4 --server https://db1:9400 --credentials credentials",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			machine.Host = args[0]
			if machine.Leaves+machine.Mids+machine.Roots+machine.Workers > 0 && !cmd.Flags().Changed("nodes") {
				machine.Storage = 0
			}
			if !cmd.Flags().Changed("workers") && machine.Storage+machine.Leaves+machine.Mids > 0 {
				machine.Workers = cluster.DefaultWorkers
			}
			if credentials == "" && servers.isSecure(cmd) {
				return usagef("the new nodes need certificates; give the folder that `sluice certs` made as --credentials")
			}
			added, err := postAdmin[admin.Added](cmd, &servers, admin.AddMachinePath, machine)
			if err != nil {
				return err
			}
			t, err := topology.Parse(added.Topology)
			if err != nil {
				return err
			}
			return equip(cmd, t, machine.Host, cmp.Or(out, machine.Host), credentials)
		},
	}
	servers.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&machine.Rack, "rack", "", "the machine's `rack` or site, as the topology names them")
	flags.IntVar(&machine.Storage, "nodes", 1, "how many storage nodes it runs in all; beside query servers, only if given")
	flags.IntVar(&machine.Leaves, "leaves", 0, "how many leaves it runs")
	flags.IntVar(&machine.Mids, "mids", 0, "how many mids it runs")
	flags.IntVar(&machine.Roots, "roots", 0, "how many roots it runs")
	flags.IntVar(&machine.Workers, "workers", 0, "how many workers it runs (default: 2, but none beside roots alone)")
	flags.StringVar(&out, "out", "", "the `folder` to write for it (default: the host's name)")
	flags.StringVar(&credentials, "credentials", "", "the `folder` that \"sluice certs\" made, if the cluster has TLS")
	flags.IntVar(&machine.BasePort, "base-port", 0, "its first `port` (default: the cluster's lowest)")
	flags.StringVar(&machine.DataDir, "data-dir", "", "the `folder` that holds its nodes' data (default: as on the first machine)")
	flags.Var(cluster.SizeFlag(&machine.Memory), "storage-memory", "each node's budget (default: as on the first machine)")
	return cmd
}

// equip writes the folder for a new machine, and says how to start it.
func equip(cmd *cobra.Command, t *topology.Topology, host, out, credentials string) error {
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	if err := t.Save(filepath.Join(out, cluster.TopologyFile)); err != nil {
		return err
	}
	nodes, security := t.NodesOn(host), "-- --trusted-network"
	if credentials != "" {
		if err := auth.Hand(credentials, filepath.Join(out, "credentials"), t, nodes); err != nil {
			return err
		}
		security = "--credentials credentials"
	}
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s has %s. If some of them run already, stop those first, on one machine at a time.\n"+
		"Copy %s there, and run in it:\n  sluice up --dir run --topology %s --host %[1]s %[5]s\n",
		host, strings.Join(names, ", "), out, cluster.TopologyFile, security)
	return err
}

func newMachineListCommand() *cobra.Command {
	var servers serverFlags
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the machines that run storage nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := clusterStatus(cmd, &servers, false)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "HOST\tRACK\tREPLICAS\tLEARNERS\tSPARES\tSTATE")
			for _, m := range c.Machines {
				fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\n", m.Host, cmp.Or(m.Rack, "-"), m.Replicas, m.Learners, m.Spares, m.State)
			}
			return table.Flush()
		},
	}
	servers.register(cmd)
	return cmd
}

func newMachineHoldCommand() *cobra.Command {
	var (
		servers serverFlags
		period  model.Duration
	)
	cmd := &cobra.Command{
		Use:     "hold HOST... --for DURATION",
		Short:   "Keep machines from being replaced during maintenance",
		Long:    "The machines' replicas are not replaced for so long, however long they are away. --for 0 ends a hold.",
		Example: "  sluice machine hold db4 db5 --for 4h --server http://127.0.0.1:40100",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			_, err := postAdmin[struct{}](cmd, &servers, admin.HoldPath, admin.Hold{Hosts: hosts, ForMS: time.Duration(period).Milliseconds()})
			switch {
			case err != nil:
			case period == 0:
				fmt.Fprintln(cmd.OutOrStdout(), "No longer held")
			default:
				fmt.Fprintf(cmd.OutOrStdout(), "Held until %s\n", time.Now().Add(time.Duration(period)).UTC().Format(time.RFC3339))
			}
			return err
		},
	}
	servers.register(cmd)
	cmd.Flags().Var(&period, "for", "how long, such as 4h")
	cobra.CheckErr(cmd.MarkFlagRequired("for"))
	return cmd
}

func newMachineRemoveCommand() *cobra.Command {
	var servers serverFlags
	cmd := &cobra.Command{
		Use:   "remove HOST",
		Short: "Take a machine's nodes out of the cluster",
		Long: `Forgets a machine's storage nodes and workers, and the query servers that were added on it.
It refuses while it holds a replica: see "sluice drain".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return await(cmd, &servers, admin.RemoveMachinePath, admin.Removal{Host: args[0]}, args[0]+" is removed.")
		},
	}
	servers.register(cmd)
	return cmd
}
