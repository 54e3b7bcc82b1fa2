package scan

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A fieldList is some label names or values, each encoded as in a key.
type fieldList struct {
	text   []byte
	fields []field
	// cutoff, unless it is empty, is the least field that did not fit.
	cutoff series.Key
}

type field struct {
	start, end     uint32 // in text
	piece.Evidence        // from the selected series that have the field
}

const fieldBytes = int(unsafe.Sizeof(field{}))

func (l *fieldList) key(f field) series.Key { return l.text[f.start:f.end] }
func (l *fieldList) bytes() int             { return len(l.text) + fieldBytes*len(l.fields) }

func (l *fieldList) clone() fieldList {
	return fieldList{slices.Clone(l.text), slices.Clone(l.fields), l.cutoff}
}

// leastFields keeps the least of the distinct fields that it is given, up to limit bytes.
// Half as much again may wait to be sorted out.
type leastFields struct {
	fieldList
	limit int
	slots []uint32 // a hash table of places in fields, from 1 on; empty until it is needed
	spare []byte
}

var fieldSeed = maphash.MakeSeed()

// note adds a field unless l has it, and returns it, or nil if it does not fit. That is valid until the next call.
func (l *leastFields) note(key series.Key) *field {
	if l.bytes() > l.limit*3/2 && len(l.fields) > 1 {
		l.sort()
		l.trim()
	}
	if len(l.cutoff) > 0 && bytes.Compare(key, l.cutoff) >= 0 {
		return nil
	}
	if 2*len(l.fields) >= len(l.slots) {
		l.rehash()
	}
	slot := l.slot(key)
	if *slot == 0 {
		l.fields = append(l.fields, field{start: uint32(len(l.text)), end: uint32(len(l.text) + len(key))})
		l.text, *slot = append(l.text, key...), uint32(len(l.fields))
	}
	return &l.fields[*slot-1]
}

// slot returns the hash table's slot for a field. It is empty if l lacks the field.
func (l *leastFields) slot(key series.Key) *uint32 {
	for i := maphash.Bytes(fieldSeed, key); ; i++ {
		if slot := &l.slots[i&uint64(len(l.slots)-1)]; *slot == 0 || bytes.Equal(l.key(l.fields[*slot-1]), key) {
			return slot
		}
	}
}

func (l *leastFields) rehash() {
	size := 2 << bits.Len(uint(len(l.fields))|31)
	l.slots = append(l.slots[:0], make([]uint32, size)...)
	for i, f := range l.fields {
		*l.slot(l.key(f)) = uint32(i + 1)
	}
}

func (l *leastFields) sort() {
	slices.SortFunc(l.fields, func(a, b field) int { return bytes.Compare(l.key(a), l.key(b)) })
	l.slots = l.slots[:0]
}

// trim follows sort. It drops the fields beyond the limit, but never the first.
func (l *leastFields) trim() {
	text := l.spare[:0]
	for i := range l.fields {
		f := &l.fields[i]
		key := l.key(*f)
		if i > 0 && len(text)+len(key)+fieldBytes*i > l.limit {
			l.fields, l.cutoff = l.fields[:i], bytes.Clone(key)
			break
		}
		f.start, f.end = uint32(len(text)), uint32(len(text)+len(key))
		text = append(text, key...)
	}
	l.text, l.spare = text, l.text
}
