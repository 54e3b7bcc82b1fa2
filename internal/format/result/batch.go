package result

import (
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// A Batch is some whole runs, as Batcher.Plan lays them out. It holds on to the
// frames in which they lie until Gather is called. The zero Batch is empty.
type Batch struct {
	// records has a hole for each loan. Those up to whole are finished runs.
	records                  []byte
	loans                    []loan
	whole, samples, keyBytes int
	// EndsSeries says that the last run is known to be the last of its series.
	EndsSeries bool
}

// A loan is the bytes from..to of a frame, which belong at some offset of a batch.
type loan struct {
	frame        *sharedFrame
	from, to, at int
}

func (l *loan) end() int { return l.at + l.to - l.from }

// BatchIn returns an empty Batch that uses the memory of room, as far as that goes.
func BatchIn(room []byte) Batch { return Batch{records: room[:0]} }

// Gather copies the records out of their frames, and returns them. They are valid until b is planned again.
func (b *Batch) Gather() []byte {
	b.copyFrom(0)
	return b.records
}

func (b *Batch) reaches(size Size) bool {
	manyKeys := size.KeyBytes > 0 && b.keyBytes >= size.KeyBytes && b.whole > 0
	return manyKeys || b.samples >= size.Samples || b.whole >= size.Bytes
}

// borrow appends a hole for some bytes of a frame.
func (b *Batch) borrow(frame *sharedFrame, from, to int) {
	at := len(b.records)
	b.records = slices.Grow(b.records, to-from)[:at+to-from]
	if n := len(b.loans); n > 0 {
		if last := &b.loans[n-1]; last.frame == frame && last.to == from && last.end() == at {
			last.to = to
			return
		}
	}
	frame.hold()
	b.loans = append(b.loans, loan{frame, from, to, at})
}

// copyFrom fills the holes from an offset on.
func (b *Batch) copyFrom(offset int) {
	for n := len(b.loans); n > 0 && b.loans[n-1].end() > offset; n-- {
		last := &b.loans[n-1]
		kept := max(offset-last.at, 0)
		copy(b.records[last.at+kept:], last.frame.Bytes[last.from+kept:last.to])
		last.to = last.from + kept
		if kept == 0 {
			last.frame.release()
			b.loans = b.loans[:n-1]
		}
	}
}

// A sharedFrame goes back to its source when its last holder releases it.
type sharedFrame struct {
	*flow.Buffer
	source  Frames
	holders atomic.Int32
}

func (f *sharedFrame) hold() { f.holders.Add(1) }

func (f *sharedFrame) release() {
	if f.holders.Add(-1) == 0 {
		f.source.Done(f.Buffer)
	}
}
