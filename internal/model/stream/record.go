package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// Kind says what a record is.
type Kind uint8

const (
	// Piece is one chunk of a series, with its summary.
	Piece Kind = iota + 1
	// Digest is a Piece without its chunk.
	Digest
	// Name is a key alone: a series, a label name or a label value.
	Name
	// Progress says that nothing more will come for its key or any before it.
	Progress
	// Gap says that a shard is missing after its Position. It precedes every
	// record that lies beyond that position, and does not move the stream's cursor.
	Gap
	// Cell is what a subtree knows of one group of a PromQL aggregation, at a run of steps. Clients never see one.
	Cell
	// Edit opens a replica's stream, and gives its Standing, such as the last deletion or replacement that the
	// replica had applied by then, unless Request.KnownEdit stands for that. It has no position, and goes no
	// further than the leaf.
	Edit
	// Tallied answers a request with a Tally. Its key stands for its shard, and is no series.
	Tallied
	// Blocks stands for a run of Digest records, and has the position of the last. Its count is that of the digests.
	// Only a witness sends one, if Request.BlocksAfter allows it, and it goes no further than the leaf.
	Blocks
	// Unconfirmed says that a shard's records from here on may come from a single replica. It has no position.
	// Only a root makes one, for a client that has asked with AllowUnconfirmed.
	Unconfirmed
)

// A Record is one element of a stream, in the form that it has on the wire, so
// that the tiers can order and forward it without decoding it. It is a
// little-endian header, the key and the body.
type Record []byte

// Offsets in the header. Everything from atCount to the end of the key is the
// same in a Piece and in its Digest.
const (
	atKind      = 0  // uint8
	atContested = 1  // uint8
	atBodyLen   = 2  // uint16
	atCount     = 4  // uint16
	atKeyLen    = 6  // uint16
	atMinTime   = 8  // int64
	atMaxTime   = 16 // int64
	atSum       = 24 // uint64
	atNaNSum    = 32 // uint64

	// HeaderBytes is the size of a record without its key and body.
	HeaderBytes = 40
	// MaxRecordBytes is the size of the largest record.
	MaxRecordBytes = HeaderBytes + series.MaxKeyBytes + 1<<16
)

var le = binary.LittleEndian

// AppendPiece appends a Piece record to dst, given its encoded chunk.
func AppendPiece(dst []byte, key series.Key, summary chunk.Summary, encoded []byte) Record {
	return appendRecord(dst, Piece, key, summary, encoded)
}

// AppendDigest appends a Digest record to dst.
func AppendDigest(dst []byte, key series.Key, summary chunk.Summary) Record {
	return appendRecord(dst, Digest, key, summary, nil)
}

// AppendCell appends a Cell record to dst. Its summary has only the count of steps and their times.
func AppendCell(dst []byte, key series.Key, summary chunk.Summary, body []byte) Record {
	return appendRecord(dst, Cell, key, summary, body)
}

// AppendName appends a Name record to dst.
func AppendName(dst []byte, key series.Key) Record {
	return appendRecord(dst, Name, key, instant(series.EndOfSeries), nil)
}

// AppendProgress appends a Progress record to dst.
func AppendProgress(dst []byte, key series.Key) Record {
	return appendRecord(dst, Progress, key, instant(series.EndOfSeries), nil)
}

// AppendGap appends a Gap record to dst. The shard's data is whole up to after.
func AppendGap(dst []byte, shard int, after series.Cursor) Record {
	return appendRecord(dst, Gap, after.Key, instant(after.Time), le.AppendUint32(nil, uint32(shard)))
}

// AppendUnconfirmed appends an Unconfirmed record to dst.
func AppendUnconfirmed(dst []byte, shard int) Record {
	return appendRecord(dst, Unconfirmed, nil, chunk.Summary{}, le.AppendUint32(nil, uint32(shard)))
}

// AppendEdit appends an Edit record to dst, given the edit's index in the shard's log.
func AppendEdit(dst []byte, index uint64) Record {
	return appendRecord(dst, Edit, nil, chunk.Summary{Sum: index}, nil)
}

func instant(t int64) chunk.Summary { return chunk.Summary{MinTime: t, MaxTime: t} }

func appendRecord(dst []byte, kind Kind, key series.Key, s chunk.Summary, body []byte) Record {
	// The header is made in place. A copy of it would wait for these narrow stores.
	dst = slices.Grow(dst, HeaderBytes+len(key)+len(body))[:len(dst)+HeaderBytes]
	putHeader((*[HeaderBytes]byte)(dst[len(dst)-HeaderBytes:]), kind, len(key), s, len(body))
	return append(append(dst, key...), body...)
}

// BeginRecord appends the start of a Piece or a Digest to dst. The caller appends the chunk, if any, and then calls Finish.
func BeginRecord(dst []byte, key series.Key) []byte {
	return append(slices.Grow(dst, HeaderBytes+len(key))[:len(dst)+HeaderBytes], key...)
}

// Finish completes a record that BeginRecord has begun for key.
func (r Record) Finish(kind Kind, key series.Key, summary chunk.Summary) {
	putHeader((*[HeaderBytes]byte)(r), kind, len(key), summary, len(r)-HeaderBytes-len(key))
}

