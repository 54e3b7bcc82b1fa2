package tree

import "kestrelgrid.example/sluice/internal/storage/store/disk"

const (
	// A request costs a disk about as much time as requestBytes. Where blocks lie that close on
	// average, reading over their gaps saves most requests. Elsewhere it would save few, and
	// take room in the page cache, so only the gaps up to nearBytes are read.
	requestBytes = 32 << 10
	// maxPrefetchBytes is what Linux fetches for one call, with its default settings.
	maxPrefetchBytes = 128 << 10
)

// A Prefetcher asks the kernel for blocks, with one call for those that lie close together.
// A disk serves many small reads at once almost as quickly as one, and this takes no memory
// but the page cache.
type Prefetcher struct {
	File  *disk.File
	spans []span
}

type span struct{ start, end int64 }

// Add notes a block for Flush. Blocks should come in the order of the file.
func (p *Prefetcher) Add(b Block) {
	p.spans = join(p.spans, span{b.Offset, b.Offset + int64(b.Size)}, nearBytes)
}

// IsEmpty reports whether Flush would ask for nothing.
func (p *Prefetcher) IsEmpty() bool { return len(p.spans) == 0 }

// join extends the last of spans by next if at most gap bytes lie between, and otherwise appends it.
func join(spans []span, next span, gap int64) []span {
	if n := len(spans); n > 0 {
		last := &spans[n-1]
		if last.start <= next.start && next.start <= last.end+gap && next.end <= last.start+maxPrefetchBytes {
			last.end = max(last.end, next.end)
			return spans
		}
	}
	return append(spans, next)
}

// Flush asks for the blocks, and does not wait for them.
func (p *Prefetcher) Flush() {
	spans := p.spans
	p.spans = nil
	if n := len(spans); n > 0 && spans[n-1].end-spans[0].start < int64(n)*requestBytes*3/2 {
		all := spans
		spans = spans[:0]
		for _, s := range all {
			spans = join(spans, s, requestBytes)
		}
	}
	for _, s := range spans {
		if s.end <= p.File.Size {
			_ = p.File.Prefetch(s.start, s.end-s.start) // only advice; the read reports any failure
		}
	}
}
