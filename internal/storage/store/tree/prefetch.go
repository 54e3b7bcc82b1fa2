package tree

import "kestrelgrid.example/sluice/internal/storage/store/disk"

// JoinBytes is the gap that costs about as much to fetch as another request.
var JoinBytes int64 = 24 << 10

// maxPrefetchBytes is what Linux fetches for one call, with its default settings.
const maxPrefetchBytes = 128 << 10

// A Prefetcher asks the kernel for blocks, with one call for those that lie close together.
// A disk serves many small reads at once almost as quickly as one, and this takes no memory
// but the page cache.
type Prefetcher struct {
	File    *disk.File
	extents []struct{ start, end int64 }
}

// Add notes a block for Flush.
func (p *Prefetcher) Add(b Block) {
	end := b.Offset + int64(b.Size)
	if n := len(p.extents); n > 0 {
		last := &p.extents[n-1]
		if last.start <= b.Offset && b.Offset <= last.end+JoinBytes && end <= last.start+maxPrefetchBytes {
			last.end = max(last.end, end)
			return
		}
	}
	p.extents = append(p.extents, struct{ start, end int64 }{b.Offset, end})
}

// Flush asks for the blocks. It does not wait for them, but the kernel takes about 10 µs over each call.
func (p *Prefetcher) Flush() {
	for _, e := range p.extents {
		if e.end <= p.File.Size {
			_ = p.File.Prefetch(e.start, e.end-e.start) // only advice; the read reports any failure
		}
	}
	p.extents = nil
}
