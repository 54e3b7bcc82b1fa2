package topology

import "slices"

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

// dealtHosts numbers the machines in the order of their first nodes, but for those that run only roots.
func (t *Topology) dealtHosts() (places map[string]int, racks [Racks][]string) {
	pending := make(map[string]bool)
	for _, n := range t.Nodes {
		pending[n.Host()] = pending[n.Host()] || n.Role != Root
	}
	places = make(map[string]int)
	for _, n := range t.Nodes {
		if host, place := n.Host(), len(places); pending[host] {
			places[host], pending[host] = place, false
			racks[place%Racks] = append(racks[place%Racks], host)
		}
	}
	return places, racks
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
