package segment

import (
	"sort"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// An entry is a value in the index: a byte of flags, and some of a series' fragments.
//
// Its key is the series' key, a zero byte, and the end of its last fragment; in
// the series' last entry, 0xFF stands for that time. No label name starts with a
// zero byte, so entries are ordered by series and then by time.
type entry []byte

const (
	firstOfSeries = 1 << iota
	lastOfSeries
)

const (
	maxFragments = 32 // in an entry

	lastSuffix      = "\x00\xff"
	timeSuffixBytes = 1 + 8
)

// Offsets in a fragment.
const (
	atMaxTime     = 0  // int64
	atDuration    = 8  // uint32
	atCount       = 12 // uint16, and contestedBit
	atSum         = 14 // uint64
	atNaNSum      = 22 // uint64
	atPlace       = 30 // uint64: the chunk's offset<<16 | its size
	atChecksum    = 38 // uint32
	fragmentBytes = 42

	contestedBit = 1 << 15
)

func (e entry) appendFragment(s chunk.Summary, block tree.Block) entry {
	count := uint16(s.Count)
	if s.Contested {
		count |= contestedBit
	}
	e = le.AppendUint32(le.AppendUint64(e, uint64(s.MaxTime)), uint32(s.MaxTime-s.MinTime))
	e = le.AppendUint64(le.AppendUint64(le.AppendUint16(e, count), s.Sum), s.NaNSum)
	return le.AppendUint32(le.AppendUint64(e, uint64(block.Offset)<<16|uint64(block.Size)), block.Checksum)
}

func (e entry) wellFormed() bool { return len(e) > 1 && (len(e)-1)%fragmentBytes == 0 }
func (e entry) first() bool      { return e[0]&firstOfSeries != 0 }
func (e entry) last() bool       { return e[0]&lastOfSeries != 0 }
func (e entry) len() int         { return len(e) / fragmentBytes }

func (e entry) fragment(i int) *fragment { return (*fragment)(e[1+i*fragmentBytes:]) }

// search returns the index of the first fragment that ends at t or later.
func (e entry) search(t int64) int {
	return sort.Search(e.len(), func(i int) bool { return e.fragment(i).maxTime() >= t })
}

type fragment [fragmentBytes]byte

func (f *fragment) maxTime() int64 { return int64(le.Uint64(f[atMaxTime:])) }

func (f *fragment) summary() chunk.Summary {
	count := le.Uint16(f[atCount:])
	return chunk.Summary{
		Count:     int(count &^ contestedBit),
		MinTime:   f.maxTime() - int64(le.Uint32(f[atDuration:])),
		MaxTime:   f.maxTime(),
		Sum:       le.Uint64(f[atSum:]),
		NaNSum:    le.Uint64(f[atNaNSum:]),
		Contested: count&contestedBit != 0,
	}
}

func (f *fragment) block() tree.Block {
	place := le.Uint64(f[atPlace:])
	return tree.Block{Offset: int64(place >> 16), Size: uint32(uint16(place)), Checksum: le.Uint32(f[atChecksum:])}
}
