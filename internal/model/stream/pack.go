package stream

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Among packed records a head, which is the header and the key of a piece or a digest, is written as its
// difference from the one before. Sorted series differ in the ends of a few labels, so this is as small
// as a general compressor makes it, and needs no memory. Version 2 of the format native has this form.
const (
	// packedMark is a packed head's first byte. Any other record begins with its kind.
	packedMark = 0x80
	// These are added to packedMark.
	hasNaNSum, isDigest = 0x01, 0x02
	// packedName is the first byte of a packed Name, whose key is relative to that of the Name before it. Only links have those.
	packedName = packedMark | 0x04
	// LeastSaved is what Pack saves if it saves anything.
	LeastSaved = 4
	// maxFieldValue is the most that a length or a count in a header can be.
	maxFieldValue = 1<<16 - 1
)

// A head is what a packed piece is relative to.
type head struct {
	key     series.Key
	summary chunk.Summary
}

func (h *head) span() int64 { return h.summary.MaxTime - h.summary.MinTime }

// Pack overwrites well-formed records with their packed form, and returns that.
// If it would be no smaller, it returns them untouched.
func Pack(records []byte) []byte { return pack(records, false) }

// PackWithNames is Pack for links between nodes. It also packs names, which the native format does not allow.
func PackWithNames(records []byte) []byte { return pack(records, true) }

func pack(records []byte, withNames bool) []byte {
	// A piece's key must stay in place until the next head has been made from it. So the loop
	// holds back what it owes: one packed head, and the bytes after it that it has passed over.
	var (
		spaces   [2][128]byte
		owed     = spaces[0][:0]
		next     = spaces[1][:0]
		passed   int // where those bytes begin
		previous head
		lastName series.Key
	)
	out := records[:0]
	for at, rest := 0, records; len(rest) > 0; at = len(records) - len(rest) {
		record, after, err := Cut(rest)
		if err != nil {
			break // the reader will refuse it
		}
		rest = after
		isName := withNames && record.Kind() == Name
		if !isName && !record.hasSummary() {
			continue
		}
		current := head{record.Key(), record.Summary()}
		headBytes := len(record) - len(record.Chunk())
		if isName {
			next = appendKey(append(next[:0], packedName), lastName, current.key)
			lastName, previous.key = append(lastName[:0], current.key...), slices.Clone(previous.key) // which out may soon overwrite
		} else {
			next = appendHead(next[:0], record.Kind(), &previous, &current, len(record.Chunk()))
			previous = current
		}
		if len(next)+LeastSaved > headBytes || !isPackable(&current) {
			continue
		}
		out = append(append(out, owed...), records[passed:at]...)
		owed, next, passed = next, owed, at+headBytes
	}
	if passed == 0 {
		return records
	}
	return append(append(out, owed...), records[passed:]...)
}

func (r Record) hasSummary() bool { return r.Kind() == Piece || r.Kind() == Digest }

func isPackable(h *head) bool { return !h.summary.Contested && bytes.HasSuffix(h.key, []byte{0}) }

func appendHead(dst []byte, kind Kind, previous, h *head, bodyBytes int) []byte {
	mark := len(dst)
	dst = le.AppendUint64(append(dst, packedMark), h.summary.Sum)
	if kind == Digest {
		dst[mark] |= isDigest
	}
	if h.summary.NaNSum != 0 {
		dst[mark] |= hasNaNSum
		dst = le.AppendUint64(dst, h.summary.NaNSum)
	}
	dst = binary.AppendUvarint(dst, uint64(bodyBytes))
	dst = binary.AppendVarint(dst, int64(h.summary.Count-previous.summary.Count))
	dst = binary.AppendVarint(dst, h.summary.MinTime-previous.summary.MinTime)
	dst = binary.AppendVarint(dst, h.span()-previous.span())
	return appendKey(dst, previous.key, h.key)
}

// appendKey writes a key's length, and then by turns how many bytes the old key has too, and the rest of a name or value.
func appendKey(dst, old, key []byte) []byte {
	dst = binary.AppendVarint(dst, int64(len(key)-len(old)))
	for len(key) > 0 {
		same := commonPrefix(key, old)
		dst = binary.AppendUvarint(dst, uint64(same))
		key, old = key[same:], old[same:]
		n := fieldLen(key)
		if n <= word && len(key) >= word {
			dst = le.AppendUint64(dst, le.Uint64(key))[:len(dst)+n]
		} else {
			dst = append(dst, key[:n]...)
		}
		key, old = key[n:], old[fieldLen(old):]
	}
	return dst
}

