package replica

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An envelope is a Raft message, with what else peers need to know of each other.
type envelope struct {
	raft.Message
	notes
	// extended says that it has an extension, which holds the fields that version 2 lacks.
	extended bool
}

// extendedKind is added to the kind of an envelope that has an extension.
const extendedKind = 64

// notes are what a replica tells its peers beside Raft: its retention cutoff, its health, and whether it is stopping.
type notes struct {
	// due is the retention cutoff by the sender's own clock and setting.
	due int64
	// unfit says that it should not lead, since its disk is full or its store fails.
	unfit bool
	// leaving says that it is about to stop, and absent names a peer that it wants fenced first, or is raft.None.
	leaving bool
	absent  int
}

// code passes every field through c, so that one list serves both directions.
func (e *envelope) code(c *codec) {
	kind := e.Kind
	if e.extended {
		kind += extendedKind
	}
	codeNumber(c, &kind, uint64(extendedKind+raft.TakeOver))
	e.Kind, e.extended = kind%extendedKind, kind >= extendedKind
	c.bad = c.bad || e.Kind > raft.TakeOver
	if e.extended {
		c.extension(&e.Knows, &e.Version)
	}
	codeNumber(c, &e.Role, uint64(raft.Leader))
	c.numbers(&e.Incarnation, &e.Term, &e.Joined[0], &e.Joined[1], &e.Joined[2], &e.Override.Term)
	c.numbers(&e.Last.Term, &e.Last.Index, &e.Commit.Term, &e.Commit.Index, &e.Prev.Term, &e.Prev.Index)
	c.replicas(&e.Vouches, &e.Override.Absent, &e.absent)
	c.flags(&e.Lost, &e.OK, &e.Trimmed, &e.unfit, &e.leaving)
	codeNumber(c, &e.due, math.MaxUint64)
	if e.Trimmed {
		c.numbers(&e.Base.Term, &e.Base.Index, &e.Base.LastFence.Index)
		c.replicas(&e.Base.LastFence.Replica)
		c.flags(&e.Base.LastFence.Lifts)
	}
	for i := 0; i < len(e.Entries) || c.decoding && len(c.buf) > 0 && !c.bad; i++ {
		if c.decoding {
			e.Entries = append(e.Entries, raft.Entry{Position: raft.Position{Index: e.Prev.Index + 1 + uint64(i)}})
		}
		entry := &e.Entries[i]
		c.numbers(&entry.Term)
		codeNumber(c, &entry.Kind, uint64(raft.Lift))
		c.replicas(&entry.Replica)
		c.bytes(&entry.Data)
	}
}

func (e *envelope) encode() []byte {
	size := 128
	for _, entry := range e.Entries {
		size += 16 + len(entry.Data)
	}
	c := codec{buf: make([]byte, 0, size)}
	e.code(&c)
	return c.buf
}

var errMalformed = fault.New(fault.BadRequest, "malformed message from a peer")

// parseEnvelope reads what a peer has encoded. The entries share src's memory.
func parseEnvelope(from int, src []byte) (envelope, error) {
	var e envelope
	c := codec{buf: src, decoding: true}
	e.code(&c)
	if c.bad {
		return envelope{}, errMalformed
	}
	e.From = from
	if !e.extended {
		e.Knows = impliedVersion(e.Incarnation)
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

// extension codes a count and so many numbers. A later version may add some, which this one skips.
// Those that an earlier one did not send stay zero.
func (c *codec) extension(fields ...*uint64) {
	count := len(fields)
	codeNumber(c, &count, math.MaxUint8)
	c.numbers(fields[:min(count, len(fields))]...)
	for range count - len(fields) {
		c.numbers(new(uint64))
	}
}

func (c *codec) replicas(fields ...*int) {
	for _, field := range fields {
		shifted := *field - raft.None
		codeNumber(c, &shifted, raft.Size)
		*field = shifted + raft.None
	}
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
