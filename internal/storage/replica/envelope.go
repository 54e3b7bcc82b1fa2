package replica

import (
	"encoding/binary"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An envelope is a Raft message, with what else peers need to know of each other.
type envelope struct {
	raft.Message
	notes
	// to is the receiver. Only the sender knows it.
	to int
	// shard is the sender's.
	shard int
}

// extendedKind is added to the kind of every envelope. It says that an extension follows.
const extendedKind = 64

// unusedNumbers is the length of a run of numbers in the extension that nobody reads. They keep the later fields in place.
const unusedNumbers = 12

// notes are what a replica tells its peers beside Raft.
type notes struct {
	leadership.Report
	// due is the retention cutoff by the sender's own clock and setting.
	due int64
	// full says that its disk is, and room how many bytes its log can still take.
	full bool
	room int
	// spare says that a leader can do without the receiver's copy of the message's entries.
	spare bool
}

// differ reports whether a peer's answer to a request may have changed between two of its notes.
func (n *notes) differ(old *notes) bool {
	return n.due != old.due || n.full != old.full ||
		n.Fitness != old.Fitness || n.Leaving != old.Leaving || n.Absent != old.Absent
}

// code passes every field through c, so that one list serves both directions.
func (e *envelope) code(c *codec) {
	kind := e.Kind + extendedKind
	codeNumber(c, &kind, uint64(extendedKind+raft.TakeOver))
	e.Kind = kind % extendedKind
	c.bad = c.bad || kind < extendedKind
	e.extension(c)
	codeNumber(c, &e.Role, uint64(raft.Leader))
	c.numbers(&e.Incarnation, &e.Term, &e.Joined[0], &e.Joined[1], &e.Joined[2], &e.Override.Term)
	c.numbers(&e.Last.Term, &e.Last.Index, &e.Commit.Term, &e.Commit.Index, &e.Prev.Term, &e.Prev.Index)
	c.replicas(&e.Vouches, &e.Override.Absent, &e.Absent)
	c.flags(&e.Lost, &e.OK, &e.Trimmed, &e.Unfit, &e.Leaving)
	codeNumber(c, &e.due, math.MaxUint64)
	if e.Trimmed {
		c.numbers(&e.Base.Term, &e.Base.Index, &e.Base.Roster.Index)
		c.replicas(&e.Base.Roster.Seat)
		c.flags(&e.Base.Roster.Full)
	}
	for i := 0; i < len(e.Entries) || c.decoding && len(c.buf) > 0 && !c.bad; i++ {
		if c.decoding {
			e.Entries = append(e.Entries, raft.Entry{Position: raft.Position{Index: e.Prev.Index + 1 + uint64(i)}})
		}
		entry := &e.Entries[i]
		c.numbers(&entry.Term)
		codeNumber(c, &entry.Kind, uint64(raft.Seats))
		c.replicas(&entry.Replica)
		c.bytes(&entry.Data)
		if _, err := entry.Roster(); err != nil {
			c.bad = true
		}
	}
}

// extension codes more fields, after their size. A later version may add to them, and an earlier one skips those.
func (e *envelope) extension(outer *codec) {
	c := codec{decoding: outer.decoding}
	if c.decoding {
		outer.bytes(&c.buf)
	}
	c.numbers(&e.Knows, &e.Version)
	c.flags(&e.full, &e.spare, &e.Benched)
	codeNumber(&c, &e.room, math.MaxInt)
	for _, d := range [...]*time.Duration{&e.Sync.Mean, &e.Sync.Peak, &e.Apply.Mean, &e.Apply.Peak} {
		codeNumber(&c, d, uint64(time.Hour))
	}
	codeNumber(&c, &e.Slow.Replica, raft.Size-1)
	codeNumber(&c, &e.Slow.Cause, uint64(leadership.SlowLink))
	c.flags(&e.Stuck)
	c.numbers(&e.Stored, &e.Ahead, &e.EraBegan)
	c.flags(new(false), &e.Damaged) // the first is unused
	for range unusedNumbers {
		c.numbers(new(uint64))
	}
	codeNumber(&c, &e.shard, math.MaxInt32)
	codeNumber(&c, &e.From, raft.Size-1)
	codeNumber(&c, &e.History.ID, math.MaxUint64)
	codeNumber(&c, &e.History.LostAt, math.MaxInt64)
	codeNumber(&c, &e.History.LostBy, math.MaxUint64)
	codeNumber(&c, &e.History.Founding, math.MaxUint64)
	c.flags(&e.Refills, &e.Frozen, &e.Guest)
	c.roster(&e.Roster)
	c.rosterUnless(&e.LastRoster, e.Roster)
	c.rosterUnless(&e.Base.Roster, raft.Roster{})
	c.flags(&e.LacksLink)
	if c.decoding && len(c.buf) > 0 || !c.decoding && e.Leaps != raft.UnknownLeaps {
		c.leaps(&e.Leaps)
	} else {
		e.Leaps = raft.UnknownLeaps
	}
	if !c.decoding {
		outer.bytes(&c.buf)
	}
	outer.bad = outer.bad || c.bad
}

func (e *envelope) encode() []byte {
	size := 256
	for _, entry := range e.Entries {
		size += 16 + len(entry.Data)
	}
	c := codec{buf: make([]byte, 0, size)}
	e.code(&c)
	return c.buf
}

var errMalformed = fault.New(fault.BadRequest, "malformed message from a peer")

// parseEnvelope reads what a peer has encoded. The entries share src's memory.
func parseEnvelope(src []byte) (envelope, error) {
	var e envelope
	c := codec{buf: src, decoding: true}
	e.code(&c)
	if c.bad {
		return envelope{}, errMalformed
	}
	return e, nil
}

// A codec appends fields to buf, or takes them off it. Every number is a varint.
type codec struct {
	buf           []byte
	decoding, bad bool
}

func codeNumber[T ~uint8 | ~int | ~int64 | ~uint64](c *codec, field *T, limit uint64) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*field))
		return
	}
	value, n := binary.Uvarint(c.buf)
	if n <= 0 || value > limit {
		c.bad = true
		return
	}
	*field, c.buf = T(value), c.buf[n:]
}