// Keys differ in a few bytes here and there. A loop over those, or a call, would cost more than the work, so they go by the word.
const word = 8

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+word <= limit; n += word {
		if differs := le.Uint64(a[n:n+word]) ^ le.Uint64(b[n:n+word]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// fieldLen returns how many bytes of b there are up to and with its first zero, or in all if it has none.
func fieldLen(b []byte) int {
	if len(b) >= word {
		if n := throughZero(le.Uint64(b)); n <= word {
			return n
		}
	}
	if i := bytes.IndexByte(b, 0); i >= 0 {
		return i + 1
	}
	return len(b)
}

// throughZero is fieldLen for a word, but returns more than its size if it has no zero.
func throughZero(w uint64) int {
	return bits.TrailingZeros64((w-0x0101010101010101)&^w&0x8080808080808080)/8 + 1
}

// Unpack fills dst with the records that Pack has packed, and reports whether they have exactly its size.
// packed need not be trusted. It may be the end of dst: heads only grow, so no record overwrites a later one.
func Unpack(dst, packed []byte) bool {
	u := unpacker{Reader: varint.Reader{Rest: packed}, out: dst[:0:len(dst)]}
	for len(u.Rest) > 0 {
		u.record()
	}
	return !u.Failed && len(u.out) == len(dst)
}

// An unpacker moves records from its Reader to out, which it never grows.
type unpacker struct {
	varint.Reader
	out      []byte
	previous head       // its key is a copy, which is edited into the next
	lastName series.Key // likewise
}

func (u *unpacker) record() {
	if u.Rest[0]&^(hasNaNSum|isDigest) == packedMark {
		u.piece()
		return
	}
	if u.Rest[0] == packedName {
		u.name()
		return
	}
	record, rest, err := Cut(u.Rest)
	if err != nil || len(record) > cap(u.out)-len(u.out) {
		u.Fail()
		return
	}
	u.Rest, u.out = rest, append(u.out, record...)
	if record = u.out[len(u.out)-len(record):]; record.hasSummary() {
		u.previous = head{append(u.previous.key[:0], record.Key()...), record.Summary()}
	} else if record.Kind() == Name {
		u.lastName = append(u.lastName[:0], record.Key()...)
	}
}

func (u *unpacker) name() {
	u.Bytes(1)
	keyBytes := uint64(int64(len(u.lastName)) + u.Varint())
	if keyBytes > maxFieldValue || HeaderBytes+keyBytes > uint64(cap(u.out)-len(u.out)) {
		u.Fail()
		return
	}
	if u.readKey(&u.lastName, int(keyBytes)); !u.Failed {
		u.out = AppendName(u.out, u.lastName)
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

	room := uint64(cap(u.out) - len(u.out))
	if max(bodyBytes, keyBytes, uint64(summary.Count)) > maxFieldValue || HeaderBytes+keyBytes+bodyBytes > room {
		u.Fail()
		return
	}
	u.readKey(&u.previous.key, int(keyBytes))
	body := u.Bytes(bodyBytes)
	if u.Failed {
		return
	}
	kind := Piece
	if mark&isDigest != 0 {
		kind = Digest
	}
	u.out, u.previous.summary = appendRecord(u.out, kind, u.previous.key, summary, body), summary
}

// readKey edits the previous key into the next.
func (u *unpacker) readKey(previous *series.Key, size int) {
	key, at := *previous, 0
	for at < size && !u.Failed {
		same := u.Uvarint()
		if same > uint64(len(key)-at) {
			u.Fail()
			return
		}
		if at += int(same); at >= size {
			break
		}
		if len(u.Rest) >= word && len(key)-at >= word {
			fresh, old := le.Uint64(u.Rest), le.Uint64(key[at:])
			if n := throughZero(fresh); n <= word && n == throughZero(old) {
				kept := ^uint64(0) << (8 * n)
				le.PutUint64(key[at:], fresh&^kept|old&kept)
				u.Rest, at = u.Rest[n:], at+n
				continue
			}
		}
		field := u.Bytes(uint64(fieldLen(u.Rest)))
		key = slices.Replace(key, at, at+fieldLen(key[at:]), field...)
		at += len(field)
	}
	if *previous = key[:at]; at != size {
		u.Fail()
	}
}

func (u *unpacker) uint64() uint64 {
	if b := u.Bytes(8); b != nil {
		return le.Uint64(b)
	}
	return 0
}
