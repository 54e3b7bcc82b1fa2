// Package quorum holds the rules by which a shard's three replicas agree: whose
// votes count together, which value of a sample wins, and from whom a restarted
// replica may recover. It does no I/O and reads no clock.
//
// A replica votes for a value by holding it on disk, and holds one value for a
// series and time. A value is saved once two replicas that Agree hold it. The
// rest exists because a restarted replica may have forgotten its votes.
package quorum

import "kestrelgrid.example/sluice/internal/model/topology"

// Size is the number of replicas of a shard.
const Size = topology.Replicas

// An Epoch names one incarnation of a replica, and says whether it is fenced.
// Later epochs are greater. From the top, its bits are a counter, a random tag
// that tells apart incarnations which picked the same count, and the fence.
type Epoch uint64

const tagBits = 32

// Next returns an incarnation later than e.
func (e Epoch) Next(tag uint32) Epoch { return (e>>tagBits+1)<<tagBits | Epoch(tag)&^1 }

// Fence returns e fenced, which is later than e and earlier than e's successors.
func (e Epoch) Fence() Epoch { return e | 1 }

// Fenced reports whether e's peers have stopped counting its votes.
func (e Epoch) Fenced() bool { return e&1 == 1 }

// Incarnation returns e without its fence.
func (e Epoch) Incarnation() Epoch { return e &^ 1 }

// Count returns how many incarnations led up to e.
func (e Epoch) Count() int { return int(e >> tagBits) }

// A View is the latest epoch that somebody knows of each replica. It only rises.
type View [Size]Epoch

// Join returns what v and other know together.
func (v View) Join(other View) View {
	for i := range v {
		v[i] = max(v[i], other[i])
	}
	return v
}

// Includes reports whether v knows all that other knows.
func (v View) Includes(other View) bool { return v.Join(other) == v }

// Third returns the replica that is neither i nor j.
func Third(i, j int) int { return 0 + 1 + 2 - i - j }

// Peers returns the two replicas other than i.
func Peers(i int) [2]int { return [2]int{(i + 1) % Size, (i + 2) % Size} }
