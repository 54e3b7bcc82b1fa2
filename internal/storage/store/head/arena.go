package head

import (
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// An arena gives out lines by reference. The reference 0 is no line.
type arena struct {
	pages [][]line
	last  uint32
	free  uint32 // chained by previous
}

const pageLines = 512

func (a *arena) bytes() int64      { return int64(len(a.pages)) * pageLines * int64(unsafe.Sizeof(line{})) }
func (a *arena) at(i uint32) *line { return &a.pages[i/pageLines][i%pageLines] }

// allocate returns a line that may hold anything.
func (a *arena) allocate() uint32 {
	if i := a.free; i != 0 {
		a.free = a.at(i).previous
		return i
	}
	a.last++
	if int(a.last/pageLines) == len(a.pages) {
		a.pages = append(a.pages, make([]line, pageLines))
	}
	return a.last
}

// release frees a line, and returns the one before it.
func (a *arena) release(i uint32) (previous uint32) {
	l := a.at(i)
	previous, l.previous, a.free = l.previous, a.free, i
	return previous
}

// prefetch starts loading the cache line at p.
func prefetch[T any](p *T) { vector.Prefetch((*[1]byte)(unsafe.Pointer(p))[:]) }
