package wire

import (
	"encoding/binary"
	"math"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// Write is the call from a query server to a shard's leader: WriteRequest → WriteReply.
//
// An error in place of a reply means that the outcome is unknown: the entry may be saved, now or
// later. The exceptions are fault.BadRequest, fault.MemoryBudget, fault.ShardUnavailable and the reason fault.Split,
// after which nothing was appended.
const Write = "shard.write.to"

// ErrAttemptsNeeded refuses a request without NamesAttempts. Only a server that cannot set that passes it on.
var ErrAttemptsNeeded = fault.New(fault.BadRequest,
	"this query server is too old to say whether the request was withdrawn; upgrade it, or use another").
	Because(fault.AttemptsNeeded)

// RefuseItem refuses a batch for one item that the shard cannot take for now.
// A server then sends the other requests without that item's.
func RefuseItem(item int, why string) error {
	err := fault.New(fault.ShardUnavailable, "%s", why).Because(fault.ItemRefused)
	err.Item = item
	return err
}

// RefusedItem returns what was passed to RefuseItem, if a replica has answered with that.
func RefusedItem(err error) (item int, why string, ok bool) {
	if fault.ReasonOf(err) != fault.ItemRefused {
		return 0, "", false
	}
	e := fault.From(err)
	return e.Item, e.Message, e.Item >= 0
}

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
	// Withdraw has the shard refuse, from now on, the attempts that withdrawal.Append has put in its payload.
	Withdraw
	// Declare opens, renews or ends the Intent in its payload, and appends nothing. A leader answers Declared or Lapsed.
	Declare
)

// IsEdit reports whether the kind changes saved samples.
func (k Kind) IsEdit() bool { return k == Replace || k == Delete }

// A Deletion is the payload of Delete. Both ends of its range are inclusive.
type Deletion struct {
	Selectors  []selector.Selector
	Start, End int64
}

// A Comparison says how far a leader goes to compare Samples with those that it has saved. The rest is batch.Deferred.
type Comparison uint8

const (
	// InMemory reads no samples from a file.
	InMemory Comparison = iota + 1
	// ForATurn reads them for TurnTime, but only from the disk.
	ForATurn
	// WithArchive is ForATurn, and also waits for the archive.
	WithArchive
)

// TurnTime is how long a leader compares one call with its files.
const TurnTime = time.Second

// A WriteRequest asks a shard's leader to append one entry to the log.
type WriteRequest struct {
	// Shard is the one that the sender means. A node may have gone on to another.
	Shard int
	// Modulus is topology.Topology.Modulus for that shard. A Locate states none.
	Modulus int
	Kind    Kind
	// Comparison travels in the high byte of Shard.
	Comparison Comparison
	// LastEdit is the latest saved edit that the sender knows of, as a reply has named it. A leader whose log
	// holds a later edit appends nothing, nor any edit after an override. So an attempt that was delayed,
	// or is repeated inside the cluster, cannot undo an edit that followed its first copy.
	// Samples cannot undo a replacement, so for them only a later deletion need count.
	LastEdit Edit
	// Relay asks a follower to pass the request on to its leader, which the sender cannot
	// reach, and to return the leader's reply. The follower sends it on without Relay.
	Relay bool
	// Linger is how long the leader may hold the request, so that others share its round of syncs.
	// It travels in whole milliseconds, up to 255.
	Linger time.Duration
	// NamesAttempts says that Attempts lists every attempt of which the payload has a part. A leader whose log has
	// withdrawn one of them appends nothing. Replicas of version 3 cannot read it, so a server sets it only when
	// asked: from its first withdrawal on, a shard answers all other requests with ErrAttemptsNeeded.
	NamesAttempts bool
	Attempts      []withdrawal.Attempt
	// Parts say under which intents an edit is sent. The leader appends nothing unless all are open.
	// Servers of release cb4f9845 send none, and its replicas can read neither these nor Declare: see IsUnreadable.
	Parts   []Part
	Payload []byte
}

