package tree

import (
	"cmp"
	"math/bits"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// nearBytes is the gap that costs about as much to read over as another system call.
const nearBytes = 8 << 10

// bulkBytes is the run from which the kernel may read ahead too. It goes megabytes
// beyond what it is asked for, which a scan of a short range of keys has no use for.
const bulkBytes = 4 << 20

// maxRuns is enough for two batches of a walk.
const maxRuns = 512

// cacheTime is more than a read takes from the page cache, and less than from a disk.
func cacheTime(size int64) time.Duration { return 20*time.Microsecond + time.Duration(size/2) }

// A Reader reads blocks, and reads ahead for as long as they follow one another closely.
type Reader struct {
	file, bulk *disk.File

	buf             *flow.Buffer // what it has read ahead, if anything
	offset          int64        // of buf
	end             int64        // of the last block read
	ahead, maxAhead int64
	slowReads       int    // in a row
	shared          *int   // counts them in its place, if it is set
	run             int64  // the bytes of blocks that have followed one another closely
	runs            []span // of the announced blocks that lie close together, and are yet to be read
	expected        span
	announced       int64 // the end of the last block that was given to a Prefetcher
}

// NewReader returns a reader that holds at most maxAhead bytes. A long run of blocks
// is read from bulk, another handle of file, unless that is nil.
func NewReader(file, bulk *disk.File, maxAhead int64) Reader {
	if maxAhead < flow.MinBuffer {
		return Reader{file: file}
	}
	return Reader{file: file, bulk: bulk, maxAhead: 1 << (bits.Len64(uint64(min(maxAhead, flow.MaxBuffer))) - 1)}
}

// Release leaves r's memory to other readers. It may go on reading.
func (r *Reader) Release() {
	if r.buf != nil {
		r.buf.Release()
		r.buf = nil
	}
}

// Cold reports whether reads are waiting for the disk. One slow
// read does not tell, since the thread may have been interrupted.
func (r *Reader) Cold() bool { return *r.slow() >= 2 }

// CountWith has r count its slow reads together with other readers, none of which may read often enough to tell.
func (r *Reader) CountWith(slowReads *int) { r.shared = slowReads }

// Announce gives p a block that r will read. Until it has, r reads
// no further ahead than that, since anything beyond would wait for the disk.
func (r *Reader) Announce(p *Prefetcher, b Block) {
	if b.Size == 0 { // it lies elsewhere
		return
	}
	p.Add(b)
	if len(r.runs) < maxRuns {
		r.runs = join(r.runs, span{b.Offset, b.Offset + int64(b.Size)}, nearBytes)
	}
	r.announced = max(r.announced, b.Offset+int64(b.Size))
}

// Expect says that all bytes from start up to end will be read. There, r reads as many at once as it can hold.
func (r *Reader) Expect(start, end int64) { r.expected = span{start, end} }

// Unread returns what r has read ahead of the last block.
func (r *Reader) Unread() []byte {
	if at := r.end - r.offset; r.buf != nil && 0 <= at && at < int64(len(r.buf.Bytes)) {
		return r.buf.Bytes[at:]
	}
	return nil
}

func (r *Reader) isBulk() bool { return r.run >= bulkBytes && r.ahead == r.maxAhead && r.bulk != nil }

func (r *Reader) slow() *int { return cmp.Or(r.shared, &r.slowReads) }

// Read returns the block's bytes, in buf if it is large enough.
func (r *Reader) Read(b Block, buf []byte) (_ []byte, err error) {
	at, size := b.Offset-r.offset, int64(b.Size)
	adjoins := b.Offset == r.end
	r.follow(b)
	for len(r.runs) > 0 && r.runs[0].start <= b.Offset {
		r.expected, r.runs = r.runs[0], r.runs[1:]
	}
	if r.buf == nil || at < 0 || at > int64(len(r.buf.Bytes))-size {
		ahead := min(r.ahead, r.file.Size-b.Offset)
		if r.expected.start <= b.Offset && b.Offset < r.expected.end {
			ahead = min(r.maxAhead, r.expected.end-b.Offset)
		} else if b.Offset < r.announced && !r.isBulk() {
			ahead = min(ahead, r.announced-b.Offset)
			if !adjoins { // the gaps between blocks may not have been announced
				ahead = 0
			}
		}
		if ahead <= 2*size {
			if buf, err = r.fetch(buf, b.Offset, size); err != nil {
				return nil, err
			}
			return buf, b.Check(r.file, buf)
		}
		if err := r.readAhead(b.Offset, ahead); err != nil {
			return nil, err
		}
		at = 0
	}
	buf = disk.Resize(buf, int(size))
	copy(buf, r.buf.Bytes[at:])
	return buf, b.Check(r.file, buf)
}

// follow judges from the next block how much is worth reading ahead.
func (r *Reader) follow(b Block) {
	switch gap, size := b.Offset-r.end, int64(b.Size); {
	case gap == -size: // the same block again, as when its samples turn out to interleave with others
	case gap < 0:
		r.ahead = 0
	case gap > nearBytes:
		r.ahead = max(r.ahead-gap, 0)
	default:
		r.ahead, r.run = min(r.ahead+(gap+size)/2, r.maxAhead), r.run+gap+size
	}
	if r.ahead == 0 {
		r.run = 0
	}
	r.end = b.Offset + int64(b.Size)
}

func (r *Reader) readAhead(offset, size int64) error {
	if r.buf == nil || size > int64(cap(r.buf.Bytes)) {
		r.Release()
		r.buf = flow.NewBuffer(int(min(4*size, r.maxAhead)))
	}
	data, err := r.fetch(r.buf.Bytes, offset, size)
	r.buf.Bytes, r.offset = r.buf.Bytes[:len(data)], offset
	return err
}

func (r *Reader) fetch(buf []byte, offset, size int64) ([]byte, error) {
	if r.isBulk() {
		*r.slow() = 0
		return r.bulk.Fetch(buf, offset, int(size))
	}
	// Busy cores make reads slow too, so the kernel is asked about the one that would decide.
	isCached, began := *r.slow() == 1 && r.file.IsCached(offset, size), time.Now()
	data, err := r.file.Fetch(buf, offset, int(size))
	*r.slow()++
	if isCached || time.Since(began) < cacheTime(size) {
		*r.slow() = 0
	}
	return data, err
}
