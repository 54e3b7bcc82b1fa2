package table

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// ManyFresh is the number of series from which a Fresh part should soon be written to a file.
// Every scan looks at each of them, and the first sorts them, which takes about 50 ms at this size.
const ManyFresh = 1 << 17

// Fresh is the part of the table that is still in memory. It is safe for concurrent use.
type Fresh struct {
	first uint64

	mu    sync.RWMutex
	keys  []series.Key // by number; only appended to
	ids   map[series.ID]uint32
	text  []byte // the latest keys, with room for more
	bytes int64

	// Writes do not keep the keys in order. A reader catches up, and replaces the slices.
	sorting    sync.Mutex
	order      []uint32
	signatures []signature // by number
	shapes     shapes
}

// freshSeriesBytes is what a series costs beside its key: its places in keys, ids, order, signatures and shapes.
const freshSeriesBytes = 30 + 44 + 8 + 20 + 4

// NewFresh returns an empty part, whose first series will get the given number.
func NewFresh(first uint64) *Fresh { return &Fresh{first: first} }

// Add copies a key, and returns its new number.
func (f *Fresh) Add(id series.ID, key series.Key) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ids == nil {
		f.ids = make(map[series.ID]uint32)
	}
	if len(key) > cap(f.text)-len(f.text) {
		f.text = make([]byte, 0, max(len(key), min(2*cap(f.text), 32<<10)))
		f.bytes += int64(cap(f.text))
	}
	f.text = append(f.text, key...)
	f.ids[id] = uint32(len(f.keys))
	f.keys = append(f.keys, slices.Clip(f.text[len(f.text)-len(key):]))
	f.bytes += freshSeriesBytes
	return f.first + uint64(len(f.keys)) - 1
}

// Number returns the number of a series, or 0.
func (f *Fresh) Number(id series.ID) uint64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if i, found := f.ids[id]; found {
		return f.first + uint64(i)
	}
	return 0
}

// Key returns the key of a series, or nil.
func (f *Fresh) Key(number uint64) series.Key {
	keys := f.all()
	if number < f.first || number-f.first >= uint64(len(keys)) {
		return nil
	}
	return keys[number-f.first]
}

// Len returns the number of series.
func (f *Fresh) Len() int { return len(f.all()) }

// Numbers returns the first number, and the one that the next series will get.
func (f *Fresh) Numbers() (first, next uint64) { return f.first, f.first + uint64(f.Len()) }

// Bytes returns the memory that f holds.
func (f *Fresh) Bytes() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.bytes
}

func (f *Fresh) all() []series.Key {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.keys
}

// Cursor returns a cursor over the selected series that f holds now, or all if selection is nil.
func (f *Fresh) Cursor(selection *Selection) Cursor {
	f.sorting.Lock()
	defer f.sorting.Unlock()
	c := &freshCursor{first: f.first, keys: f.all(), selection: selection}
	if len(f.order) < len(c.keys) {
		f.order = extendOrder(f.order, c.keys)
	}
	if selection != nil {
		for _, key := range c.keys[len(f.signatures):] {
			f.signatures = append(f.signatures, signatureOf(key))
		}
	}
	if selection != nil && selection.listing != nil && selection.listing.followsShapes() {
		f.shapes.extend(c.keys)
		c.shapes, c.listed = f.shapes.of, make([]bool, len(f.shapes.first)+1)
	}
	c.order, c.signatures = f.order, f.signatures
	return c
}

// Sort does the sorting that the next Cursor would.
func (f *Fresh) Sort() { f.Cursor(nil) }

// extendOrder returns the order of all keys, given that of the first ones.
func extendOrder(old []uint32, keys []series.Key) []uint32 {
	compare := func(a, b uint32) int { return bytes.Compare(keys[a], keys[b]) }
	added := make([]sortEntry, len(keys)-len(old))
	for i := range added {
		added[i].index = uint32(len(old) + i)
	}
	sortByKey(added, keys, 0)
	order := make([]uint32, 0, len(keys))
	for _, next := range added {
		n, _ := slices.BinarySearchFunc(old, next.index, compare)
		order = append(append(order, old[:n]...), next.index)
		old = old[n:]
	}
	return append(order, old...)
}

