package quorum

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A conflict is two replicas with different values for one sample. Mostly it was replaced while they were read.
// But a bug or bad memory looks the same, and then only the value that two replicas hold is right.
//
// So the reader goes on from its cursor with each pair of replicas in turn, until one agrees. Each time both must
// have the edits that either had before. If a pair then differs in another way than it did, replacements
// are passing through that piece, and either value will do. A difference that stays is no replacement.
type conflict struct {
	at    series.Cursor // the reader's, when the conflict began
	tries int
	// last has each pair's latest difference, under the replica that is not in it.
	last [topology.Replicas]*difference
	// moved says that a pair's difference has changed. That may go on, and the query has to end.
	moved bool
}

// maxTries is so many that replacements which flip one value all but never look like a difference that stays.
const maxTries = 4 * topology.Replicas

// A difference is two values at one time.
type difference struct {
	at   int64
	bits [2]uint64
}

// firstDifference returns the first time at which a and b both have a sample, with different values.
func firstDifference(a, b chunk.Samples) (_ difference, found bool) {
	j := 0
	for i, t := range a.Times {
		for j < b.Len() && b.Times[j] < t {
			j++
		}
		if j < b.Len() && b.Times[j] == t && math.Float64bits(a.Values[i]) != math.Float64bits(b.Values[j]) {
			return difference{t, [...]uint64{math.Float64bits(a.Values[i]), math.Float64bits(b.Values[j])}}, true
		}
	}
	return difference{}, false
}

// arbitrate acts on a sample in which the two inputs differ. Unless it has reopened them or fails, either value will do.
func (q *Reader) arbitrate(key series.Key, found difference) (reopened bool, _ error) {
	d := &q.conflict
	if d.at.Compare(q.cursor) != 0 {
		*d = conflict{at: q.cursor.Clone()}
	}
	a, b := q.data.Node(), q.second().Node()
	if a.Replica > b.Replica {
		slices.Reverse(found.bits[:])
	}
	last := &d.last[0+1+2-a.Replica-b.Replica]
	d.moved = d.moved || *last != nil && **last != found
	*last = &found
	switch {
	case d.moved && d.tries >= topology.Replicas:
		return false, nil
	case d.tries < maxTries:
		d.tries++
		q.req.MinEdit = max(q.req.MinEdit, q.standing(q.data).Edit, q.standing(q.second()).Edit)
		q.route = q.route.Preferring(q.route.Nodes[1])
		q.openInputs()
		return true, nil
	}
	return false, fault.New(fault.Internal, "%s and %s hold different values of %s at %d, and no third replica "+
		"confirms either; see the runbook for SluiceReplicasDiffer", a.Name, b.Name, key, found.at)
}
