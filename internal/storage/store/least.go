package store

import (
	"bytes"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// leastFields keeps the least of the distinct fields that it is given.
type leastFields struct {
	text, spare []byte
	fields      []span
	sorted      int        // this many of fields are in order, and distinct
	cutoff      series.Key // this field and all greater ones did not fit
}

type span struct{ start, end uint32 }

// keptFieldBytes is what a pass lists at most. Up to half as much again waits to be sorted in.
const keptFieldBytes = 256 << 10

// shortList is how many fields are kept in order all the time.
const shortList = 4096

func (f *leastFields) reset() {
	f.text, f.fields, f.sorted, f.cutoff = f.text[:0], f.fields[:0], 0, f.cutoff[:0]
}

func (f *leastFields) overflowed() bool    { return len(f.cutoff) > 0 }
func (f *leastFields) at(i int) series.Key { return f.of(f.fields[i]) }
func (f *leastFields) of(s span) []byte    { return f.text[s.start:s.end] }
func (f *leastFields) bytes() int          { return len(f.text) + 8*len(f.fields) }

// lacks reports whether add would keep a field. In a long list it may overlook that it has it.
func (f *leastFields) lacks(field series.Key) bool {
	if f.overflowed() && bytes.Compare(field, f.cutoff) >= 0 ||
		len(f.fields) > 0 && bytes.Equal(f.at(len(f.fields)-1), field) {
		return false
	}
	_, known := f.search(field)
	return !known
}

func (f *leastFields) search(field series.Key) (int, bool) {
	return slices.BinarySearchFunc(f.fields[:f.sorted], field, func(s span, field series.Key) int {
		return bytes.Compare(f.of(s), field)
	})
}

// add takes a field that f lacks.
func (f *leastFields) add(field series.Key) {
	at := len(f.fields)
	if f.sorted == at && at < shortList {
		at, _ = f.search(field)
		f.sorted++
	}
	f.fields = slices.Insert(f.fields, at, span{uint32(len(f.text)), uint32(len(f.text) + len(field))})
	f.text = append(f.text, field...)
	if f.bytes() > keptFieldBytes*3/2 || len(f.fields) > 2*f.sorted+64 {
		f.compact()
	}
}

func (f *leastFields) compact() {
	slices.SortFunc(f.fields, func(a, b span) int { return bytes.Compare(f.of(a), f.of(b)) })
	f.fields = slices.CompactFunc(f.fields, func(a, b span) bool { return bytes.Equal(f.of(a), f.of(b)) })
	text := f.spare[:0]
	for i, s := range f.fields {
		if len(text)+8*i > keptFieldBytes {
			f.fields, f.cutoff = f.fields[:i], append(f.cutoff[:0], f.of(s)...)
			break
		}
		f.fields[i] = span{uint32(len(text)), uint32(len(text)) + s.end - s.start}
		text = append(text, f.of(s)...)
	}
	f.text, f.spare, f.sorted = text, f.text, len(f.fields)
}
