package query

import (
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A dispute is two replicas with different values for one sample. Mostly it was replaced while they were read.
// But a bug or bad memory looks the same, and then only the value that two replicas hold is right.
//
// So the quorum reads on from its cursor with each pair of replicas in turn, until one agrees. If none
// does, either value will do for that piece if the shard has had an edit meanwhile, or one of them lacked the last.
type dispute struct {
	at    series.Cursor // the quorum's, when the dispute began
	tries int
	edit  uint64 // the lower of those with which the first new pair of streams opened
	// edited says that a new stream has opened with another edit. Those may go on, and the query has to end.
	edited bool
}

// firstDifference returns the first time at which a and b both have a sample, with different values.
func firstDifference(a, b chunk.Samples) (at int64, found bool) {
	j := 0
	for i, t := range a.Times {
		for j < b.Len() && b.Times[j] < t {
			j++
		}
		if j < b.Len() && b.Times[j] == t && math.Float64bits(a.Values[i]) != math.Float64bits(b.Values[j]) {
			return t, true
		}
	}
	return 0, false
}

// arbitrate acts on a sample in which the two inputs differ. Unless it has reopened them or fails, either value will do.
func (q *quorum) arbitrate(key series.Key, at int64) (reopened bool, _ error) {
	d := &q.dispute
	if d.at.Compare(q.cursor) != 0 {
		*d = dispute{at: q.cursor.Clone()}
	}
	first, second := q.standing(q.data).Edit, q.standing(q.second()).Edit
	if d.tries == 1 {
		d.edit = min(first, second)
	}
	d.edited = d.edited || d.tries > 0 && (first != d.edit || second != d.edit)
	if d.tries < topology.Replicas {
		d.tries++
		q.route = q.route.Preferring(q.route.Nodes[1])
		q.openInputs()
		return true, nil
	}
	if d.edited {
		return false, nil
	}
	return false, fault.New(fault.Internal, "%s and %s hold different values of %s at %d, and no third replica "+
		"confirms either; see the runbook for SluiceReplicasDiffer", q.data.node.Name, q.second().node.Name, key, at)
}
