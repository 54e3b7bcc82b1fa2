package head

import (
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/huge"
)

// An arena gives out lines by reference. The reference 0 is no line.
type arena struct {
	pages  [][]line
	spare  []line // for the next pages
	last   uint32
	free   uint32 // chained by previous
	expect int    // until it has so many lines, it doubles
	moved  int64  // see Head.Moved
}

const (
	pageLines = 512
	lineBytes = int64(unsafe.Sizeof(line{}))
	// An arena grows by a sixteenth, so that a large one lies in huge pages. This bounds the pause that it takes.
	maxGrowthPages = 16 << 20 / int(pageLines*lineBytes)
)

func (a *arena) bytes() int64      { return int64(len(a.pages)*pageLines+len(a.spare)) * lineBytes }
func (a *arena) at(i uint32) *line { return &a.pages[i/pageLines][i%pageLines] }

// allocate returns a line that may hold anything.
func (a *arena) allocate() uint32 {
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
		pages := max(len(a.pages)/16, min(a.expect/pageLines-len(a.pages), len(a.pages)), 1)
		a.spare = huge.Make[line](min(pages, maxGrowthPages) * pageLines)
	}
	a.pages, a.spare = append(a.pages, a.spare[:pageLines]), a.spare[pageLines:]
}

// release frees a line, and returns the one before it.
func (a *arena) release(i uint32) (previous uint32) {
	l := a.at(i)
	previous, l.previous, a.free = l.previous, a.free, i
	return previous
}
