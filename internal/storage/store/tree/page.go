// Package tree reads and writes immutable B+trees inside a file. An entry can
// be found by its key or by its ordinal, and writing or reading holds a page
// for each level and a buffer of the caller's choosing.
//
// Whatever points to a page also has its checksum, in a [Block]. So whoever trusts the [Root] can trust every byte that
// a [Cursor] returns. A [Writer] takes its entries in rising order.
//
// A page is the prefix that its keys share, its entries, a 6-byte slot for each, and the uint16 length of the prefix
// and number of entries.
//
//	cursor.Reset(file, root, 0)
//	err := cursor.Seek(key)
package tree

import (
	"bytes"
	"encoding/binary"
	"sort"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

var le = binary.LittleEndian

// A Block locates bytes in a file. It carries their checksum, so that whoever
// trusts the Block can trust the bytes.
type Block struct {
	Offset         int64
	Size, Checksum uint32
}

// BlockBytes is the size of an encoded Block.
const BlockBytes = 16

// ReadBlock reads the Block at the front of src.
func ReadBlock(src []byte) Block {
	return Block{int64(le.Uint64(src)), le.Uint32(src[8:]), le.Uint32(src[12:])}
}

// Append appends the encoded Block to dst.
func (b Block) Append(dst []byte) []byte {
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(dst, uint64(b.Offset)), b.Size), b.Checksum)
}

// Read returns the block's bytes, in buf if it is large enough.
func (b Block) Read(file *disk.File, buf []byte) ([]byte, error) {
	data, err := file.Fetch(buf, b.Offset, int(b.Size))
	if err != nil {
		return nil, err
	}
	return data, b.Check(file, data)
}

// Check reports whether data is what the block was written with.
func (b Block) Check(file *disk.File, data []byte) error {
	if disk.Checksum(data) != b.Checksum {
		return disk.Corrupt(file.Path, "wrong checksum for the %d bytes at %d", b.Size, b.Offset)
	}
	return nil
}

// A Root describes a tree.
type Root struct {
	Block
	Entries int64
	Height  uint32
	// CursorBytes is the most that a Cursor holds: the largest page of each level.
	CursorBytes uint32
}

// A page is a node of the tree:
//
//	the prefix that all its keys share
//	for each entry: the rest of its key, and its value
//	for each entry: uint32 offset of its end, uint16 length of the rest of its key
//	uint16 length of the prefix, uint16 number of entries
//
// In an inner page, a key is a lower bound of a child's keys, and a value is the
// child's Block and the uint64 ordinal of its first entry.
type page struct {
	block         Block
	data          []byte
	buffer        []byte // the cursor's own, which is data unless that is shared
	prefix, slots []byte
	first, end    int64 // the ordinals below this page
}

const (
	slotBytes    = 6
	trailerBytes = 4
	childBytes   = BlockBytes + 8
)

// parse checks the page's layout, so that no other method need do so.
func (p *page) parse(inner bool) bool {
	end := len(p.data) - trailerBytes
	if end < 0 {
		return false
	}
	at, count := int(le.Uint16(p.data[end:])), int(le.Uint16(p.data[end+2:]))
	body := end - count*slotBytes
	if count == 0 || body < at {
		return false
	}
	p.prefix, p.slots = p.data[:at], p.data[body:end]
	for slots := p.slots; len(slots) >= slotBytes; slots = slots[slotBytes:] {
		next := int(le.Uint32(slots))
		value := next - at - int(le.Uint16(slots[4:]))
		if value < 0 || inner && value != childBytes {
			return false
		}
		at = next
	}
	return at == body && (inner || int64(count) == p.end-p.first)
}

func (p *page) len() int { return len(p.slots) / slotBytes }

func (p *page) entry(i int) (suffix, value []byte) {
	start, slot := len(p.prefix), p.slots[i*slotBytes:]
	if i > 0 {
		start = int(le.Uint32(p.slots[(i-1)*slotBytes:]))
	}
	split := start + int(le.Uint16(slot[4:]))
	return p.data[start:split], p.data[split:le.Uint32(slot)]
}

// rank returns the number of entries whose keys compare to key as less than bound.
func (p *page) rank(key []byte, bound int) int {
	rest, ok := bytes.CutPrefix(key, p.prefix)
	if !ok {
		if bytes.Compare(key, p.prefix) < 0 {
			return 0
		}
		return p.len()
	}
	return sort.Search(p.len(), func(i int) bool {
		suffix, _ := p.entry(i)
		return bytes.Compare(suffix, rest) >= bound
	})
}

func (p *page) childBlock(i int) Block {
	_, value := p.entry(i)
	return ReadBlock(value)
}

// childFirst returns the first ordinal below child i, which may be p.len().
func (p *page) childFirst(i int) int64 {
	if i == p.len() {
		return p.end
	}
	_, value := p.entry(i)
	return int64(le.Uint64(value[BlockBytes:]))
}

// childFor returns the child below which ordinal lies.
func (p *page) childFor(ordinal int64) int {
	return sort.Search(p.len()-1, func(i int) bool { return p.childFirst(i+1) > ordinal })
}

func (p *page) holds(ordinal int64) bool { return p.first <= ordinal && ordinal < p.end }
