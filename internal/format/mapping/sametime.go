package mapping

import (
	"hash/maphash"
	"slices"
	"strings"
)

// seriesColumns returns the unknown labels that can only be labels: without one of them,
// nearly all of the first rows would share their series and their time with another row.
// A few such rows show nothing, since a status tells a correction from its reading in the same way.
func (a *assigner) seriesColumns() (found []*column) {
	if a.unknown == nil {
		return nil
	}
	keys := make(rowKeys, len(a.unknown[0].cells))
	for _, c := range slices.Concat(a.times.all(), a.labels) {
		keys = keys.toggle(c)
	}
	for _, c := range slices.Backward(a.unknown) {
		rest := keys.toggle(c)
		switch gained := keys.unique() - rest.unique(); {
		case gained == 0: // it may only repeat another, as a name does an id, and then that one counts
			keys = rest
		case 10*gained >= 9*len(keys) && c.recurs() && !a.mayCountPeriods(c):
			found = append(found, c)
		}
	}
	return found
}

// recurs reports whether the cells come twice on average, as the ids of rows do not.
func (c *column) recurs() bool { return 2*c.distinct() <= len(c.cells) }

func (a *assigner) mayCountPeriods(c *column) bool {
	hasDigit := func(text string) bool { return strings.ContainsAny(text, "0123456789") }
	return a.times.mayTakeClock() && a.slots == nil && c.all(hasDigit)
}

// rowKeys have, for each of the first rows, a hash of its cells in some columns.
type rowKeys []uint64

var rowKeySeed = maphash.MakeSeed()

// toggle returns the keys with a column added, or removed if they had it.
func (keys rowKeys) toggle(c *column) rowKeys {
	keys = slices.Clone(keys)
	for row, text := range c.cells {
		keys[row] ^= maphash.Comparable(rowKeySeed, [2]string{c.name, text})
	}
	return keys
}

// unique counts the rows whose key no other has.
func (keys rowKeys) unique() (rows int) {
	counts := make(map[uint64]int, len(keys))
	for _, key := range keys {
		counts[key]++
	}
	for _, count := range counts {
		if count == 1 {
			rows++
		}
	}
	return rows
}
