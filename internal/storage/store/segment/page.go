package segment

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A page has a row for each of some fragments, whose chunks lie end to end elsewhere in the file:
//
//	uint16 number of rows, int64 base time, uint64 offset of the first chunk
//	for each row, a word: the series' number<<22 | the size of its details<<16 | the size of its chunk
//	for each row, its details: uint32 checksum of the chunk, uint64 sum, varint last time - base time,
//	    uvarint duration, uvarint 4×count + flags, with hasNaNSum that uint64, and perhaps a byte for its longest gap
//
// The words alone are enough to find a series, at about a nanosecond a row.
type page struct {
	data    []byte
	rows    int
	objects []byte // the end of data, if any chunk lies in the archive
}

const (
	// pageBytes is small because a scattered read pays for a whole page.
	pageBytes       = 4 << 10
	headerBytes     = 2 + 8 + 8
	wordBytes       = 8
	minDetailsBytes = 4 + 8 + 3
	maxRowBytes     = wordBytes + 4 + 8 + binary.MaxVarintLen64 + 4 + 2 + 8 + 1

	// RowBytes is about what a fragment takes in its page.
	RowBytes = 27
	// MaxNumber is the greatest number of a series that a row can hold.
	MaxNumber = 1<<42 - 1

	isContested = 1
	hasNaNSum   = 2

	// A gap is rounded up to whole gapUnits.
	gapUnit = 60_000
)

// A rowPosition is a row, with the offsets of its details in the page and of its chunk in the file.
type rowPosition struct {
	row, details int
	chunk        int64
}

// parse checks the page's layout, so that no other method can read outside it.
func (p *page) parse() bool {
	if len(p.data) < headerBytes {
		return false
	}
	rows := int(le.Uint16(p.data))
	end := headerBytes + rows*wordBytes
	if end > len(p.data) {
		return false
	}
	for row := range rows {
		size := int(p.word(row) >> 16 & 63)
		if size < minDetailsBytes {
			return false
		}
		end += size
	}
	if end > len(p.data) {
		return false
	}
	p.rows, p.objects = rows, p.data[end:]
	return true
}

func (p *page) word(row int) uint64          { return le.Uint64(p.data[headerBytes+row*wordBytes:]) }
func (p *page) number(at rowPosition) uint64 { return p.word(at.row) >> 22 }

func (p *page) start() rowPosition {
	return rowPosition{details: headerBytes + p.rows*wordBytes, chunk: int64(le.Uint64(p.data[10:]))}
}

func (p *page) next(at rowPosition) rowPosition { return at.after(p.word(at.row)) }

func (at rowPosition) after(word uint64) rowPosition {
	return rowPosition{at.row + 1, at.details + int(word>>16&63), at.chunk + int64(uint16(word))}
}

// find returns a series' first row from the given one on.
func (p *page) find(number uint64, at rowPosition) (_ rowPosition, found bool) {
	words := p.data[headerBytes+at.row*wordBytes : headerBytes+p.rows*wordBytes]
	for ; len(words) >= wordBytes; words = words[wordBytes:] {
		word := le.Uint64(words)
		if word>>22 == number {
			return at, true
		}
		at = at.after(word)
	}
	return at, false
}

// skip passes over a series' rows that end before t, many at a time. It may stop early.
func (p *page) skip(number uint64, at rowPosition, t int64) rowPosition {
	const stride = 12
	for at.row+stride < p.rows && p.word(at.row+stride)>>22 == number {
		ahead := at
		for range stride {
			ahead = p.next(ahead)
		}
		if p.maxTime(ahead) >= t {
			break
		}
		at = ahead
	}
	return at
}

func (p *page) chunk(at rowPosition) tree.Block {
	return tree.Block{Offset: at.chunk, Size: uint32(uint16(p.word(at.row))), Checksum: le.Uint32(p.data[at.details:])}
}

