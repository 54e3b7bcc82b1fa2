package topology

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
)

func rackOfMachine(host string) string {
	machine, _ := strconv.Atoi(host)
	return strconv.Itoa(machine % 3)
}

// dealt returns a fleet whose nodes went to the machines in turn, without regard to their racks.
func dealt(machines int) *Topology {
	fleet := New(Shape{Shards: 30, Tiers: []int{4, 2, 1}})
	for i, n := range fleet.Nodes {
		n.Address = fmt.Sprintf("%d:%d", i%machines, 9400+i)
		n.Rack = rackOfMachine(n.Host())
	}
	return fleet
}

func TestFollowingTheAdviceLeavesAReplicaInEachRack(t *testing.T) {
	for machines := 3; machines <= 11; machines++ {
		fleet := dealt(machines)
		moves := fleet.Moves()
		for i, move := range moves {
			n, host := fleet.Node(move.Node), move.To[i%len(move.To)]
			n.Address, n.Rack = net.JoinHostPort(host, "9000"), rackOfMachine(host)
		}
		for shard := range fleet.Shards {
			racks := map[string]bool{}
			for _, n := range fleet.Replicas(shard) {
				racks[rackOfMachine(n.Host())] = true
			}
			if len(racks) != Replicas {
				t.Errorf("of %d machines, shard %d is left in %d racks", machines, shard, len(racks))
			}
		}
		if left := fleet.Moves(); (len(moves) == 0) != (machines%3 == 0) || len(left) > 0 {
			t.Errorf("%d machines get %d moves, and then %v", machines, len(moves), left)
		}
	}
}

func TestRacksThatAreNotStatedAreUnknown(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*Topology, *Node)
		unknown  []string
		hasMoves bool
	}{
		"all are stated": {func(*Topology, *Node) {}, nil, true},
		"none is":        {func(_ *Topology, n *Node) { n.Rack = "" }, []string{"0", "1", "2", "3"}, false},
		"there are none": {func(t *Topology, n *Node) { t.NoRacks, n.Rack = true, "" }, nil, false},
		"on one machine": {func(_ *Topology, n *Node) { n.Address, n.Rack = "here:1", "" }, nil, false},
		"by the query servers alone": {func(_ *Topology, n *Node) {
			if n.Role == Storage {
				n.Rack = ""
			}
		}, nil, true},
		"a node has moved with its old rack": {func(_ *Topology, n *Node) {
			if n.Name == "storage-0-a" {
				n.Address = "1:9000"
			}
		}, []string{"1"}, true},
	} {
		fleet := dealt(4)
		for _, n := range fleet.Nodes {
			c.change(fleet, n)
		}
		if unknown, moves := fleet.HostsOfUnknownRack(), fleet.Moves(); !slices.Equal(unknown, c.unknown) || c.hasMoves != (len(moves) > 0) {
			t.Errorf("%s: %v are unknown, and there are %d moves", name, unknown, len(moves))
		}
	}
}
