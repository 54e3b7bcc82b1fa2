package query

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// unionBytes is the size of a union in use.
const unionBytes = 288 << 10

// A union is the scratch space in which a leaf unites replicas that differ.
type union struct {
	decoders [3]chunk.Decoder
	samples  chunk.Samples
	encoder  chunk.Encoder
	encoded  []byte
}

var unions = sync.Pool{New: func() any { return new(union) }}

// unite returns one piece with the samples of a and b that follow the cursor, as
// far as both reach. Either may be nil.
func (q *quorum) unite(a, b stream.Record) (stream.Record, error) {
	u, _ := unions.Get().(*union)
	defer unions.Put(u)

	var key series.Key
	var sides [2]chunk.Samples
	from, to := int64(math.MinInt64), int64(math.MaxInt64)
	for i, record := range [...]stream.Record{a, b} {
		if record == nil {
			continue
		}
		var err error
		if sides[i], err = record.Samples(&u.decoders[i]); err != nil {
			return nil, err
		}
		key, to = record.Key(), min(to, record.Position().Time)
	}
	if bytes.Equal(key, q.cursor.Key) {
		from = q.cursor.Time + 1
	}
	third := arbiter{quorum: q, key: key, to: to, decoder: &u.decoders[2]}
	defer func() { third.input.Close() }()
	if err := u.merge(sides[0].Between(from, to), sides[1].Between(from, to), &third); err != nil {
		return nil, err
	}

	u.encoded = u.encoder.Append(u.encoded[:0], u.samples)
	size := flow.BufferSize(stream.HeaderBytes + len(key) + len(u.encoded))
	if err := q.run.account.Require(size); err != nil {
		return nil, err
	}
	q.united = flow.NewBuffer(size)
	return stream.AppendPiece(q.united.Bytes, key, u.samples.Summarize(), u.encoded), nil
}

// merge fills u.samples with up to a chunk of the union of a and b.
func (u *union) merge(a, b chunk.Samples, third *arbiter) error {
	u.samples.Reset()
	for i, j := 0, 0; (i < a.Len() || j < b.Len()) && u.samples.Len() < chunk.MaxSamples; {
		t := int64(math.MaxInt64)
		if i < a.Len() {
			t = a.Times[i]
		}
		if j < b.Len() {
			t = min(t, b.Times[j])
		}
		var votes ballot
		if i < a.Len() && a.Times[i] == t {
			votes.cast(a.Values[i])
			i++
		}
		if j < b.Len() && b.Times[j] == t {
			votes.cast(b.Values[j])
			j++
		}
		value := votes.bits[0]
		if !votes.isUnanimous() {
			var err error
			if value, err = third.decide(t, votes); err != nil {
				return err
			}
		}
		u.samples.Append(t, math.Float64frombits(value))
	}
	return nil
}

// A ballot holds the values that replicas have for one sample. A replica that
// lacks the sample casts no vote.
type ballot struct {
	bits      [3]uint64
	n         int
	contested bool // some replica once had a value, and no longer knows which
}

func (b *ballot) cast(v float64) {
	if bits := math.Float64bits(v); bits == series.ContestedNaN {
		b.contested = true
	} else {
		b.bits[b.n] = bits
		b.n++
	}
}

// isUnanimous is about two replicas. If it holds, no other value is on two of the three.
func (b *ballot) isUnanimous() bool { return !b.contested && (b.n == 1 || b.bits[0] == b.bits[1]) }

// winner is about all three. A saved value is on two of them, unless one forgot it.
// This is the reader's half of the rule by which replicas repair each other (replica/quorum).
func (b *ballot) winner() (bits uint64, known bool) {
	lowest := b.bits[0]
	for i, vote := range b.bits[:b.n] {
		if slices.Contains(b.bits[:i], vote) {
			return vote, true
		}
		lowest = min(lowest, vote)
	}
	return lowest, !b.contested
}

// An arbiter reads one series from the third replica, once a conflict calls for it.
type arbiter struct {
	quorum  *quorum
	key     series.Key
	to      int64
	decoder *chunk.Decoder

	input   *input
	samples chunk.Samples
	reaches int64 // the time up to which samples is all that the replica has
}

// decide returns the value at t, given the votes of the other two replicas. Times must rise.
func (a *arbiter) decide(t int64, votes ballot) (uint64, error) {
	if err := a.seek(t); err != nil {
		cause := *fault.From(err)
		cause.Message = fmt.Sprintf("two replicas differ on %s at %d: %s", a.key, t, cause.Message)
		return 0, &cause
	}
	if at := a.samples.Between(t, t); at.Len() > 0 {
		votes.cast(at.Values[0])
	}
	bits, known := votes.winner()
	if !known {
		return 0, fault.New(fault.Internal, "the value of %s at %d is contested: a replica lost it and the others disagree; choose one with `sluice settle`", a.key, t)
	}
	return bits, nil
}

func (a *arbiter) seek(t int64) error {
	if q := a.quorum; a.input == nil {
		req := q.req
		req.After, req.Through, req.End = series.Cursor{Key: a.key, Time: t - 1}, a.key, a.to
		a.input, a.reaches = q.run.openInput(req, q.route, q.data, q.second()), t-1
	}
	for a.reaches < t {
		record, err := a.input.peek()
		if err != nil {
			return err
		}
		if record == nil || record.Kind() != stream.Piece {
			a.samples, a.reaches = chunk.Samples{}, math.MaxInt64
			break
		}
		if a.samples, err = record.Samples(a.decoder); err != nil {
			return err
		}
		a.reaches = record.Position().Time
		a.input.pop()
	}
	return nil
}
