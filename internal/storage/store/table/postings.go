package table

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// Postings are kept for each group of consecutive series. A group's postings are
// sorted in memory as they are written, and a selector is evaluated to a bitmap
// of one group at a time, so neither side needs memory for the whole file.
//
// A group is named by the big-endian ordinal of its last series in the tree of keys.
// In the tree of postings, that name alone leads to the uint64 ordinal of its first
// series. Followed by a label, encoded as in a key, it leads to the series that
// have the label. They are listed as runs: the uvarint 2×gap, or 2×gap+1 and the
// uvarint length of a run of more than one.
const (
	groupSpan      = 1 << 15
	groupNameBytes = 8
)

// A bitmap is a set of a group's series.
type bitmap [groupSpan / 64]uint64

// cutRun splits the run that follows the place at off an encoded list. Its end is beyond groupSpan if it is malformed.
func cutRun(list []byte, at uint64) (start, end uint64, rest []byte) {
	gap, n := binary.Uvarint(list)
	length, m := uint64(1), 0
	if n > 0 && gap&1 == 1 {
		length, m = binary.Uvarint(list[n:])
	}
	if n <= 0 || m < 0 || length > groupSpan {
		return 0, groupSpan + 1, nil
	}
	return at + gap>>1, at + gap>>1 + length, list[n+m:]
}

// addList adds an encoded list, and reports whether it was well formed.
func (b *bitmap) addList(list []byte) bool {
	var at, end uint64
	for len(list) > 0 {
		if at, end, list = cutRun(list, end); end > groupSpan {
			return false
		}
		for at < end {
			step := min(end-at, 64-at%64)
			b[at/64] |= (1<<step - 1) << (at % 64)
			at += step
		}
	}
	return true
}

// mayMeet is false if an encoded list is well formed, and has no member of b.
func (b *bitmap) mayMeet(list []byte) bool {
	var at, end uint64
	for len(list) > 0 {
		if at, end, list = cutRun(list, end); end > groupSpan {
			return true
		}
		for at < end {
			step := min(end-at, 64-at%64)
			if b[at/64]&((1<<step-1)<<(at%64)) != 0 {
				return true
			}
			at += step
		}
	}
	return false
}

func (b *bitmap) intersect(other *bitmap) {
	for i, word := range other {
		b[i] &= word
	}
}

// next returns the first member from i on, or groupSpan.
func (b *bitmap) next(i int64) int64 {
	for ; i < groupSpan; i = i/64*64 + 64 {
		if word := b[i/64] >> (i % 64); word != 0 {
			return i + int64(bits.TrailingZeros64(word))
		}
	}
	return groupSpan
}

// A posting is a label's list while it is built.
type posting struct {
	label      string
	list       []byte
	written    int32 // the end of the last run in list
	start, end int32 // the run that is still open
}

const postingBytes = 128 // with its place in the map

func (p *posting) closeRun() {
	gap := uint64(p.start-p.written) << 1
	switch length := p.end - p.start; {
	case length == 1:
		p.list = binary.AppendUvarint(p.list, gap)
	case length > 1:
		p.list = binary.AppendUvarint(binary.AppendUvarint(p.list, gap|1), uint64(length))
	}
	p.written = p.end
}

type postingsWriter struct {
	tree        *tree.Writer
	maxBytes    int64
	bytes       int64
	first, last int64
	byLabel     map[string]*posting
	all         []*posting
	previous    []*posting // those of the series before, which mostly has the same labels
	key         []byte
	copies      [][]byte // of long labels
	usedCopies  int
}

func (w *postingsWriter) add(key series.Key, ordinal int64) {
	if ordinal-w.first >= groupSpan || w.bytes > w.maxBytes {
		w.flush()
	}
	if len(w.all) == 0 {
		w.first = ordinal
	}
	w.last = ordinal
	at := int32(ordinal - w.first)
	if piece.InSample(key) {
		w.enter(w.find(series.Key(piece.SampleLabel)), at)
	}
	for i := 0; len(key) > 0; i++ {
		if i == len(w.previous) {
			w.previous = append(w.previous, w.find(key))
		} else if label := w.previous[i].label; len(key) < len(label) || string(key[:len(label)]) != label {
			w.previous[i] = w.find(key)
		}
		w.enter(w.previous[i], at)
		key = key[len(w.previous[i].label):]
	}
}

// enter adds the group's series with the given number to p.
func (w *postingsWriter) enter(p *posting, at int32) {
	if p.end != at {
		p.closeRun()
		p.start = at
		w.bytes += 4
	}
	p.end = at + 1
}

// find returns the posting of key's first label.
func (w *postingsWriter) find(key series.Key) *posting {
	label, _ := key.CutLabel()
	p := w.byLabel[string(label)]
	if p == nil {
		p = &posting{label: w.copyLabel(label)}
		w.byLabel[p.label], w.all = p, append(w.all, p)
		w.bytes += postingBytes + int64(len(label))
	}
	return p
}

// copyLabel returns a string that is valid until the next flush. Long labels reuse their memory:
// as garbage, they would double what a seal of such series holds before the collector could follow.
func (w *postingsWriter) copyLabel(label []byte) string {
	const longLabel = 4 << 10
	if len(label) < longLabel {
		return string(label)
	}
	if w.usedCopies == len(w.copies) {
		w.copies = append(w.copies, nil)
	}
	w.copies[w.usedCopies] = append(w.copies[w.usedCopies][:0], label...)
	copied := w.copies[w.usedCopies]
	w.usedCopies++
	w.bytes += int64(cap(copied) - len(copied))
	return unsafe.String(&copied[0], len(copied))
}

func (w *postingsWriter) flush() {
	if len(w.all) == 0 {
		return
	}
	w.key = be.AppendUint64(w.key[:0], uint64(w.last))
	w.tree.Add(w.key, le.AppendUint64(nil, uint64(w.first)))
	slices.SortFunc(w.all, func(a, b *posting) int { return strings.Compare(a.label, b.label) })
	for _, p := range w.all {
		p.closeRun()
		w.key = append(w.key[:groupNameBytes], p.label...)
		w.tree.Add(w.key, p.list)
	}
	clear(w.byLabel)
	clear(w.all)
	clear(w.copies[w.usedCopies:])
	w.usedCopies = 0
	w.all, w.previous, w.bytes = w.all[:0], w.previous[:0], 0
}
