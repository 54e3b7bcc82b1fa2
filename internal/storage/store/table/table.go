// Package table keeps the series of a store: each one's key, written once, and the number that
// stands for it everywhere else.
//
// Numbers are given in rising order, so the table is a sequence of parts that each hold a range of
// them: immutable Files, and Fresh parts in memory. A Merged cursor reads them as one, in key order.
//
// # Format
//
// A file is four trees of package tree, and a Bloom filter of its series' IDs. An ID is the 128-bit SipHash-2-4
// of the key, keyed by the cluster's id.
//
//	keys      the last key of a block of series → their numbers and keys; see keys.go
//	postings  a group of series and a label → the ordinals of those that have it; see postings.go
//	IDs       an ID → the uvarint number
//	numbers   a uint64 number → the uvarint ordinal
//
// Each group also has postings under the bytes 0x01 0x00 0x00, for surveys. They list the series for which
// the upper half of the key's XXH64 is a multiple of 64.
package table

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

var (
	le = binary.LittleEndian
	be = binary.BigEndian
)

// Info describes a table file, which is four trees and a Filter.
type Info struct {
	tree.Extent
	FirstNumber, LastNumber uint64
	LongestKey              int

	// Keys has the series in order. IDs leads from a series.ID to the uvarint number, and Numbers
	// from a number to the uvarint ordinal in Keys.
	Keys, Postings, IDs, Numbers tree.Root
	Filter                       tree.Block
}

// Len returns the number of series.
func (i *Info) Len() int64 { return i.IDs.Entries }

// CursorBytes returns the most that a cursor holds, apart from what it reads ahead.
func (i *Info) CursorBytes() int {
	return int(i.Keys.CursorBytes) + i.LongestKey*5/2 + groupSpan/8
}

// A File is an open table file. It is safe for concurrent use, unless it has Shared pages.
type File struct {
	Info
	Disk   *disk.File
	Shared *tree.SharedPages
}

// EachID visits the ID and the number of every series, in the order of ID.Hi, until visit fails.
func (f *File) EachID(readAhead int64, visit func(series.ID, uint64) error) error {
	var ids tree.Cursor
	ids.Reset(f.Disk, f.IDs, readAhead)
	defer ids.Release()
	key := make([]byte, 0, series.IDBytes)
	for ordinal := range f.Len() {
		if err := ids.Goto(ordinal); err != nil {
			return err
		}
		number, _ := binary.Uvarint(ids.Value())
		if key = ids.AppendKey(key[:0]); len(key) != series.IDBytes || number == 0 {
			return disk.Corrupt(f.Disk.Path, "malformed IDs")
		}
		if err := visit(series.ID{Hi: be.Uint64(key), Lo: be.Uint64(key[8:])}, number); err != nil {
			return err
		}
	}
	return nil
}

// PrefetchAllKeys asks the kernel for them and the postings, which come first in the file. It does not wait.
func (f *File) PrefetchAllKeys() {
	const step = 64 << 10
	p := tree.Prefetcher{File: f.Disk}
	for offset := int64(0); offset < f.Postings.Offset; offset += step {
		p.Add(tree.Block{Offset: offset, Size: uint32(min(step, f.Postings.Offset-offset))})
	}
	p.Flush()
}

// A Finder looks up single series in a File. It keeps the pages that it read last.
type Finder struct {
	ids, numbers  tree.Cursor
	keys          keysReader
	row           Row
	target, found []byte
}

// Finder returns a finder for one goroutine.
func (f *File) Finder() *Finder {
	finder := new(Finder)
	finder.ids.Reset(f.Disk, f.IDs, 0)
	finder.numbers.Reset(f.Disk, f.Numbers, 0)
	finder.keys.reset(f, 0)
	return finder
}

// Number returns the number of a series, or 0.
func (f *Finder) Number(id series.ID) (uint64, error) {
	f.target = appendID(f.target[:0], id)
	number, _, err := f.get(&f.ids)
	return number, err
}

// Key returns the key of a series, or nil. It is valid until the next call.
func (f *Finder) Key(number uint64) (series.Key, error) {
	f.target = be.AppendUint64(f.target[:0], number)
	ordinal, found, err := f.get(&f.numbers)
	if !found {
		return nil, err
	}
	if ordinal >= uint64(f.keys.end()) {
		return nil, f.keys.malformed()
	}
	_, err = f.keys.read(int64(ordinal), &f.row)
	return f.row.Key, err
}

// get returns the value of f.target in a tree.
func (f *Finder) get(c *tree.Cursor) (value uint64, found bool, err error) {
	if err := c.Seek(f.target); err != nil || !c.Valid() {
		return 0, false, err
	}
	f.found = c.AppendKey(f.found[:0])
	if string(f.found) != string(f.target) {
		return 0, false, nil
	}
	value, _ = binary.Uvarint(c.Value())
	return value, true, nil
}

func appendID(dst []byte, id series.ID) []byte {
	return be.AppendUint64(be.AppendUint64(dst, id.Hi), id.Lo)
}
