package version

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A tombstoneIndex finds the tombstones that may match a series, without trying each. Most deletions spell out
// something of a label, such as a meter's name or its beginning. So it files each selector under the clues
// that it gives for one label, and a series is tried only on those that are filed under a part of its values.
type tombstoneIndex struct {
	labels  []*indexedLabel // in the order of keys
	unfiled []int32         // these are tried on every series
}

// A filing is one way to file a selector: each series that it picks fits one of some clues, in one label.
type filing struct {
	label string
	shapes
	hashes []uint32 // of the clues' texts
}

// shapes say which parts of a value have to be looked up.
type shapes struct {
	whole bool
	// These have a bit for each length.
	atStart, anywhere uint64
}

// filingsOf returns the ways to file a selector, the one that is likely to fit the fewest series first.
func filingsOf(matchers []*selector.Compiled) (filings []filing) {
	for _, m := range matchers {
		for _, clues := range m.Clues() {
			f := filing{label: m.Name, hashes: make([]uint32, len(clues))}
			for i, clue := range clues {
				f.hashes[i] = uint32(xxhash.Sum64String(clue.Text))
				switch clue.Place {
				case selector.Whole:
					f.whole = true
				case selector.Start:
					f.atStart |= 1 << len(clue.Text)
				case selector.Anywhere:
					f.anywhere |= 1 << len(clue.Text)
				}
			}
			filings = append(filings, f)
		}
	}
	slices.SortStableFunc(filings, func(a, b filing) int { return cmp.Compare(a.vagueness(), b.vagueness()) })
	return filings
}

func (f *filing) vagueness() int {
	switch {
	case f.anywhere != 0:
		return 3
	case f.label == "__name__":
		return 2
	case f.atStart != 0:
		return 1
	default:
		return 0
	}
}

// An indexedLabel is a hash table of what is filed under one name.
type indexedLabel struct {
	name series.Key // as a field
	shapes
	// filter has a word for each bucket, with two bits for each of its hashes. It is small enough to stay in a cache.
	filter  []uint64
	starts  []int32 // of the buckets in entries, and then their end
	entries []indexEntry
}

type indexEntry struct {
	hash      uint32
	tombstone int32
}

const (
	entriesPerBucket = 4
	// clueBytes is what a clue takes in its filing, and in three indexes: the present one, and those that jobs still use.
	clueBytes = 4 + 3*(8+12/entriesPerBucket)
)

// A choice is the filing that an index uses for one of a tombstone's selectors.
type choice struct {
	*filing
	tombstone int32
}

func newTombstoneIndex(all []*Tombstone) *tombstoneIndex {
	// A clue that many selectors give, such as a metric's name, would leave many to try.
	type clue struct {
		label string
		hash  uint32
	}
	uses := make(map[clue]int)
	for _, t := range all {
		for _, filings := range t.filings {
			for _, f := range filings {
				uses[clue{f.label, f.hashes[0]}]++
			}
		}
	}
	byUses := func(a, b filing) int { return uses[clue{a.label, a.hashes[0]}] - uses[clue{b.label, b.hashes[0]}] }

	x, chosen := new(tombstoneIndex), make(map[string][]choice)
	for i, t := range all {
		if slices.ContainsFunc(t.filings, func(filings []filing) bool { return len(filings) == 0 }) {
			x.unfiled = append(x.unfiled, int32(i))
			continue
		}
		for _, filings := range t.filings {
			rarest := slices.MinFunc(filings, byUses)
			chosen[rarest.label] = append(chosen[rarest.label], choice{&rarest, int32(i)})
		}
	}
	for name, choices := range chosen {
		x.labels = append(x.labels, newIndexedLabel(name, choices))
	}
	slices.SortFunc(x.labels, func(a, b *indexedLabel) int { return bytes.Compare(a.name, b.name) })
	return x
}

// newIndexedLabel sorts by counting, since each deletion and each purge needs a new index.
func newIndexedLabel(name string, choices []choice) *indexedLabel {
	l, count := &indexedLabel{name: series.AppendField(nil, name)}, 0
	for _, c := range choices {
		l.shapes = shapes{l.whole || c.whole, l.atStart | c.atStart, l.anywhere | c.anywhere}
		count += len(c.hashes)
	}
	buckets := count/entriesPerBucket + 1
	l.filter, l.starts, l.entries = make([]uint64, buckets), make([]int32, buckets+1), make([]indexEntry, count)
	for _, c := range choices {
		for _, hash := range c.hashes {
			bucket, mask := l.locate(hash)
			l.filter[bucket] |= mask
			l.starts[bucket]++
		}
	}
	for i := range buckets {
		l.starts[i+1] += l.starts[i]
	}
	for _, c := range choices {
		for _, hash := range c.hashes {
			bucket, _ := l.locate(hash)
			l.starts[bucket]--
			l.entries[l.starts[bucket]] = indexEntry{hash, c.tombstone}
		}
	}
	return l
}

func (l *indexedLabel) locate(hash uint32) (bucket, mask uint64) {
	return uint64(hash) * uint64(len(l.filter)) >> 32, 1<<(hash%64) | 1<<(hash/64%64)
}

// appendFiled appends the tombstones that are filed under some part of a series' values, in any order and with repeats.
// If it needs only a prefix of the key, it returns that too. All keys with that prefix have the same tombstones.
func (x *tombstoneIndex) appendFiled(dst []int32, whole series.Key) (_ []int32, prefix series.Key) {
	labels, key := x.labels, whole
	for len(labels) > 0 && len(key) > 0 {
		name, rest := key.CutEncodedField()
		for len(labels) > 0 && bytes.Compare(labels[0].name, name) < 0 {
			labels = labels[1:]
		}
		if len(labels) == 0 || !bytes.Equal(labels[0].name, name) {
			_, key = rest.CutEncodedField()
			continue
		}
		var value []byte
		value, key = rest.CutField()
		dst, labels = labels[0].appendFiled(dst, value), labels[1:]
	}
	if len(labels) > 0 {
		return dst, nil
	}
	return dst, whole[:len(whole)-len(key)]
}

func (l *indexedLabel) appendFiled(dst []int32, value []byte) []int32 {
	if l.whole {
		dst = l.appendUnder(dst, value)
	}
	for lengths := l.atStart | l.anywhere; lengths != 0; lengths &= lengths - 1 {
		n := bits.TrailingZeros64(lengths)
		last := len(value) - n
		if l.anywhere&(1<<n) == 0 {
			last = min(last, 0)
		}
		for at := range last + 1 {
			dst = l.appendUnder(dst, value[at:at+n])
		}
	}
	return dst
}

func (l *indexedLabel) appendUnder(dst []int32, text []byte) []int32 {
	hash := uint32(xxhash.Sum64(text))
	bucket, mask := l.locate(hash)
	if l.filter[bucket]&mask != mask {
		return dst
	}
	for _, e := range l.entries[l.starts[bucket]:l.starts[bucket+1]] {
		if e.hash == hash {
			dst = append(dst, e.tombstone)
		}
	}
	return dst
}
