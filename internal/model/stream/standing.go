package stream

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Standing is what an Edit record tells a leaf of the replica that answers.
type Standing struct {
	// Edit is the index of the last one that it has applied.
	Edit uint64
	// Joined holds the term in which each of its shard's replicas last recovered, as far as it knows.
	// It counts only while some replica names no Voters.
	Joined [topology.Replicas]uint64
	// Applied is the index of the last entry that the stream is sure to show.
	Applied uint64
	// IsBehind says that it has yet to commit the entry in Request.Confirmed, or answers only for Request.AllowUnconfirmed.
	IsBehind bool
	// Incarnations has the replica's own in its seat. For a peer it has the one that last answered at that peer's address, or 0.
	Incarnations [topology.Replicas]uint64

	// The fields below are zero while the shard's replicas are at version 4. The sender is the node at the end of the link.

	// Shard is the one that the replica holds, and History the id of that shard's history, which has no order.
	Shard   int
	History uint64
	// Voters has the topology.Node.ID of the voter in each seat, by the replica's own log, or 0 for a seat that is out.
	Voters [topology.Replicas]uint64
}

// NoEditKnown as a Request's KnownEdit has every replica send its Standing.
const NoEditKnown = ^uint64(0)

// HasVoters reports whether the replica is at version 5.
func (s Standing) HasVoters() bool { return s.Voters != [topology.Replicas]uint64{} }

// Token stands for s, but for Applied, in Request.KnownEdit. Replicas that know the same have the same.
func (s Standing) Token() uint64 {
	token := s.Edit
	for _, term := range s.Joined {
		if term > 0 {
			token = series.Mix(series.Mix(token) + term)
		}
	}
	if s.hasMembership() {
		for _, field := range s.membership() {
			token = series.Mix(series.Mix(token) + field)
		}
	}
	if s.IsBehind {
		token = series.Mix(series.Mix(token) + 1)
	}
	return token
}

func (s Standing) hasMembership() bool {
	return s.HasVoters() || s.Incarnations != [topology.Replicas]uint64{}
}

// membership returns the optional fields that follow Applied, in their order in a record.
func (s Standing) membership() (fields [2 + 2*topology.Replicas]uint64) {
	fields[0], fields[1] = uint64(s.Shard), s.History
	copy(fields[2:], s.Voters[:])
	copy(fields[2+topology.Replicas:], s.Incarnations[:])
	return fields
}

// IsReplaced reports whether the process that stands so is that of a replica which a peer has seen start since.
func (s Standing) IsReplaced(replica int, peer Standing) bool {
	return 0 < s.Joined[replica] && s.Joined[replica] < peer.Joined[replica]
}

// AppendStanding appends an Edit record to dst.
func AppendStanding(dst []byte, s Standing) Record {
	body, _ := binary.Append(nil, le, s.Joined) // integers always encode
	if body = le.AppendUint64(body, s.Applied); s.hasMembership() || s.IsBehind {
		body, _ = binary.Append(body, le, s.membership())
	}
	if s.IsBehind {
		body = le.AppendUint64(body, 1)
	}
	return appendRecord(dst, Edit, nil, chunk.Summary{Sum: s.Edit}, body)
}

// Standing returns what an Edit record says.
func (r Record) Standing() *Standing {
	body := r[r.keyEnd():]
	next := func() (field uint64) {
		if len(body) >= 8 {
			field, body = le.Uint64(body), body[8:]
		}
		return field
	}
	seats := func() [topology.Replicas]uint64 { return [...]uint64{next(), next(), next()} }
	return &Standing{
		Edit: r.EditIndex(), Joined: seats(), Applied: next(),
		Shard: int(next()), History: next(), Voters: seats(), Incarnations: seats(), IsBehind: next() != 0,
	}
}
