package wire

import (
	"encoding/binary"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Write is the call from a query server to a shard's leader: WriteRequest → WriteReply.
//
// An error in place of a reply means that the outcome is unknown: the entry may be saved, now or
// later. The exceptions are fault.BadRequest, fault.MemoryBudget and fault.ShardUnavailable, after
// which nothing was appended.
const Write = "shard.write"

// Withdraw is a call between query servers: an attempt's ID → nothing, once no more will be done for it.
const Withdraw = "write.withdraw"

// A Kind says what a WriteRequest asks for.
type Kind uint8

const (
	// Samples saves a batch. Where a time already has a value, that value stays.
	Samples Kind = iota + 1
	// Replace saves a batch over the values that are there. It is an edit.
	Replace
	// Delete removes what its payload, a Deletion in JSON, selects. It is an edit.
	Delete
	// Locate has no payload, and appends nothing. Any replica answers it at once: a leader with
	// Leading, and the others with NotLeader. A writer sends it to the followers while its call
	// to the leader is overdue, so a follower takes it as a reason to check that its leader lives.
	Locate
)

// A Deletion is the payload of Delete. Both ends of its range are inclusive.
type Deletion struct {
	Selectors  []selector.Selector
	Start, End int64
}

// A WriteRequest asks a shard's leader to append one entry to the log.
type WriteRequest struct {
	Kind Kind
	// LastEdit is the index of the latest saved edit that the sender knows of. A leader whose
	// log holds a later edit appends nothing. So an attempt that was delayed, or is repeated
	// inside the cluster, cannot undo an edit that followed its first copy.
	// Samples cannot undo a replacement, so for them only a later deletion need count.
	LastEdit uint64
	// Relay asks a follower to pass the request on to its leader, which the sender cannot
	// reach, and to return the leader's reply. The follower sends it on without Relay.
	Relay bool
	// Linger is how long the leader may hold the request, so that others share its round of syncs.
	// It travels in whole milliseconds, up to 255.
	Linger  time.Duration
	Payload []byte
}

// WriteHeaderBytes is what an encoded WriteRequest holds before its payload.
const WriteHeaderBytes = 1 + 8 + 1 + 1

// Append appends the encoded request to dst. The payload comes last, so more of it may be appended.
func (r WriteRequest) Append(dst []byte) []byte {
	dst = append(dst, byte(r.Kind))
	dst = le.AppendUint64(dst, r.LastEdit)
	var relay byte
	if r.Relay {
		relay = 1
	}
	dst = append(dst, relay, byte(min(r.Linger.Milliseconds(), math.MaxUint8)))
	return append(dst, r.Payload...)
}

// ParseWriteRequest reads what WriteRequest.Append wrote. The payload shares src's memory.
func ParseWriteRequest(src []byte) (WriteRequest, error) {
	if len(src) < WriteHeaderBytes || Kind(src[0]) < Samples || Kind(src[0]) > Locate || src[9] > 1 {
		return WriteRequest{}, malformed("write")
	}
	return WriteRequest{
		Kind: Kind(src[0]), LastEdit: le.Uint64(src[1:]), Relay: src[9] == 1,
		Linger: time.Duration(src[10]) * time.Millisecond, Payload: src[WriteHeaderBytes:],
	}, nil
}

// An Outcome says what became of a WriteRequest. All but Saved promise that nothing was appended.
type Outcome uint8

const (
	// Saved means that the entry is durable on two replicas, and applied on this one.
	Saved Outcome = iota + 1
	// NotLeader means that this replica does not lead. If it knows no leader, it starts an election.
	NotLeader
	// KeysNeeded means that the shard does not know the series of the items in Unknown.
	KeysNeeded
	// EditSince means that the log holds a saved edit after the request's LastEdit.
	EditSince
	// Busy means that the leader cannot take the entry yet, and should be asked again soon.
	Busy
	// Leading is a leader's answer to Locate.
	Leading
)

// NoLeader is the Leader of a replica that knows none.
const NoLeader = -1

// A WriteReply answers a WriteRequest. Every reply sets Leader, Term and LastEdit.
type WriteReply struct {
	Outcome Outcome
	// Leader is the number of the replica that leads in Term, as far as this one knows, or NoLeader.
	Leader int
	Term   uint64
	// LastEdit is the index of the latest edit that this replica knows to be saved. It is never
	// that of an unsaved one, since another leader could put a later edit at a lower index.
	// While an edit is in its log but not yet saved, a leader makes requests wait, or answers Busy.
	LastEdit uint64

	// Unknown lists the indexes of items in rising order, for KeysNeeded.
	Unknown []int
	// Refusals are in the order of their items, for Saved.
	Refusals []batch.Refusal
	// Cutoff is the earliest time that the shard keeps, if any refusal is batch.Expired.
	Cutoff int64
}

const (
	replyHeaderBytes = 1 + 1 + 8 + 8 + 8 + 4
	unknownBytes     = 4
	refusalBytes     = 4 + 1 + 2 + 8
)

// Append appends the encoded reply to dst.
func (r WriteReply) Append(dst []byte) []byte {
	dst = append(dst, byte(r.Outcome), byte(int8(r.Leader)))
	dst = le.AppendUint64(dst, r.Term)
	dst = le.AppendUint64(dst, r.LastEdit)
	dst = le.AppendUint64(dst, uint64(r.Cutoff))
	dst = le.AppendUint32(dst, uint32(len(r.Unknown)))
	for _, item := range r.Unknown {
		dst = le.AppendUint32(dst, uint32(item))
	}
	for _, refusal := range r.Refusals {
		dst = le.AppendUint32(dst, uint32(refusal.Item))
		dst = append(dst, byte(refusal.Reason))
		dst = le.AppendUint16(dst, uint16(refusal.Count)) // a run holds at most chunk.MaxSamples
		dst = le.AppendUint64(dst, uint64(refusal.Time))
	}
	return dst
}

// ParseWriteReply reads what WriteReply.Append wrote.
func ParseWriteReply(src []byte) (WriteReply, error) {
	if len(src) < replyHeaderBytes {
		return WriteReply{}, malformed("reply to a write")
	}
	r := WriteReply{
		Outcome:  Outcome(src[0]),
		Leader:   int(int8(src[1])),
		Term:     le.Uint64(src[2:]),
		LastEdit: le.Uint64(src[10:]),
		Cutoff:   int64(le.Uint64(src[18:])),
	}
	unknown := int64(le.Uint32(src[26:]))
	src = src[replyHeaderBytes:]
	refusals := int64(len(src)) - unknown*unknownBytes
	if r.Outcome < Saved || r.Outcome > Leading || r.Leader < NoLeader || r.Leader >= topology.Replicas ||
		refusals < 0 || refusals%refusalBytes != 0 {
		return WriteReply{}, malformed("reply to a write")
	}
	for range unknown {
		r.Unknown = append(r.Unknown, int(le.Uint32(src)))
		src = src[unknownBytes:]
	}
	for ; len(src) > 0; src = src[refusalBytes:] {
		r.Refusals = append(r.Refusals, batch.Refusal{
			Item:   int(le.Uint32(src)),
			Reason: batch.Reason(src[4]),
			Count:  int(le.Uint16(src[5:])),
			Time:   int64(le.Uint64(src[7:])),
		})
	}
	return r, nil
}

var le = binary.LittleEndian

func malformed(what string) error { return fault.New(fault.BadRequest, "malformed %s", what) }