const (
	shardBytes, shardBits = 4, 24
	// The rest of the header follows the shard.
	flagsAt, fixedHeaderBytes = 1 + 8, 1 + 8 + 1 + 1
	countBytes, modulusBytes  = 4, 4
)

// The flags of an encoded WriteRequest.
const (
	flagRelay = 1 << iota
	flagAttempts
	flagLongEdit
	flagModulus
	flagParts
	allFlags = flagRelay | flagAttempts | flagLongEdit | flagModulus | flagParts
)

// HeaderBytes returns what the encoded request holds before its payload.
func (r WriteRequest) HeaderBytes() int {
	bytes := shardBytes + fixedHeaderBytes
	if r.LastEdit.IsLong() {
		bytes += historyBytes
	}
	if r.Modulus != 0 {
		bytes += modulusBytes
	}
	if len(r.Parts) > 0 {
		bytes += countBytes + len(r.Parts)*partBytes
	}
	if r.NamesAttempts {
		bytes += countBytes + len(r.Attempts)*withdrawal.AttemptBytes
	}
	return bytes
}

// Append appends the encoded request to dst. The payload comes last, so more of it may be appended.
func (r WriteRequest) Append(dst []byte) []byte {
	dst = append(le.AppendUint32(dst, uint32(r.Shard)|uint32(r.Comparison)<<shardBits), byte(r.Kind))
	dst = le.AppendUint64(dst, r.LastEdit.number())
	var flags byte
	if r.Relay {
		flags |= flagRelay
	}
	if r.NamesAttempts {
		flags |= flagAttempts
	}
	if r.LastEdit.IsLong() {
		flags |= flagLongEdit
	}
	if r.Modulus != 0 {
		flags |= flagModulus
	}
	if len(r.Parts) > 0 {
		flags |= flagParts
	}
	dst = r.LastEdit.appendHistory(append(dst, flags, byte(min(r.Linger.Milliseconds(), math.MaxUint8))))
	if r.Modulus != 0 {
		dst = le.AppendUint32(dst, uint32(r.Modulus))
	}
	if len(r.Parts) > 0 {
		dst = le.AppendUint32(dst, uint32(len(r.Parts)))
		for _, part := range r.Parts {
			dst = le.AppendUint32(le.AppendUint64(dst, uint64(part.Intent)), part.End)
		}
	}
	if r.NamesAttempts {
		dst = withdrawal.Append(le.AppendUint32(dst, uint32(len(r.Attempts))), r.Attempts...)
	}
	return append(dst, r.Payload...)
}

// ParseWriteRequest reads what WriteRequest.Append wrote. The payload shares src's memory.
func ParseWriteRequest(src []byte) (WriteRequest, error) {
	if len(src) < shardBytes || Comparison(src[shardBytes-1]) > WithArchive {
		return WriteRequest{}, malformed("write")
	}
	r, err := parseAfterShard(int(le.Uint32(src)%(1<<shardBits)), src[shardBytes:])
	r.Comparison = Comparison(src[shardBytes-1])
	return r, err
}

// KindOf returns the kind of a request that WriteRequest.Append wrote.
func KindOf(request []byte) Kind { return Kind(request[shardBytes]) }

// parseAfterShard reads the part of a WriteRequest that follows its shard and its Comparison.
func parseAfterShard(shard int, src []byte) (r WriteRequest, err error) {
	if len(src) < fixedHeaderBytes || Kind(src[0]) < Samples || Kind(src[0]) > Declare || src[flagsAt] > allFlags {
		return WriteRequest{}, malformed("write")
	}
	lastEdit, rest, ok := parseEdit(le.Uint64(src[1:]), src[flagsAt]&flagLongEdit != 0, src[fixedHeaderBytes:])
	if !ok {
		return WriteRequest{}, malformed("write")
	}
	r = WriteRequest{
		Shard: shard, Kind: Kind(src[0]), LastEdit: lastEdit, Relay: src[flagsAt]&flagRelay != 0,
		NamesAttempts: src[flagsAt]&flagAttempts != 0, Linger: time.Duration(src[10]) * time.Millisecond,
	}
	if src[flagsAt]&flagModulus != 0 {
		if len(rest) < modulusBytes || le.Uint32(rest) == 0 {
			return WriteRequest{}, malformed("write")
		}
		r.Modulus, rest = int(le.Uint32(rest)), rest[modulusBytes:]
	}
	if src[flagsAt]&flagParts != 0 {
		if r.Parts, rest, ok = cutParts(rest); !ok {
			return WriteRequest{}, malformed("list of intents")
		}
	}
	if r.NamesAttempts {
		if len(rest) < countBytes || int64(le.Uint32(rest))*withdrawal.AttemptBytes > int64(len(rest)-countBytes) {
			return WriteRequest{}, malformed("list of attempts")
		}
		r.Attempts, err = withdrawal.Decode(rest[countBytes:][:int(le.Uint32(rest))*withdrawal.AttemptBytes])
	}
	r.Payload = src[r.HeaderBytes()-shardBytes:]
	return r, err
}

