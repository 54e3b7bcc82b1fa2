package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A tombstoneIndex finds the tombstones that match a series, without trying each. Most deletions
// name their series by a label, such as a meter's. So it files each selector under one value
// that it requires, and tries only those that are filed under a value of the series.
type tombstoneIndex struct {
	all []*tombstone // the oldest first
	// tried counts the series so far. A reader of a few needs no index.
	tried int

	built   bool
	labels  []indexedLabel // in the order of keys
	entries []indexEntry   // by hash
	unfiled []int32        // these are tried on every series

	candidates []int32
}

// An indexedLabel is a name that selectors are filed under. Its filter has a bit for each of their values' hashes.
type indexedLabel struct {
	name   series.Key
	filter []uint64
}

type indexEntry struct {
	hash      uint32
	tombstone int32
}

const (
	// indexAfter is how many series are worth the index.
	indexAfter = 16
	// maxIndexEntries keeps it to 200 KiB.
	maxIndexEntries = 16 << 10
)

// appendMatches appends the tombstones whose selectors pick a series, the oldest first.
func (x *tombstoneIndex) appendMatches(dst []*tombstone, key series.Key) []*tombstone {
	if len(x.all) == 0 {
		return dst
	}
	if x.tried++; x.tried <= indexAfter {
		for _, t := range x.all {
			if t.filter.Matches(key) {
				dst = append(dst, t)
			}
		}
		return dst
	}
	if !x.built {
		x.build()
	}
	for _, i := range x.findCandidates(key) {
		if t := x.all[i]; t.filter.Matches(key) {
			dst = append(dst, t)
		}
	}
	return dst
}

// cost returns how many tombstones are tried on every series.
func (x *tombstoneIndex) cost() int {
	if x.built {
		return len(x.unfiled)
	}
	return len(x.all)
}

func (x *tombstoneIndex) findCandidates(key series.Key) []int32 {
	x.candidates = x.candidates[:0]
	for labels := x.labels; len(labels) > 0 && len(key) > 0; {
		var name, value series.Key
		name, key = key.CutEncodedField()
		value, key = key.CutEncodedField()
		for len(labels) > 0 && bytes.Compare(labels[0].name, name) < 0 {
			labels = labels[1:]
		}
		if len(labels) > 0 && bytes.Equal(labels[0].name, name) {
			x.addCandidates(labels[0].filter, hashValue(value))
			labels = labels[1:]
		}
	}
	if len(x.candidates) == 0 {
		return x.unfiled
	}
	x.candidates = append(x.candidates, x.unfiled...)
	slices.Sort(x.candidates)
	return slices.Compact(x.candidates)
}

func (x *tombstoneIndex) addCandidates(filter []uint64, hash uint32) {
	if word, bit := filterBit(filter, hash); *word&bit == 0 {
		return
	}
	i, _ := slices.BinarySearchFunc(x.entries, hash, func(e indexEntry, hash uint32) int { return cmp.Compare(e.hash, hash) })
	for ; i < len(x.entries) && x.entries[i].hash == hash; i++ {
		x.candidates = append(x.candidates, x.entries[i].tombstone)
	}
}

func hashValue(field series.Key) uint32 { return uint32(xxhash.Sum64(field)) }

func filterBit(filter []uint64, hash uint32) (word *uint64, bit uint64) {
	return &filter[uint64(hash)*uint64(len(filter))>>32], 1 << (hash % 64)
}

func (x *tombstoneIndex) build() {
	// A value that many selectors require, such as a metric's name, would leave many to try.
	uses := make(map[[2]string]int)
	for _, t := range x.all {
		for _, m := range slices.Concat(t.filter...) {
			if values := table.Required(m); len(values) == 1 {
				uses[[2]string{m.Name, values[0]}]++
			}
		}
	}
	hashes := make(map[string][]uint32) // by name
	for i, t := range x.all {
		if !x.file(int32(i), t.filter, uses, hashes) {
			x.unfiled = append(x.unfiled, int32(i))
		}
	}
	for name, all := range hashes {
		label := indexedLabel{series.AppendField(nil, name), make([]uint64, len(all)/2+1)}
		for _, hash := range all {
			word, bit := filterBit(label.filter, hash)
			*word |= bit
		}
		x.labels = append(x.labels, label)
	}
	slices.SortFunc(x.labels, func(a, b indexedLabel) int { return bytes.Compare(a.name, b.name) })
	slices.SortFunc(x.entries, func(a, b indexEntry) int { return cmp.Compare(a.hash, b.hash) })
	x.built = true
}

// file enters a tombstone's selectors, and reports whether it could enter them all.
func (x *tombstoneIndex) file(i int32, filter selector.Filter, uses map[[2]string]int, hashes map[string][]uint32) bool {
	var field series.Key
	for _, matchers := range filter {
		m := rarest(matchers, uses)
		if m == nil || len(x.entries)+len(table.Required(m)) > maxIndexEntries {
			return false
		}
		for _, value := range table.Required(m) {
			field = series.AppendField(field[:0], value)
			hash := hashValue(field)
			x.entries, hashes[m.Name] = append(x.entries, indexEntry{hash, i}), append(hashes[m.Name], hash)
		}
	}
	return true
}

// rarest returns the matcher whose required value the fewest selectors share, or nil if none requires one.
func rarest(matchers []*selector.Compiled, uses map[[2]string]int) (best *selector.Compiled) {
	least := 0
	for _, m := range matchers {
		values := table.Required(m)
		if values == nil {
			continue
		}
		shared := 2 * uses[[2]string{m.Name, values[0]}]
		if m.Name == "__name__" { // of two that are equally rare here, this has more series
			shared++
		}
		if best == nil || shared < least {
			best, least = m, shared
		}
	}
	return best
}
