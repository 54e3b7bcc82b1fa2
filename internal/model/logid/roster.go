package logid

// Size is the number of seats. They are numbered from 0, and a replica is known to its peers by its seat.
const Size = 3

// None stands for no replica.
const None = -1

// A NodeID names a node. It is never 0.
type NodeID uint64

// A Roster is what an entry has made of the seats. The zero value is the one with which a shard begins.
type Roster struct {
	// Term and Index are those of the entry. Version 4 keeps no Term.
	Term  uint64 `json:",omitzero"`
	Index uint64
	// Seat is the one that the entry has taken out, or with Full has filled. It is None if no seat has changed so.
	Seat int  `json:"Replica"`
	Full bool `json:"Lifts"`
	// Fixed says that nobody may stand in for one of this pair.
	Fixed bool `json:",omitzero"`
	// Nodes is zero until version 5 has named them. They are the Founders until then.
	Nodes    [Size]NodeID `json:",omitzero"`
	Founding Founding     `json:",omitzero"`
}

// Position returns that of the roster's entry.
func (r Roster) Position() Position { return Position{r.Term, r.Index} }

// Out returns the seat that is out, or None.
func (r Roster) Out() int {
	if r.Index == 0 || r.Full {
		return None
	}
	return r.Seat
}

// IsNamed reports whether r names its nodes, as every roster does from version 5 on.
func (r Roster) IsNamed() bool { return r.Nodes != [Size]NodeID{} }

// IsFixed reports whether r is a pair for which nobody may stand in. Every pair of version 4 is.
func (r Roster) IsFixed() bool { return r.Out() != None && (r.Fixed || !r.IsNamed()) }
