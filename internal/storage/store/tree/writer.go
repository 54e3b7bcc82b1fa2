package tree

import (
	"math/bits"
	"slices"
)

// pageBytes is the size to which a page is filled, not counting its prefix. It
// is small because a scattered read pays for a whole page.
const pageBytes = 4 << 10

// A Sink appends blocks to a file. It keeps its own errors, and may change data.
type Sink interface{ Append(data []byte) Block }

// A Writer builds a tree from entries in rising order. Its pages may be
// interleaved with anything else in the file. It writes leaves in clusters, so
// that a walk over the tree can read many at once and nothing else with them.
type Writer struct {
	sink     Sink
	levels   []*draft
	entries  int64
	previous []byte // the last key added
	page     []byte

	clusterBytes int
	cluster      []heldLeaf
	held         []byte // the bound and the page of each leaf in cluster
}

type heldLeaf struct {
	boundBytes, pageBytes int
	ordinal               int64
}

// A draft is a page being filled. It holds keys as differences from the first,
// so that its memory follows the page's size however long the shared prefix is.
type draft struct {
	bound    []byte // the page's key in its parent
	first    []byte
	ordinal  int64
	prefix   int // shared by all keys
	fullSize int // of the entries, if they shared nothing
	entries  []draftEntry
	data     []byte
	largest  int // of this level's pages
}

type draftEntry struct{ shared, rest, value int }

// NewWriter returns a writer of an empty tree, which holds back up to clusterBytes of leaves.
func NewWriter(sink Sink, clusterBytes int) *Writer {
	return &Writer{sink: sink, clusterBytes: clusterBytes}
}

// Len returns the number of entries added.
func (w *Writer) Len() int64 { return w.entries }

// Add appends an entry, whose key must be shorter than 64 KiB.
func (w *Writer) Add(key, value []byte) {
	w.add(0, key, value, w.entries)
	w.previous = append(w.previous[:0], key...)
	w.entries++
}

func (w *Writer) add(level int, key, value []byte, ordinal int64) {
	if level == len(w.levels) {
		w.levels = append(w.levels, new(draft))
	}
	d := w.levels[level]
	size, shared := len(key)+len(value)+slotBytes, SharedPrefix(d.first, key)
	// An inner page takes two children whatever their size, so that the tree narrows.
	if n := len(d.entries); n > min(level, 1) && d.fullSize+size-(n+1)*min(d.prefix, shared) > pageBytes {
		w.promote(level)
	}
	if len(d.entries) == 0 {
		bound := key
		if level == 0 {
			bound = key[:min(SharedPrefix(w.previous, key)+1, len(key))]
		}
		d.bound, d.first = append(d.bound[:0], bound...), append(d.first[:0], key...)
		d.ordinal, d.prefix, shared = ordinal, len(key), len(key)
	}
	d.prefix, d.fullSize = min(d.prefix, shared), d.fullSize+size
	d.entries = append(d.entries, draftEntry{shared, len(key) - shared, len(value)})
	d.data = append(append(d.data, key[shared:]...), value...)
}

// promote ends a level's page.
func (w *Writer) promote(level int) {
	d := w.levels[level]
	size := len(d.bound) + d.fullSize - (len(d.entries)-1)*d.prefix + trailerBytes
	if level == 0 && len(w.held)+size > w.clusterBytes {
		w.release()
	}
	page := w.encode(d)
	if level > 0 || size > w.clusterBytes {
		w.write(level, d.bound, page, d.ordinal)
		return
	}
	w.held = append(append(slices.Grow(w.held, w.clusterBytes-len(w.held)), d.bound...), page...)
	w.cluster = append(w.cluster, heldLeaf{len(d.bound), len(page), d.ordinal})
}

// release writes the leaves that were held back.
func (w *Writer) release() {
	rest := w.held
	for _, leaf := range w.cluster {
		w.write(0, rest[:leaf.boundBytes], rest[leaf.boundBytes:][:leaf.pageBytes], leaf.ordinal)
		rest = rest[leaf.boundBytes+leaf.pageBytes:]
	}
	w.cluster, w.held = w.cluster[:0], w.held[:0]
}

// write appends a page to the file, and enters it in its parent.
func (w *Writer) write(level int, bound, page []byte, ordinal int64) {
	var child [childBytes]byte
	w.add(level+1, bound, le.AppendUint64(w.sink.Append(page).Append(child[:0]), uint64(ordinal)), ordinal)
}

// encode empties d into a page, which is valid until the next call.
func (w *Writer) encode(d *draft) []byte {
	out, data := w.page[:0], d.data
	out = append(out, d.first[:d.prefix]...)
	for _, e := range d.entries {
		out = append(append(out, d.first[d.prefix:e.shared]...), data[:e.rest+e.value]...)
		data = data[e.rest+e.value:]
	}
	end := d.prefix
	for _, e := range d.entries {
		suffix := e.shared - d.prefix + e.rest
		end += suffix + e.value
		out = le.AppendUint16(le.AppendUint32(out, uint32(end)), uint16(suffix))
	}
	w.page = le.AppendUint16(le.AppendUint16(out, uint16(d.prefix)), uint16(len(d.entries)))
	d.entries, d.data, d.fullSize, d.largest = d.entries[:0], d.data[:0], 0, max(d.largest, len(w.page))
	return w.page
}

// Finish writes the pages that are left.
func (w *Writer) Finish() Root {
	root := Root{Entries: w.entries}
	if w.entries == 0 {
		return root
	}
	top := 0
	for w.release(); top < len(w.levels)-1; top++ { // promoting may add a level
		w.promote(top)
		w.release()
	}
	root.Block, root.Height = w.sink.Append(w.encode(w.levels[top])), uint32(len(w.levels))
	for _, d := range w.levels {
		root.CursorBytes += uint32(d.largest * 9 / 8) // as disk.Resize rounds up
	}
	return root
}

// SharedPrefix returns the length of the longest prefix that a and b share.
func SharedPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if diff := le.Uint64(a[i:]) ^ le.Uint64(b[i:]); diff != 0 {
			return i + bits.TrailingZeros64(diff)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}
