package segment

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/base/crc"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A Front is the first pages of a segment, whose samples have moved to other files. A segment is written in one
// pass, and each page and each part of the directory after what it points to. So nothing before the first
// chunk of the next page is ever read again, and a segment that is too large to copy can move bit by bit.
type Front struct {
	Pages, Bytes int64
	Bound        []byte // of the last of these pages
}

// End returns the position of the front's last sample, which is zero if there is no front.
func (f Front) End() series.Cursor {
	if f.Pages == 0 {
		return series.Cursor{}
	}
	return series.Cursor{Key: bound(f.Bound).key(), Time: bound(f.Bound).time()}
}

// after raises a bound to one that leads past the front.
func (f Front) after(b bound) bound {
	if bytes.Compare(b, f.Bound) > 0 {
		return b
	}
	return append(append(b[:0], f.Bound...), 0)
}

// WithoutFront describes what is left of f once about so many more bytes have moved.
// The segment must have more, and two pages. It reads those bytes, so pause is called now and then.
func (f *File) WithoutFront(size int64, pause func() error) (Info, error) {
	s, err := f.survey(size, pause)
	if err != nil {
		return Info{}, err
	}
	if len(s.gaps) > 0 {
		return Info{}, disk.Corrupt(f.Disk.Path, "some of its pages cannot be read")
	}
	rest := f.without(s)
	front, err := f.checksum(f.Moved.Bytes, rest.Moved.Bytes, pause)
	rest.Checksum = crc.Tail(f.Checksum, front, rest.Size)
	return rest, err
}

// without takes a front away, as far as its readable pages tell. It leaves the checksum.
func (f *File) without(s survey) Info {
	rest := f.Info
	rest.Moved = s.front
	rest.Size -= s.front.Bytes - f.Moved.Bytes
	rest.Samples -= s.readable.Samples
	rest.Fragments -= s.fragments
	if f.Sum != 0 {
		rest.Sum -= s.readable.Sum
	}
	return rest
}

// PagesLeft returns how many follow the front.
func (i *Info) PagesLeft() int64 { return i.Directory.Entries - i.Moved.Pages }

func (f *File) checksum(from, to int64, pause func() error) (sum uint32, err error) {
	var buffer []byte
	for ; from < to && err == nil; from += int64(len(buffer)) {
		if buffer, err = f.Bulk.Fetch(buffer, from, int(min(to-from, 256<<10))); err == nil {
			sum, err = disk.Extend(sum, buffer), pause()
		}
	}
	return sum, err
}