func (p *page) maxTime(at rowPosition) int64 {
	difference, _ := binary.Varint(p.data[at.details+12:])
	return int64(le.Uint64(p.data[2:])) + difference
}

func (p *page) summary(at rowPosition) (s chunk.Summary) {
	p.readSummary(at, &s)
	return s
}

// maxGap finds the byte for it by the length of what follows the summary. Earlier releases neither write nor read that.
func (p *page) maxGap(at rowPosition) int64 {
	rest := p.readSummary(at, new(chunk.Summary))
	if own := len(rest) - len(p.data[p.next(at).details:]); own%addressBytes != 1 {
		return chunk.Window
	}
	return int64(rest[0]) * gapUnit
}

// readSummary sets s, and returns the rest of the page.
func (p *page) readSummary(at rowPosition, s *chunk.Summary) (rest []byte) {
	details := p.data[at.details+4:]
	s.Sum, details = le.Uint64(details), details[8:]
	difference, details := cutUvarint(details)
	duration, details := cutUvarint(details)
	count, details := cutUvarint(details)
	s.MaxTime = int64(le.Uint64(p.data[2:])) + varint.Unzigzag(difference)
	s.MinTime = s.MaxTime - int64(duration)
	s.Count, s.Contested, s.NaNSum = int(count>>2), count&isContested != 0, 0
	if count&hasNaNSum != 0 && len(details) >= 8 {
		s.NaNSum, details = le.Uint64(details), details[8:]
	}
	return details
}

func cutUvarint(src []byte) (value uint64, rest []byte) {
	value, n := varint.Read(src)
	return value, src[max(n, 0):]
}

// A draft is a page being filled.
type draft struct {
	baseTime, firstChunk    int64
	words, details, objects []byte
}

func (d *draft) empty() bool { return len(d.words) == 0 }
func (d *draft) size() int   { return headerBytes + len(d.words) + len(d.details) + len(d.objects) }
func (d *draft) full() bool  { return d.size()+maxRowBytes > pageBytes }

// add appends a row. Its address in the archive is 0 if its chunk is local.
func (d *draft) add(number uint64, s chunk.Summary, block tree.Block, gap int64, address uint64) {
	if d.empty() {
		d.baseTime, d.firstChunk = s.MaxTime, block.Offset
	}
	count := uint64(s.Count) << 2
	if s.Contested {
		count |= isContested
	}
	if s.NaNSum != 0 {
		count |= hasNaNSum
	}
	start := len(d.details)
	d.details = le.AppendUint32(d.details, block.Checksum)
	d.details = le.AppendUint64(d.details, s.Sum)
	d.details = binary.AppendVarint(d.details, s.MaxTime-d.baseTime)
	d.details = binary.AppendUvarint(d.details, uint64(s.MaxTime-s.MinTime))
	d.details = binary.AppendUvarint(d.details, count)
	if s.NaNSum != 0 {
		d.details = le.AppendUint64(d.details, s.NaNSum)
	}
	if units := (gap + gapUnit - 1) / gapUnit; units <= math.MaxUint8 && units*gapUnit < s.MaxTime-s.MinTime {
		d.details = append(d.details, byte(units))
	}
	if address != 0 {
		d.details = le.AppendUint64(d.details, address)
	}
	d.words = le.AppendUint64(d.words, number<<22|uint64(len(d.details)-start)<<16|uint64(block.Size))
}

// drain appends the page to dst, and empties d.
func (d *draft) drain(dst []byte) []byte {
	dst = le.AppendUint16(dst, uint16(len(d.words)/wordBytes))
	dst = le.AppendUint64(dst, uint64(d.baseTime))
	dst = le.AppendUint64(dst, uint64(d.firstChunk))
	dst = append(append(append(dst, d.words...), d.details...), d.objects...)
	d.words, d.details, d.objects = d.words[:0], d.details[:0], d.objects[:0]
	return dst
}
