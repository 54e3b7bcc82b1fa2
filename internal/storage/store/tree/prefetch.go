package tree

import "kestrelgrid.example/sluice/internal/storage/store/disk"

const (
	// joinBytes is the gap that costs about as much to fetch as another request.
	joinBytes = 24 << 10
	// maxPrefetchBytes is what Linux fetches for one call, with its default settings.
	maxPrefetchBytes = 128 << 10
)

// A Prefetcher asks the kernel for blocks, with one call for those that lie close together.
// A disk serves many small reads at once almost as quickly as one, and this takes no memory
// but the page cache.
type Prefetcher struct {
	File       *disk.File
	start, end int64 // of the blocks not yet asked for
}

// Add asks for a block, at the latest by Flush.
func (p *Prefetcher) Add(b Block) {
	end := b.Offset + int64(b.Size)
	if p.end == p.start || b.Offset < p.start || b.Offset > p.end+joinBytes || end > p.start+maxPrefetchBytes {
		p.Flush()
		p.start = b.Offset
	}
	p.end = end
}

// Flush asks for the blocks that are left.
func (p *Prefetcher) Flush() {
	if p.start < p.end && p.end <= p.File.Size {
		_ = p.File.Prefetch(p.start, p.end-p.start) // only advice; the read reports any failure
	}
	p.start = p.end
}
