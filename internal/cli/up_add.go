package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// addFlags are those with which `up` adds nodes to a running cluster.
var addFlags = []string{"add-spares", "add-leaves", "add-mids", "add-roots", "add-workers"}

func registerAddFlags(flags *pflag.FlagSet, more *topology.Counts) {
	for i, count := range []*int{&more.Storage, &more.Leaves, &more.Mids, &more.Roots, &more.Workers} {
		flags.IntVar(count, addFlags[i], 0, "start this many more "+strings.TrimPrefix(addFlags[i], "add-")+" in the cluster that is running in DIR")
	}
}

func addNodes(cmd *cobra.Command, opts cluster.Options, more topology.Counts, wait time.Duration) error {
	var given, other string
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if slices.Contains(addFlags, f.Name) {
			given = f.Name
		} else if f.Name != "dir" && f.Name != "wait" {
			other = f.Name
		}
	})
	switch {
	case !more.AreUpTo(topology.MaxShards):
		return usagef("--%s must be from 1 to %d", given, topology.MaxShards)
	case other != "":
		return usagef("--%s changes nothing else, so it takes no --%s", given, other)
	}
	added, err := cluster.AddNodes(cmd.Context(), opts, more)
	if err == nil && len(added.Nodes) > more.Storage {
		err = joinServers(cmd, opts.Dir, added)
	}
	if err == nil && wait > 0 {
		ctx, cancel := context.WithTimeout(cmd.Context(), wait)
		defer cancel()
		err = added.AwaitReady(ctx, opts.Dir)
	}
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Nodes added: %d\n", len(added.Nodes))
	}
	return err
}

// joinServers tells the map of all query servers in the folder's topology, so also of those that an interrupted `up` has started.
func joinServers(cmd *cobra.Command, dir string, state *cluster.State) error {
	t, err := topology.Load(filepath.Join(dir, cluster.TopologyFile))
	if err != nil {
		return err
	}
	var root serverFlags
	if root.config.Servers = []string{state.URL}; state.Credentials != "" {
		token, _ := os.ReadFile(filepath.Join(state.Credentials, auth.TokenFile(auth.Admin))) // without it, $SLUICE_TOKEN counts
		root.config.CAFile, root.config.Token = filepath.Join(state.Credentials, auth.CAFile), strings.TrimSpace(string(token))
	}
	servers := slices.DeleteFunc(t.Nodes, func(n *topology.Node) bool { return n.Role == topology.Storage })
	_, err = postAdmin[struct{}](cmd, &root, admin.JoinPath, servers)
	return err
}
