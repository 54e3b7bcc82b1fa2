package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func newTopologyCommand() *cobra.Command {
	var (
		spec  = cluster.DefaultSpec()
		fleet cluster.Fleet
		out   string
	)
	cmd := &cobra.Command{
		Use:   "topology [flags] HOST...",
		Short: "Write the topology of a new cluster on a list of machines",
		Long: `Write the topology of a new cluster on three or more machines. List the machines by
turns from three racks or zones: each shard gets one replica in each of them. The file
records them as each node's "rack": 1, 2 or 3.

With --sites A,B,C the racks are data centres of those names: the first machine is in A,
the second in B, the third in C, the fourth in A again. (Sites named 1, 2 and 3 keep their
usual machines, in whichever order they are given.) Each site gets a root, and keeps one
replica of every shard through all healing, drains and growth.`,
		Example: `  sluice topology --shards 12 --leaves 6 --mids 2 --out fleet.json db1 db2 db3 db4 db5 db6
  sluice topology --sites north,south,west --out fleet.json n1 s1 w1 n2 s2 w2 n3 s3 w3`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, hosts []string) error {
			spec.FitDefaultsToSites(cmd.Flags())
			if fleet.Hosts = hosts; !cmd.Flags().Changed("spares") {
				spec.Spares = fleet.DefaultSpares(spec)
			}
			t, err := fleet.Plan(spec)
			if err != nil {
				return usageError{err}
			}
			warnOfFleet(fleet, len(spec.Sites) > 0, warner(cmd))
			if out != "" {
				if _, err := os.Lstat(out); err == nil {
					return errors.New(out + " exists, and a running cluster's disks would not accept a new topology; " +
						"remove it first if you mean to replace it")
				}
				return t.Save(out)
			}
			text, err := t.Format()
			if err == nil {
				_, err = cmd.OutOrStdout().Write(text)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&out, "out", "", "write to this `file`, instead of standard output")
	flags.StringSliceVar(&fleet.RootHosts, "root-hosts", nil,
		"further `machines`, which run the roots and nothing else")
	flags.BoolVar(&fleet.NoRacks, "no-racks", false,
		"the machines share no racks or zones, so spread the replicas evenly over all")
	flags.IntVar(&fleet.BasePort, "base-port", 9400, "first `port` on each machine")
	flags.StringVar(&fleet.DataDir, "data-dir", "/var/lib/sluice",
		"`folder` that holds the storage nodes' data on each machine")
	flags.AddFlagSet(spec.Flags())
	flags.Lookup("spares").Usage += " (default: 2%, and enough for any one machine)"
	return cmd
}

func warnOfFleet(fleet cluster.Fleet, hasSites bool, warn func(error)) {
	switch {
	case hasSites && fleet.HasLoneMachine():
		warn(errors.New("a site has only one machine: no spare can replace that, and the loss of two sites in turn " +
			"may need an operator; give each site three machines"))
	case hasSites && fleet.HasUnequalRacks():
		warn(fmt.Errorf("%d machines make three sites of unequal size, and each site holds a replica of "+
			"every shard, so the machines of a smaller site hold more", len(fleet.Hosts)))
	case fleet.HasUnequalRacks():
		warn(fmt.Errorf("%d machines make three racks of unequal size, and each rack holds a replica of "+
			"every shard, so the machines of a smaller rack hold more; if there are no racks, add --no-racks", len(fleet.Hosts)))
	}
}
