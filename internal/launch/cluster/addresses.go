package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// otherStartPatience limits the wait for another start in the same block of ports, whose mark may be a stranger's socket.
const otherStartPatience = time.Minute

// assignAddresses gives each node a free address on loopback.
func assignAddresses(nodes []*topology.Node, guard *ports.Guard) error {
	addresses, err := guard.Claim(len(nodes))
	for err == nil && !guard.Start(addresses) { // a stopped cluster is coming back to that block
		addresses, err = guard.Claim(len(nodes))
	}
	for i, address := range addresses {
		nodes[i].Address = address
	}
	return err
}

// reclaimAddresses guards a stopped cluster's addresses, or moves it to others if any was taken meanwhile.
//
// Roots stay where they can, since clients know them. All other nodes move together: what has taken
// the port may be a copy of this cluster, whose nodes would take these for their peers.
func (f *folder) reclaimAddresses(ctx context.Context, t *topology.Topology, guard *ports.Guard, warn func(error)) error {
	addresses := slices.Collect(maps.Values(addressesOf(t)))
	// The ports of another start look free until its nodes listen.
	patient, cancel := context.WithTimeout(ctx, otherStartPatience)
	defer cancel()
	poll(patient, func() bool { return guard.Start(addresses) })

	// Whoever else has the guard may be about to leave the block.
	patient, cancel = context.WithTimeout(ctx, exitGrace)
	defer cancel()
	poll(patient, func() bool { return guard.Keep(addresses) })

	patient, cancel = context.WithTimeout(ctx, exitGrace)
	defer cancel()
	taken := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool {
		return !errors.Is(awaitFree(patient, n.Address), syscall.EADDRINUSE)
	})
	if len(taken) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	warn(fmt.Errorf("the address of %s, %s, is in use by another program, so the nodes move to other ports",
		taken[0].Name, taken[0].Address))
	moving := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool {
		return n.Role == topology.Root && !slices.ContainsFunc(taken, n.Is)
	})
	if err := assignAddresses(moving, guard); err != nil {
		return err
	}
	for _, n := range moving {
		if n.Role == topology.Root {
			warn(fmt.Errorf("%s has moved to %s; point its clients there", n.Name, n.Address))
		}
	}
	return t.Save(f.file(TopologyFile))
}

// moveBack is for a start that has failed on the new addresses too. What holds
// the earlier ones may be this cluster's own nodes, which somebody has run by hand.
func (f *folder) moveBack(addresses map[string]string, warn func(error)) error {
	t, err := topology.Load(f.file(TopologyFile))
	if err != nil {
		return err
	}
	for _, n := range t.Nodes {
		n.Address = addresses[n.Name]
	}
	if err := t.Save(f.file(TopologyFile)); err != nil {
		return err
	}
	warn(errors.New("the start has failed, so the nodes keep their earlier ports"))
	state, err := ReadState(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	state.URL = state.urlOf(t.Tier(t.Height())[0])
	for _, n := range t.Nodes {
		if node := state.Node(n.Name); node != nil {
			node.URL = state.urlOf(n)
		}
	}
	return state.save(f.path)
}

// addressesOf returns each node's, by its name.
func addressesOf(t *topology.Topology) map[string]string {
	addresses := make(map[string]string)
	for _, n := range t.Nodes {
		addresses[n.Name] = n.Address
	}
	return addresses
}

// awaitFree returns the error from listening on address. While that is in use, it waits until
// ctx ends: a process that was just killed may close its socket after its pid file.
func awaitFree(ctx context.Context, address string) (err error) {
	poll(ctx, func() bool {
		err = ports.Probe(address)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	return err
}
