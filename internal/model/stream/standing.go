package stream

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Standing is what an Edit record tells a leaf of the replica that answers.
type Standing struct {
	// Edit is the index of the last one that it has applied.
	Edit uint64
	// Joined holds the term in which each of its shard's replicas last recovered, as far as it knows.
	// An older release leaves it zero.
	Joined [topology.Replicas]uint64
	// Applied is the index of the last entry that the stream is sure to show. An older release leaves it zero.
	Applied uint64
}

// NoEditKnown as a Request's KnownEdit has every replica send its Standing.
const NoEditKnown = ^uint64(0)

// Token stands for s, but for Applied, in Request.KnownEdit. An older release takes it for the index of an edit.
func (s Standing) Token() uint64 {
	token := s.Edit
	for _, term := range s.Joined {
		if term > 0 {
			token = series.Mix(series.Mix(token) + term)
		}
	}
	return token
}

// IsReplaced reports whether the process that stands so is that of a replica which a peer has seen start since.
func (s Standing) IsReplaced(replica int, peer Standing) bool {
	return 0 < s.Joined[replica] && s.Joined[replica] < peer.Joined[replica]
}

// AppendStanding appends an Edit record to dst.
func AppendStanding(dst []byte, s Standing) Record {
	var body []byte
	for _, term := range s.Joined {
		body = le.AppendUint64(body, term)
	}
	return appendRecord(dst, Edit, nil, chunk.Summary{Sum: s.Edit}, le.AppendUint64(body, s.Applied))
}

// Standing returns what an Edit record says.
func (r Record) Standing() *Standing {
	s := &Standing{Edit: r.EditIndex()}
	if body := r[r.keyEnd():]; len(body) >= 8*len(s.Joined) {
		for i := range s.Joined {
			s.Joined[i] = le.Uint64(body[8*i:])
		}
		if rest := body[8*len(s.Joined):]; len(rest) >= 8 {
			s.Applied = le.Uint64(rest)
		}
	}
	return s
}
