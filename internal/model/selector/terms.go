package selector

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Terms is what a selector spells out, in the form in which a Bloom filter of labels can test it. For
// kw{device=~"a|b", phase!="n"} that is two conditions: __name__="kw", and device="a" or device="b".
// Every series that the selector picks meets them.
//
// It is a byte with the number of conditions, and for each a byte with the number of its labels, followed by their
// little-endian HashLabel. The Terms of several selectors may be concatenated.
type Terms []byte

const hashBytes = 8

// HashLabel returns the hash of one label, which is encoded as in a key. Nodes exchange it, so it must never change.
func HashLabel(label series.Key) uint64 { return xxhash.Sum64(label) }

// Terms returns the selector's terms, and the names of their labels. Both are nil if it spells out no value.
func (s Selector) Terms() (terms Terms, names []string) {
	var label series.Key
	for _, m := range s {
		if len(names) == math.MaxUint8 || slices.Contains(names, m.Name) {
			continue
		}
		values := s.Values(m.Name)
		if len(values) == 0 || len(values) > math.MaxUint8 {
			continue
		}
		names, terms = append(names, m.Name), append(terms, byte(len(values)))
		for _, value := range values {
			label = series.AppendField(series.AppendField(label[:0], m.Name), value)
			terms = binary.LittleEndian.AppendUint64(terms, HashLabel(label))
		}
	}
	if names == nil {
		return nil, nil
	}
	return slices.Insert(terms, 0, byte(len(names))), names
}

var errMalformedTerms = errors.New("the terms of a selector are malformed")

// Match tests the terms of each selector in turn against a set of series, which has no label that mayHave denies.
// If the set may have a series for the i-th selector, it adds i to matches, which must have room for all selectors.
func (t Terms) Match(matches Matches, mayHave func(hash uint64) bool) error {
	for i := 0; len(t) > 0; i++ {
		if i >= 8*len(matches) {
			return errMalformedTerms
		}
		conditions, meetsAll := t[0], true
		t = t[1:]
		for range conditions {
			if len(t) == 0 || len(t) <= int(t[0])*hashBytes {
				return errMalformedTerms
			}
			end, meets := 1+int(t[0])*hashBytes, false
			for at := 1; at < end && meetsAll && !meets; at += hashBytes {
				meets = mayHave(binary.LittleEndian.Uint64(t[at:]))
			}
			t, meetsAll = t[end:], meetsAll && meets
		}
		if meetsAll {
			matches[i/8] |= 1 << (i % 8)
		}
	}
	return nil
}

// Matches is a set of selectors, by their positions in some Terms. It has a bit for each.
type Matches []byte

// NewMatches returns an empty set with room for so many selectors.
func NewMatches(selectors int) Matches { return make(Matches, (selectors+7)/8) }

// Has reports whether the set holds the i-th selector.
func (m Matches) Has(i int) bool { return m[i/8]>>(i%8)&1 == 1 }

// IsEmpty reports whether the set holds no selector.
func (m Matches) IsEmpty() bool { return !slices.ContainsFunc(m, func(b byte) bool { return b != 0 }) }

// Add adds the selectors of another set, which has as much room.
func (m Matches) Add(other Matches) {
	for i, b := range other {
		m[i] |= b
	}
}
