package head

import (
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/huge"
)

// An arena gives out lines and halves by reference. The reference 0 is neither.
type arena struct {
	pages  [][]line
	spare  []line // for the next pages
	last   uint32
	free   uint32 // chained by previous
	expect int    // the lines that it will probably need at least
	moved  int64  // see Head.Moved

	nextHalf uint32 // the other side of the last half given out, if it is still unused
	epoch    int64  // the time of the first sample

	stock *stock // if set, takes the place of the free and the unused lines
}

const (
	pageLines = 512
	lineBytes = int64(unsafe.Sizeof(line{}))
	// An arena grows by a sixteenth, so that a large one lies in huge pages. This bounds the pause that it takes.
	maxGrowthPages = 16 << 20 / int(pageLines*lineBytes)
)

func (a *arena) bytes() int64      { return int64(len(a.pages)*pageLines+len(a.spare)) * lineBytes }
func (a *arena) spareBytes() int64 { return int64(len(a.spare)) * lineBytes }
func (a *arena) at(i uint32) *line { return &a.pages[i/pageLines][i%pageLines] }

// allocate returns a line that may hold anything.
func (a *arena) allocate() uint32 {
	if a.stock != nil {
		return pop(&a.stock.lines)
	}
	if i := a.free; i != 0 {
		a.free = a.at(i).previous
		return i
	}
	a.last++
	if int(a.last/pageLines) == len(a.pages) {
		a.addPage()
	}
	return a.last
}

func (a *arena) addPage() {
	if len(a.spare) == 0 {
		pages := max(len(a.pages)/16, min(a.expect/pageLines/8, len(a.pages)), 1)
		a.spare = huge.Make[line](min(pages, maxGrowthPages) * pageLines)
	}
	a.pages, a.spare = append(a.pages, a.spare[:pageLines]), a.spare[pageLines:]
}

// release frees a line or a half, and returns the line before it.
func (a *arena) release(i uint32) (previous uint32) {
	if !isHalf(i) {
		previous = a.at(i).previous
	}
	switch {
	case a.stock != nil:
		a.stock.released = append(a.stock.released, i)
	case isHalf(i):
		a.releaseHalf(i)
	default:
		a.at(i).previous, a.free = a.free, i
	}
	return previous
}
