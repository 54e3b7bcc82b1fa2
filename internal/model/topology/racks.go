package topology

import (
	"net"
	"slices"
	"strconv"
)

// Racks is the number of racks from which `sluice topology` takes a fleet's machines in turn.
const Racks = Replicas

// A Move is what a replica needs that shares its rack with a peer.
type Move struct {
	Node string `json:"node"`
	// To lists the machines of the rack that its shard lacks. Any of them will do.
	To []string `json:"to"`
}

// Moves returns what would give every shard a replica in each rack.
//
// The file names no racks, so this knows one case only. Earlier releases dealt all nodes to the machines in turn, as
// --no-racks still does. Where that turn wraps within a shard, it may come to a rack for the second time.
func (t *Topology) Moves() (moves []Move) {
	places, racks := t.dealtHosts()
	if t.NoRacks || len(places) < Racks {
		return nil
	}
	for _, replicas := range t.replicas {
		var (
			isTaken [Racks]bool
			second  *Node
		)
		isDealt, next := true, places[replicas[0].Host()]
		for _, n := range replicas {
			place := places[n.Host()]
			isDealt = isDealt && (place == next || place == 0 && next >= Racks)
			if isTaken[place%Racks] {
				second = n
			}
			isTaken[place%Racks], next = true, place+1
		}
		if isDealt && second != nil {
			moves = append(moves, Move{second.Name, racks[slices.Index(isTaken[:], false)]})
		}
	}
	return moves
}

// dealtHosts numbers the machines in the order of their first nodes. It leaves out the roots that were not dealt in turn:
// those that were added later, or have machines of their own. The first node of each machine was given the same port.
func (t *Topology) dealtHosts() (places map[string]int, racks [Racks][]string) {
	first := t.Nodes[0]
	runsOthers, startsWithOther, hasLapped := make(map[string]bool), make(map[string]bool), false
	for _, n := range t.Nodes {
		if host := n.Host(); n.Role != Root {
			hasLapped = hasLapped || startsWithOther[host]
			runsOthers[host], startsWithOther[host] = true, startsWithOther[host] || n.port() == first.port()
		}
	}
	firstRoots := t.Nodes[:max(0, slices.IndexFunc(t.Nodes, func(n *Node) bool { return n.Role != Root }))]
	rootsShare := slices.ContainsFunc(firstRoots, func(n *Node) bool { return runsOthers[n.Host()] && !startsWithOther[n.Host()] })
	wasDealt := func(root *Node) bool {
		if !slices.Contains(firstRoots, root) {
			return false
		}
		if runsOthers[root.Host()] {
			return !startsWithOther[root.Host()]
		}
		// The turn may have ended before it came back to this machine, or the replica that it brought may have moved.
		return root.port() == first.port() && (rootsShare && !hasLapped || t.hasLostSecondTurn(root))
	}
	places = make(map[string]int)
	for _, n := range t.Nodes {
		host, place := n.Host(), len(places)
		if _, isKnown := places[host]; !isKnown && (n.Role != Root || wasDealt(n)) {
			places[host] = place
			racks[place%Racks] = append(racks[place%Racks], host)
		}
	}
	return places, racks
}

// hasLostSecondTurn reports whether the node that comes a full turn after a root is a replica that has moved.
// A machine's ports were given out in order, so that of a moved replica is out of order.
func (t *Topology) hasLostSecondTurn(root *Node) bool {
	first := t.Nodes[0]
	base, _ := strconv.Atoi(first.port())
	turn := slices.IndexFunc(t.Nodes, func(n *Node) bool { return n.Host() == first.Host() && n.port() == strconv.Itoa(base+1) })
	at := slices.Index(t.Nodes, root) + turn
	if turn < 0 || at >= len(t.Nodes) || t.Nodes[at].Role != Storage {
		return false
	}
	due := base
	for _, n := range t.Nodes[:at] {
		if n.Host() == t.Nodes[at].Host() {
			due++
		}
	}
	return t.Nodes[at].port() != strconv.Itoa(due)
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

func (n *Node) port() string {
	_, port, _ := net.SplitHostPort(n.Address)
	return port
}