func putHeader(header *[HeaderBytes]byte, kind Kind, keyBytes int, s chunk.Summary, bodyBytes int) {
	header[atKind], header[atContested] = byte(kind), 0
	if s.Contested {
		header[atContested] = 1
	}
	le.PutUint16(header[atBodyLen:], uint16(bodyBytes))
	le.PutUint16(header[atCount:], uint16(s.Count))
	le.PutUint16(header[atKeyLen:], uint16(keyBytes))
	le.PutUint64(header[atMinTime:], uint64(s.MinTime))
	le.PutUint64(header[atMaxTime:], uint64(s.MaxTime))
	le.PutUint64(header[atSum:], s.Sum)
	le.PutUint64(header[atNaNSum:], s.NaNSum)
}

var errMalformed = errors.New("malformed record")

// Cut splits the first record off a run of records.
func Cut(records []byte) (first Record, rest []byte, err error) {
	if len(records) < HeaderBytes {
		return nil, nil, errMalformed
	}
	r := Record(records)
	body := int(le.Uint16(r[atBodyLen:]))
	size := r.keyEnd() + body
	if kind := r.Kind(); size > len(records) || kind != Piece && !isWellFormed(kind, body) {
		return nil, nil, errMalformed
	}
	return r[:size], records[size:], nil
}

func isWellFormed(kind Kind, bodyBytes int) bool {
	switch kind {
	case Gap, Unconfirmed:
		return bodyBytes == 4
	case Blocks:
		return bodyBytes > 0 && bodyBytes%blockBytes == 0
	default:
		return Piece <= kind && kind < Blocks
	}
}

// All yields each of a run of records. A malformed one ends it, with an error.
func All(records []byte) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for rest := records; len(rest) > 0; {
			record, after, err := Cut(rest)
			rest = after
			PrefetchHead(rest)
			if !yield(record, err) {
				return
			}
		}
	}
}

// PrefetchHead starts loading the header and the key of the first of a run of records. Each header
// says where the next one is, so a walk through a cold frame would wait for memory at every record.
func PrefetchHead(records []byte) {
	const usualHead = 256
	vector.Prefetch(records[:min(len(records), usualHead)])
}

// Kind returns what r is.
func (r Record) Kind() Kind { return Kind(r[atKind]) }

// Key returns r's series, sharing r's memory.
func (r Record) Key() series.Key { return series.Key(r[HeaderBytes:r.keyEnd()]) }

// Chunk returns a Piece's encoded samples.
func (r Record) Chunk() []byte { return r[r.keyEnd():] }

// Samples decodes a Piece, and checks it against its summary. The samples are
// valid until d is used again.
func (r Record) Samples(d *chunk.Decoder) (chunk.Samples, error) {
	samples, summary, err := d.DecodeAndSummarize(r.Chunk())
	if err := r.check(summary, err); err != nil {
		return chunk.Samples{}, err
	}
	return samples, nil
}

// Scaled is Samples in the form of chunk.Decoder.DecodeScaled.
func (r Record) Scaled(d *chunk.Decoder) (chunk.Scaled, []float64, error) {
	scaled, values, summary, err := d.DecodeScaled(r.Chunk())
	if err := r.check(summary, err); err != nil {
		return chunk.Scaled{}, nil, err
	}
	return scaled, values, nil
}

// Verify is Samples for a caller that has no use for them.
func (r Record) Verify(d *chunk.Decoder) error { return r.check(d.Summarize(r.Chunk())) }

// check judges the outcome of decoding r.
func (r Record) check(got chunk.Summary, err error) error {
	if err != nil {
		return fmt.Errorf("series %.200v: %w", r.Key(), err)
	}
	if want := r.Summary(); got != want {
		return fmt.Errorf("series %.200v: the samples from %d to %d do not match their checksum",
			r.Key(), want.MinTime, want.MaxTime)
	}
	return nil
}

// Shard returns the shard that a Gap or an Unconfirmed record names.
func (r Record) Shard() int { return int(le.Uint32(r[r.keyEnd():])) }

// EditIndex returns the index that an Edit names.
func (r Record) EditIndex() uint64 { return le.Uint64(r[atSum:]) }

// Summary describes the samples of a Piece or Digest.
func (r Record) Summary() chunk.Summary {
	return chunk.Summary{
		Count:     int(le.Uint16(r[atCount:])),
		MinTime:   int64(le.Uint64(r[atMinTime:])),
		MaxTime:   int64(le.Uint64(r[atMaxTime:])),
		Sum:       le.Uint64(r[atSum:]),
		NaNSum:    le.Uint64(r[atNaNSum:]),
		Contested: r.Contested(),
	}
}

// Contested reports whether r holds a value that its replica does not know.
func (r Record) Contested() bool { return r[atContested] != 0 }

// First returns the position of r's first sample, by which records are ordered.
func (r Record) First() series.Cursor {
	return series.Cursor{Key: r.Key(), Time: int64(le.Uint64(r[atMinTime:]))}
}

// Position returns the cursor that covers r and nothing after it.
func (r Record) Position() series.Cursor {
	return series.Cursor{Key: r.Key(), Time: int64(le.Uint64(r[atMaxTime:]))}
}

// Agrees reports whether two records have the same key and summary.
func (r Record) Agrees(other Record) bool {
	return bytes.Equal(r[atCount:r.keyEnd()], other[atCount:other.keyEnd()])
}

func (r Record) keyEnd() int { return HeaderBytes + int(le.Uint16(r[atKeyLen:])) }