func (c *codec) numbers(fields ...*uint64) {
	for _, field := range fields {
		codeNumber(c, field, math.MaxUint64)
	}
}

func (c *codec) replicas(fields ...*int) {
	for _, field := range fields {
		shifted := *field - raft.None
		codeNumber(c, &shifted, raft.Size)
		*field = shifted + raft.None
	}
}

func (c *codec) roster(r *raft.Roster) {
	c.numbers(&r.Term, &r.Index)
	c.replicas(&r.Seat)
	c.flags(&r.Full, &r.Fixed)
	for seat := range r.Nodes {
		codeNumber(c, &r.Nodes[seat], math.MaxUint64)
	}
	codeNumber(c, &r.Founding, math.MaxUint64)
	c.bad = c.bad || r.Index > 0 && r.Seat == raft.None && !r.Full
}

// rosterUnless takes only a flag for a roster that is the usual one.
func (c *codec) rosterUnless(r *raft.Roster, usual raft.Roster) {
	isUsual := *r == usual
	if c.flags(&isUsual); isUsual {
		*r = usual
	} else {
		c.roster(r)
	}
}

func (c *codec) leaps(l *raft.Leaps) {
	encoded, _ := l.MarshalBinary() // it never fails
	c.bytes(&encoded)
	c.bad = c.bad || l.UnmarshalBinary(encoded) != nil
}

func (c *codec) flags(fields ...*bool) {
	for _, field := range fields {
		var bit uint8
		if *field {
			bit = 1
		}
		codeNumber(c, &bit, 1)
		*field = bit == 1
	}
}

func (c *codec) bytes(field *[]byte) {
	size := len(*field)
	codeNumber(c, &size, math.MaxInt32)
	switch {
	case !c.decoding:
		c.buf = append(c.buf, *field...)
	case size > len(c.buf):
		c.bad = true
	default:
		*field, c.buf = c.buf[:size:size], c.buf[size:]
	}
}