// cutParts takes a list of at least one part off src.
func cutParts(src []byte) (parts []Part, rest []byte, ok bool) {
	if len(src) < countBytes || le.Uint32(src) == 0 || int64(le.Uint32(src))*partBytes > int64(len(src)-countBytes) {
		return nil, nil, false
	}
	parts, rest = make([]Part, le.Uint32(src)), src[countBytes:]
	for i := range parts {
		parts[i], rest = Part{IntentID(le.Uint64(rest)), le.Uint32(rest[intentIDBytes:])}, rest[partBytes:]
	}
	return parts, rest, true
}

// IsUnreadable reports whether a replica has refused a WriteRequest for a kind or a flag that its release does not know.
// Release cb4f9845 says so only by its message.
func IsUnreadable(err error) bool {
	return fault.Is(err, fault.BadRequest) && strings.HasSuffix(fault.From(err).Message, "malformed write")
}

// An Outcome says what became of a WriteRequest. All but Saved promise that nothing was appended.
type Outcome uint8

const (
	// Saved means that the entry is durable on two replicas, and applied on this one.
	// If all items are deferred, there is no entry.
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
	// Withdrawn means that the shard refuses the attempts in Refused.
	Withdrawn
	// Declared means that the one intent in Intents is open.
	Declared
	// Lapsed means that those in Intents are not.
	Lapsed
)

// NoLeader is the Leader of a replica that knows none.
const NoLeader = -1

// A Position names an entry of a shard's log.
type Position struct{ Term, Index uint64 }

// Less reports whether p comes before q.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// A WriteReply answers a WriteRequest. Every reply sets Leader, Term and LastEdit.
type WriteReply struct {
	Outcome Outcome
	// Leader is the number of the replica that leads in Term, as far as this one knows, or NoLeader.
	Leader int
	Term   uint64
	// LastEdit names the latest edit that this replica knows to be saved.
	// It is never an unsaved one, since another leader could put a later edit at a lower index.
	// While an edit is in its log but not yet saved, a leader makes requests wait, or answers Busy.
	LastEdit Edit

	// Unknown lists the indexes of items in rising order, for KeysNeeded.
	Unknown []int
	// Position is that of the entry, for Saved. It travels in the place of Unknown, which version 3 then ignores.
	// A replica of that version leaves it zero.
	Position Position
	// Refusals are in the order of their items, for Saved.
	Refusals []batch.Refusal
	// Cutoff is the earliest time that the shard keeps, if any refusal is batch.Expired.
	Cutoff int64
	// Refused lists attempts, for Withdrawn. Epoch is then the earliest that the shard takes.
	Refused []withdrawal.Attempt
	Epoch   uint64
	// Intents are for Declared and Lapsed.
	Intents []IntentID
}

const (
	replyHeaderBytes = 1 + 1 + 8 + 8 + 8 + 4
	unknownBytes     = 4
	refusalBytes     = 4 + 1 + 2 + 8
	epochBytes       = 8
	positionBytes    = 8 + 8 + 4 // the last four are unused
	// longEdit is added to the outcome of a reply whose header is followed by the history of its edit.
	longEdit = 128
)

