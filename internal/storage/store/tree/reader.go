package tree

import (
	"cmp"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// nearBytes is the gap that costs about as much to read over as another system call.
const nearBytes = 8 << 10

// cacheTime is more than a read takes from the page cache, and less than from a disk.
func cacheTime(size int64) time.Duration { return 20*time.Microsecond + time.Duration(size/2) }

// A Reader reads blocks, and reads ahead for as long as they follow one another closely.
type Reader struct {
	file, bulk *disk.File

	buf             []byte
	offset          int64 // of buf
	end             int64 // of the last block read
	ahead, maxAhead int64
	slowReads       int  // in a row
	shared          *int // counts them in its place, if it is set
	announced       *bool
}

// NewReader returns a reader that holds at most maxAhead bytes. Reads of that
// full size go to bulk, another handle of file, unless that is nil.
func NewReader(file, bulk *disk.File, maxAhead int64) Reader {
	return Reader{file: file, bulk: bulk, maxAhead: maxAhead}
}

// Cold reports whether reads are waiting for the disk. One slow
// read does not tell, since the thread may have been interrupted.
func (r *Reader) Cold() bool { return *r.slow() >= 2 }

// CountWith has r count its slow reads together with other readers, none of which may read often enough to tell.
func (r *Reader) CountWith(slowReads *int) { r.shared = slowReads }

// Follow names a flag which says that r's blocks have been given to a Prefetcher. While it is set, r reads ahead
// only from bulk. Any other read beyond those blocks would wait for the disk.
func (r *Reader) Follow(announced *bool) { r.announced = announced }

func (r *Reader) isBulk(size int64) bool { return size == r.maxAhead && r.bulk != nil }

func (r *Reader) slow() *int { return cmp.Or(r.shared, &r.slowReads) }

// Read returns the block's bytes, in buf if it is large enough.
func (r *Reader) Read(b Block, buf []byte) (_ []byte, err error) {
	at, size := b.Offset-r.offset, int64(b.Size)
	switch gap := b.Offset - r.end; {
	case gap < 0:
		r.ahead = 0
	case gap > nearBytes:
		r.ahead = max(r.ahead-gap, 0)
	default:
		r.ahead = min(r.ahead+(gap+size)/2, r.maxAhead)
	}
	r.end = b.Offset + size
	if at < 0 || at > int64(len(r.buf))-size {
		ahead := min(r.ahead, r.file.Size-b.Offset)
		if ahead <= 2*size || r.announced != nil && *r.announced && !r.isBulk(ahead) {
			if buf, err = r.fetch(buf, b.Offset, size); err != nil {
				return nil, err
			}
			return buf, b.Check(r.file, buf)
		}
		if ahead > int64(cap(r.buf)) {
			r.buf = make([]byte, min(4*ahead, r.maxAhead))
		}
		if r.buf, err = r.fetch(r.buf, b.Offset, ahead); err != nil {
			return nil, err
		}
		r.offset, at = b.Offset, 0
	}
	buf = disk.Resize(buf, int(size))
	copy(buf, r.buf[at:])
	return buf, b.Check(r.file, buf)
}

func (r *Reader) fetch(buf []byte, offset, size int64) ([]byte, error) {
	if r.isBulk(size) {
		*r.slow() = 0
		return r.bulk.Fetch(buf, offset, int(size))
	}
	began := time.Now()
	data, err := r.file.Fetch(buf, offset, int(size))
	*r.slow()++
	if time.Since(began) < cacheTime(size) {
		*r.slow() = 0
	}
	return data, err
}
