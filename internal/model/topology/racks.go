package topology

import (
	"cmp"
	"maps"
	"slices"
)

// A Move is what a replica needs that shares its rack with a peer.
type Move struct {
	Node string `json:"node"`
	// To lists the machines of the racks that its shard lacks. Any of them will do.
	To []string `json:"to"`
}

// Moves returns what would put each shard's replicas into different racks, as far as the racks are known.
func (t *Topology) Moves() (moves []Move) {
	rackOf := t.racksByHost()
	hosts := slices.Sorted(maps.Keys(rackOf))
	for _, replicas := range t.replicas {
		var used []string
		for _, n := range replicas {
			used = append(used, rackOf[n.Host()])
		}
		for i, rack := range used {
			if rack == "" || !slices.Contains(used[:i], rack) {
				continue
			}
			to := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
				return rackOf[host] == "" || slices.Contains(used, rackOf[host])
			})
			if len(to) > 0 {
				moves = append(moves, Move{replicas[i].Name, to})
			}
			break // where a third replica must go depends on where the second went
		}
	}
	return moves
}

// MoveOf returns the machines to which a node should move, if any.
func (t *Topology) MoveOf(n *Node) []string {
	for _, move := range t.Moves() {
		if move.Node == n.Name {
			return move.To
		}
	}
	return nil
}

// HostsOfUnknownRack returns the machines with replicas whose nodes name no rack, or several.
// A cluster that has too few machines to keep its replicas apart has none.
func (t *Topology) HostsOfUnknownRack() (unknown []string) {
	rackOf := t.racksByHost()
	if len(rackOf) < Replicas {
		return nil
	}
	for host, rack := range rackOf {
		if rack == "" {
			unknown = append(unknown, host)
		}
	}
	slices.Sort(unknown)
	return unknown
}

// racksByHost returns the rack of each machine that has a replica, or "" if that is unknown.
func (t *Topology) racksByHost() map[string]string {
	if t.NoRacks {
		return nil
	}
	stated, rackOf := statedRacks(t.Nodes), make(map[string]string)
	for _, n := range t.Nodes {
		if n.Role == Storage {
			rackOf[n.Host()] = soleRack(stated[n.Host()])
		}
	}
	return rackOf
}

// inheritRacks gives each node that names no rack that of its machine. No other topology may share t's nodes.
func (t *Topology) inheritRacks() {
	if t.NoRacks {
		return
	}
	stated := statedRacks(t.Nodes)
	for _, n := range t.Nodes {
		n.Rack = cmp.Or(n.Rack, soleRack(stated[n.Host()]))
	}
}

// statedRacks returns, for each machine, the racks that its nodes name.
func statedRacks(nodes []*Node) map[string][]string {
	stated := make(map[string][]string)
	for _, n := range nodes {
		if host := n.Host(); n.Rack != "" && !slices.Contains(stated[host], n.Rack) {
			stated[host] = append(stated[host], n.Rack)
		}
	}
	return stated
}

// soleRack returns "" unless a machine's nodes name exactly one rack.
func soleRack(stated []string) string {
	if len(stated) != 1 {
		return ""
	}
	return stated[0]
}