// A sortEntry is the index of a key, and eight of the key's bytes as a number.
type sortEntry struct {
	word  uint64
	index uint32
}

// sortByKey sorts entries whose keys agree in their first depth bytes. Comparing two keys would miss the processor's cache
// twice. So it fetches the next eight bytes of each key once, sorts by those, and goes on within each run of equal ones.
func sortByKey(entries []sortEntry, keys []series.Key, depth int) {
	const few, maxDepth = 8, 1024
	isWhole := len(entries) > few && depth < maxDepth
	for i := 0; i < len(entries) && isWhole; i++ {
		key := keys[entries[i].index]
		if isWhole = len(key) >= depth+8; isWhole {
			entries[i].word = be.Uint64(key[depth:])
		}
	}
	if !isWhole {
		slices.SortFunc(entries, func(a, b sortEntry) int { return bytes.Compare(keys[a.index][depth:], keys[b.index][depth:]) })
		return
	}
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.word, b.word) })
	for len(entries) > 0 {
		run := 1
		for run < len(entries) && entries[run].word == entries[0].word {
			run++
		}
		if run > 1 {
			sortByKey(entries[:run], keys, depth+8)
		}
		entries = entries[run:]
	}
}

type freshCursor struct {
	first      uint64
	keys       []series.Key
	order      []uint32
	signatures []signature
	selection  *Selection
	subset     *Subset
	// listed says of which shapes a series has added nothing to the listing. shapes is nil if they do not tell.
	shapes []shape
	listed []bool

	next int // in order
	row  Row
}

// maxTests is how many keys a freshCursor tests before it stops at an unselected one.
const maxTests = 1024

func (*freshCursor) Close() {}

func (c *freshCursor) Row() *Row { return &c.row }

func (c *freshCursor) Narrow(subset *Subset) { c.subset = subset }

func (c *freshCursor) Seek(from, _ series.Key) error {
	c.next = c.search(from)
	return c.Next()
}

func (c *freshCursor) search(key series.Key) int {
	i, _ := slices.BinarySearchFunc(c.order, key, func(i uint32, key series.Key) int {
		return bytes.Compare(c.keys[i], key)
	})
	return i
}

func (c *freshCursor) Next() error {
	s := c.selection
	for tests := 0; c.next < len(c.order); {
		i := c.order[c.next]
		if c.next++; s == nil && c.subset == nil {
			c.prefetch()
		}
		if !c.subset.mayHave(c.first+uint64(i)) || c.shapes != nil && c.listed[c.shapes[i]] {
			continue
		}
		// Some keys are looked at whatever their signature, to see where the cursor stands to the span.
		if s != nil && c.next%256 != 1 && !s.sieve.passes(c.signatures[i]) {
			continue
		}
		key := c.keys[i]
		c.row = Row{Key: key, Number: c.first + uint64(i), Selected: s == nil || s.filter.Matches(key) && c.gains(i)}
		tests++
		switch {
		case c.row.Selected || tests == maxTests:
			return nil
		case s.span.behind(key):
			c.next = len(c.order)
		case s.span.ahead(key):
			c.next = c.search(s.span.from)
		}
	}
	c.row = Row{}
	return nil
}

// prefetch starts loading keys that the cursor will soon reach. In the order of keys, each is two cache misses away.
func (c *freshCursor) prefetch() {
	const ahead = 4
	if c.next+2*ahead < len(c.order) {
		vector.PrefetchAt(&c.keys[c.order[c.next+2*ahead]])
		vector.Prefetch(c.keys[c.order[c.next+ahead]])
	}
}

func (c *freshCursor) gains(i uint32) bool {
	gains := c.selection.listing.gains(c.keys[i])
	if !gains && c.shapes != nil && c.shapes[i] != noShape {
		c.listed[c.shapes[i]] = true
	}
	return gains
}
