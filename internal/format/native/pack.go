package native

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// In a Packed frame a piece's head, which is its header and its key, is written as
// its difference from the piece before. Sorted series differ in the ends of a few
// labels, so this is as small as a general compressor makes it, and needs no memory.
const (
	// packedMark is a packed piece's first byte. Any other record begins with its kind.
	packedMark = 0x80
	// hasNaNSum, added to packedMark, says that the head has that sum.
	hasNaNSum = 0x01
	// sizeBytes is the size of the number that ends a Packed frame: the size of its records when unpacked.
	sizeBytes = 4
)

// A head is what a packed piece is relative to.
type head struct {
	key     series.Key
	summary chunk.Summary
}

func (h *head) span() int64 { return h.summary.MaxTime - h.summary.MinTime }

// Pack overwrites well-formed records with the payload of a Packed frame, and returns
// it. If that would be no smaller, it returns them untouched, as a Records frame.
func Pack(records []byte) (kind Kind, payload []byte) {
	// A piece's key must stay in place until the next head has been made from it. So the loop
	// holds back what it owes: one packed head, and the bytes after it that it has passed over.
	var (
		spaces   [2][128]byte
		owed     = spaces[0][:0]
		next     = spaces[1][:0]
		passed   int // where those bytes begin
		previous head
	)
	out := records[:0]
	for at, rest := 0, records; len(rest) > 0; at = len(records) - len(rest) {
		record, after, err := stream.Cut(rest)
		if err != nil {
			break // the reader will refuse it
		}
		rest = after
		if record.Kind() != stream.Piece {
			continue
		}
		current := head{record.Key(), record.Summary()}
		headBytes := len(record) - len(record.Chunk())
		next = appendHead(next[:0], &previous, &current, len(record.Chunk()))
		previous = current
		if len(next)+sizeBytes > headBytes || !isPackable(&current) {
			continue
		}
		out = append(append(out, owed...), records[passed:at]...)
		owed, next, passed = next, owed, at+headBytes
	}
	if passed == 0 {
		return Records, records
	}
	out = append(append(out, owed...), records[passed:]...)
	return Packed, le.AppendUint32(out, uint32(len(records)))
}

func isPackable(h *head) bool { return !h.summary.Contested && bytes.HasSuffix(h.key, []byte{0}) }

func appendHead(dst []byte, previous, h *head, bodyBytes int) []byte {
	mark := len(dst)
	dst = le.AppendUint64(append(dst, packedMark), h.summary.Sum)
	if h.summary.NaNSum != 0 {
		dst[mark] |= hasNaNSum
		dst = le.AppendUint64(dst, h.summary.NaNSum)
	}
	dst = binary.AppendUvarint(dst, uint64(bodyBytes))
	dst = binary.AppendVarint(dst, int64(h.summary.Count-previous.summary.Count))
	dst = binary.AppendVarint(dst, h.summary.MinTime-previous.summary.MinTime)
	dst = binary.AppendVarint(dst, h.span()-previous.span())
	dst = binary.AppendVarint(dst, int64(len(h.key)-len(previous.key)))

	// The key is by turns bytes that the previous key has, and the rest of a name or value.
	for key, old := []byte(h.key), []byte(previous.key); len(key) > 0; {
		same := commonPrefix(key, old)
		dst = binary.AppendUvarint(dst, uint64(same))
		key, old = key[same:], old[same:]
		n := fieldLen(key)
		dst = append(dst, key[:n]...)
		key, old = key[n:], old[fieldLen(old):]
	}
	return dst
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for n+8 <= limit && le.Uint64(a[n:]) == le.Uint64(b[n:]) {
		n += 8
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// fieldLen returns how many bytes of b there are up to and with its first zero, or in all if it has none.
func fieldLen(b []byte) int {
	for i, c := range b { // few bytes, for which bytes.IndexByte is slower
		if c == 0 {
			return i + 1
		}
	}
	return len(b)
}

var errBadPacking = fmt.Errorf("%w: its records do not unpack", ErrDamaged)

// unpack returns the records of a Packed frame, which need not be trusted.
func unpack(payload []byte) (*flow.Buffer, error) {
	end := len(payload) - sizeBytes
	if end < 0 || le.Uint32(payload[end:]) > maxRecordsBytes {
		return nil, errBadPacking
	}
	size := int(le.Uint32(payload[end:]))
	buffer := flow.NewBuffer(size)
	u := unpacker{Reader: varint.Reader{Rest: payload[:end]}, out: buffer.Bytes[:0:size]}
	for len(u.Rest) > 0 {
		u.record()
	}
	if u.Failed || len(u.out) != size {
		buffer.Release()
		return nil, errBadPacking
	}
	buffer.Bytes = buffer.Bytes[:size]
	return buffer, nil
}

// An unpacker moves records from its Reader to out, which it never grows.
type unpacker struct {
	varint.Reader
	out      []byte
	previous head
	key      series.Key
}

func (u *unpacker) record() {
	if u.Rest[0]&^hasNaNSum == packedMark {
		u.piece()
		return
	}
	record, rest, err := stream.Cut(u.Rest)
	if err != nil || len(record) > cap(u.out)-len(u.out) {
		u.Fail()
		return
	}
	u.Rest, u.out = rest, append(u.out, record...)
	if record.Kind() == stream.Piece {
		u.previous = head{record.Key(), record.Summary()}
	}
}

func (u *unpacker) piece() {
	var summary chunk.Summary
	mark := u.Bytes(1)[0]
	summary.Sum = u.uint64()
	if mark&hasNaNSum != 0 {
		summary.NaNSum = u.uint64()
	}
	bodyBytes := u.Uvarint()
	summary.Count = u.previous.summary.Count + int(u.Varint())
	summary.MinTime = u.previous.summary.MinTime + u.Varint()
	summary.MaxTime = summary.MinTime + u.previous.span() + u.Varint()
	keyBytes := uint64(int64(len(u.previous.key)) + u.Varint())

	const most = 1<<16 - 1
	room := uint64(cap(u.out) - len(u.out))
	if max(bodyBytes, keyBytes, uint64(summary.Count)) > most || stream.HeaderBytes+keyBytes+bodyBytes > room {
		u.Fail()
		return
	}
	u.readKey(int(keyBytes))
	body := u.Bytes(bodyBytes)
	if u.Failed {
		return
	}
	start := len(u.out)
	u.out = stream.AppendPiece(u.out, u.key, summary, body)
	u.previous = head{stream.Record(u.out[start:]).Key(), summary}
}

func (u *unpacker) readKey(size int) {
	key, old := u.key[:0], []byte(u.previous.key)
	for len(key) < size && !u.Failed {
		same := u.Uvarint()
		if same > uint64(len(old)) {
			u.Fail()
			return
		}
		key, old = append(key, old[:same]...), old[same:]
		if len(key) < size {
			key = append(key, u.Bytes(uint64(fieldLen(u.Rest)))...)
			old = old[fieldLen(old):]
		}
	}
	u.key = key
	if len(key) != size {
		u.Fail()
	}
}

func (u *unpacker) uint64() uint64 {
	if b := u.Bytes(8); b != nil {
		return le.Uint64(b)
	}
	return 0
}
