package segment

import (
	"math/bits"
	"sort"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Locator leads from a series' number straight to its chunks. A Cursor needs the key, the directory and a page
// for that, which takes five reads. It is made from all pages, does not change, and is safe for concurrent use.
type Locator struct {
	file *File
	// groups have a bit for each number from the segment's first on, and so rank the series that it has.
	groups []numberGroup
	// chunks are in the order of those ranks, and of time.
	chunks []location
	// starts has the index of each series' first chunk, and ends the last time of each chunk.
	// Both are nil if each series has one chunk, as in the segments that live writes leave.
	starts []uint32
	ends   []int64
}

type numberGroup struct {
	present uint32
	before  uint32 // the series in earlier groups
}

const groupNumbers = 32

// A location is a tree.Block, with 48 bits of offset and 16 of size.
type location struct{ high, low, checksum uint32 }

func locationOf(b tree.Block) location {
	return location{uint32(b.Offset >> 16), uint32(b.Offset)<<16 | b.Size, b.Checksum}
}

func (l location) block() tree.Block {
	return tree.Block{Offset: int64(l.high)<<16 | int64(l.low>>16), Size: l.low & 0xFFFF, Checksum: l.checksum}
}

// LocatorBytes returns the most that a Locator holds.
func (i *Info) LocatorBytes() int64 {
	numbers := int64(i.LastNumber-i.FirstNumber) + 1
	return locatorBytes(numbers/groupNumbers+1, i.Fragments, min(numbers, i.Fragments)+1, i.Fragments)
}

// Bytes returns what l holds.
func (l *Locator) Bytes() int64 {
	return locatorBytes(int64(len(l.groups)), int64(len(l.chunks)), int64(len(l.starts)), int64(len(l.ends)))
}

func locatorBytes(groups, chunks, starts, ends int64) int64 {
	return groups*int64(unsafe.Sizeof(numberGroup{})) + chunks*int64(unsafe.Sizeof(location{})) + starts*4 + ends*8
}

// Locator reads all pages, up to three times, and calls onProgress after each batch.
func (f *File) Locator(onProgress func()) (*Locator, error) {
	l := &Locator{file: f, groups: make([]numberGroup, (f.LastNumber-f.FirstNumber)/groupNumbers+1)}
	var series, fragments uint32
	err := l.visitRows(onProgress, func(offset uint64, _ *page, _ rowPosition) {
		l.groups[offset/groupNumbers].present |= 1 << (offset % groupNumbers)
		fragments++
	})
	for i := range l.groups {
		l.groups[i].before = series
		series += uint32(bits.OnesCount32(l.groups[i].present))
	}
	if err == nil && fragments > series {
		l.starts, l.ends = make([]uint32, series+1), make([]int64, fragments)
		err = l.visitRows(onProgress, func(offset uint64, _ *page, _ rowPosition) { l.starts[l.rank(offset)+1]++ })
		for i := range series {
			l.starts[i+1] += l.starts[i]
		}
	}
	if err != nil {
		return nil, err
	}
	l.chunks = make([]location, fragments)
	var index uint32
	previous := ^uint64(0)
	return l, l.visitRows(onProgress, func(offset uint64, p *page, at rowPosition) {
		if index++; offset != previous { // a series' rows follow one another
			index, _ = l.chunksOf(offset)
		}
		if previous, l.chunks[index] = offset, locationOf(p.chunk(at)); l.ends != nil {
			l.ends[index] = p.maxTime(at)
		}
	})
}

// visitRows gives the numbers as offsets from the segment's first.
func (l *Locator) visitRows(onProgress func(), visit func(offset uint64, p *page, at rowPosition)) error {
	f, isSound := l.file, true
	for pages := f.Pages(); ; onProgress() {
		more, err := pages.nextRows(func(p *page, at rowPosition) {
			offset := p.number(at) - f.FirstNumber
			if isSound = isSound && offset <= f.LastNumber-f.FirstNumber; isSound {
				visit(offset, p, at)
			}
		})
		if !isSound {
			return pages.cursor.malformed("page")
		}
		if !more {
			return err
		}
	}
}

// rank counts the series before an offset.
func (l *Locator) rank(offset uint64) uint32 {
	g := l.groups[offset/groupNumbers]
	return g.before + uint32(bits.OnesCount32(g.present&(1<<(offset%groupNumbers)-1)))
}

// chunksOf returns the indexes of a series' chunks, from first up to end.
func (l *Locator) chunksOf(offset uint64) (first, end uint32) {
	if offset/groupNumbers >= uint64(len(l.groups)) || l.groups[offset/groupNumbers].present>>(offset%groupNumbers)&1 == 0 {
		return 0, 0
	}
	rank := l.rank(offset)
	if l.starts == nil {
		return rank, rank + 1
	}
	return l.starts[rank], l.starts[rank+1]
}

// find returns the only chunk of a series that may hold time t, and a time up to which that is so.
func (l *Locator) find(number uint64, t int64) (_ tree.Block, through int64, found bool) {
	first, end := l.chunksOf(number - l.file.FirstNumber)
	through = l.file.Times.End
	if l.ends != nil {
		first += uint32(sort.Search(int(end-first), func(i int) bool { return l.ends[int(first)+i] >= t }))
	}
	if first == end || t > through {
		return tree.Block{}, 0, false
	}
	if l.ends != nil {
		through = l.ends[first]
	}
	return l.chunks[first].block(), through, true
}

// Warm starts loading the places of some series into the processor's cache.
func (l *Locator) Warm(numbers []uint64) {
	for _, number := range numbers {
		if first, end := l.chunksOf(number - l.file.FirstNumber); first < end {
			vector.PrefetchAt(&l.chunks[first])
		}
	}
}

// Prefetch asks for the chunk that may hold a series' time t.
func (l *Locator) Prefetch(p *tree.Prefetcher, number uint64, t int64) {
	if block, _, found := l.find(number, t); found {
		p.Add(block)
	}
}

// A Located reads one series at a time through locators. The zero value is ready.
type Located struct {
	locator *Locator
	number  uint64
	reader  tree.Reader
	slow    int

	picked, decoded tree.Block
	samples         chunk.Samples // of decoded
	buffer          []byte
	decoder         chunk.Decoder
}

// Focus turns to a series of any segment.
func (c *Located) Focus(l *Locator, number uint64) {
	if l != c.locator {
		c.locator, c.reader, c.decoded = l, tree.NewReader(l.file.Disk, nil, 0), tree.Block{}
		c.reader.CountWith(&c.slow)
	}
	c.number = number
}

// Release lets go of the last locator.
func (c *Located) Release() { c.locator, c.reader, c.slow = nil, tree.Reader{}, 0 }

// Cold reports whether reads are waiting for the disk.
func (c *Located) Cold() bool { return c.reader.Cold() }

// At is like that of a piece.Layer, but reads nothing. So it knows only that the picked
// fragment has all of the series' samples from MinTime to MaxTime, if there are any.
func (c *Located) At(t int64) (chunk.Summary, error) {
	block, through, found := c.locator.find(c.number, t)
	if !found {
		return chunk.Summary{}, nil
	}
	c.picked = block
	return chunk.Summary{Count: 1, MinTime: max(t, c.locator.file.Times.Start), MaxTime: through}, nil
}

// Samples returns those of the picked fragment. They are valid until the next call.
func (c *Located) Samples(*piece.Codec) (chunk.Samples, error) {
	if c.picked == c.decoded {
		return c.samples, nil
	}
	c.decoded = tree.Block{}
	data, err := c.reader.Read(c.picked, c.buffer)
	if err != nil {
		return chunk.Samples{}, err
	}
	if c.samples, err = c.decoder.Decode(data); err != nil {
		return chunk.Samples{}, disk.Corrupt(c.locator.file.Disk.Path, "malformed chunk")
	}
	c.buffer, c.decoded = data, c.picked
	return c.samples, nil
}