// Append appends the encoded reply to dst.
func (r WriteReply) Append(dst []byte) []byte {
	outcome := byte(r.Outcome)
	if r.LastEdit.IsLong() {
		outcome += longEdit
	}
	dst = append(dst, outcome, byte(int8(r.Leader)))
	dst = le.AppendUint64(dst, r.Term)
	dst = le.AppendUint64(dst, r.LastEdit.number())
	dst = le.AppendUint64(dst, uint64(r.Cutoff))
	if r.Position == (Position{}) {
		dst = r.LastEdit.appendHistory(le.AppendUint32(dst, uint32(len(r.Unknown))))
	} else {
		dst = r.LastEdit.appendHistory(le.AppendUint32(dst, positionBytes/unknownBytes))
		dst = le.AppendUint64(le.AppendUint64(dst, r.Position.Term), r.Position.Index)
		dst = le.AppendUint32(dst, 0)
	}
	if r.Outcome == Withdrawn {
		return withdrawal.Append(le.AppendUint64(dst, r.Epoch), r.Refused...)
	}
	for _, id := range r.Intents {
		dst = le.AppendUint64(dst, uint64(id))
	}
	for _, item := range r.Unknown {
		dst = le.AppendUint32(dst, uint32(item))
	}
	for _, refusal := range r.Refusals {
		dst = le.AppendUint32(dst, uint32(refusal.Item))
		dst = append(dst, byte(refusal.Reason))
		dst = le.AppendUint16(dst, uint16(refusal.Count)) // no run has more samples, and no batch more items
		dst = le.AppendUint64(dst, uint64(refusal.Time))
	}
	return dst
}

// ParseWriteReply reads what WriteReply.Append wrote.
func ParseWriteReply(src []byte) (WriteReply, error) {
	if len(src) < replyHeaderBytes {
		return WriteReply{}, malformed("reply to a write")
	}
	lastEdit, lists, isSound := parseEdit(le.Uint64(src[10:]), src[0] >= longEdit, src[replyHeaderBytes:])
	r := WriteReply{
		Outcome:  Outcome(src[0] % longEdit),
		Leader:   int(int8(src[1])),
		Term:     le.Uint64(src[2:]),
		LastEdit: lastEdit,
		Cutoff:   int64(le.Uint64(src[18:])),
	}
	isSound = isSound && r.Outcome >= Saved && r.Outcome <= Lapsed && r.Leader >= NoLeader && r.Leader < topology.Replicas
	if !isSound || !r.readLists(int64(le.Uint32(src[26:])), lists) {
		return WriteReply{}, malformed("reply to a write")
	}
	return r, nil
}

// readLists reads what follows a reply's header, which has given the length of Unknown.
func (r *WriteReply) readLists(unknown int64, src []byte) (ok bool) {
	if r.Outcome == Withdrawn {
		if unknown > 0 || len(src) < epochBytes {
			return false
		}
		refused, err := withdrawal.Decode(src[epochBytes:])
		r.Epoch, r.Refused = le.Uint64(src), refused
		return err == nil
	}
	if r.Outcome == Declared || r.Outcome == Lapsed {
		for ; len(src) >= intentIDBytes; src = src[intentIDBytes:] {
			r.Intents = append(r.Intents, IntentID(le.Uint64(src)))
		}
		return unknown == 0 && len(src) == 0 && len(r.Intents) > 0
	}
	if refusals := int64(len(src)) - unknown*unknownBytes; refusals < 0 || refusals%refusalBytes != 0 {
		return false
	}
	if r.Outcome == Saved && unknown*unknownBytes == positionBytes && le.Uint64(src) > 0 {
		r.Position = Position{le.Uint64(src), le.Uint64(src[8:])}
		unknown, src = 0, src[positionBytes:]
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
	return true
}

var le = binary.LittleEndian

func malformed(what string) error { return fault.New(fault.BadRequest, "malformed %s", what) }

// Undecided goes to a query server: nothing → the shards that it has called, and that take no write from it now.
const Undecided = "write.undecided"
