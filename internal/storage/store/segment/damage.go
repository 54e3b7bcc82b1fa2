package segment

import (
	"cmp"
	"errors"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A Gap is the positions that a run of unreadable pages describes. A zero cursor is no bound.
type Gap struct{ After, Through series.Cursor }

// EndsBefore reports whether all of g lies before a position.
func (g Gap) EndsBefore(position series.Cursor) bool {
	return !g.Through.IsZero() && !g.Through.Covers(position)
}

// A Total tells one set of samples from another, however they are cut into fragments.
type Total struct {
	Samples int64
	Sum     uint64
}

// Add includes a fragment.
func (t *Total) Add(s chunk.Summary) {
	t.Samples += int64(s.Count)
	t.Sum += s.Sum + s.NaNSum
}

// A survey is what some pages say, from the first on.
type survey struct {
	gaps      []Gap
	readable  Total // of the other pages
	fragments int64
	front     Front // those pages, or zero if they are all
}

// survey reads the pages of about so many bytes of the segment, and no chunk. It ends only before a
// page that it can read, so it leaves no gap in parts. If size is less than f's, it leaves the last page.
func (f *File) survey(size int64, stop func() error) (s survey, _ error) {
	var (
		c     = f.Cursor(0)
		last  = f.Moved.End().Clone() // the bound of the last page that the directory could name
		inGap bool
	)
	for i := f.Moved.Pages; i < f.Directory.Entries; {
		if err := stop(); err != nil {
			return survey{}, err
		}
		moved := c.directory.Goto(i)
		err := c.enter(moved)
		// A page that follows a lost part of the directory is sound, but nothing says where it begins.
		lost := err != nil || inGap && s.gaps[len(s.gaps)-1].Through.IsZero()
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			return survey{}, err
		}
		if !lost && i > f.Moved.Pages && size < f.Size && (c.first.chunk-f.Moved.Bytes >= size || i == f.Directory.Entries-1) {
			s.front = Front{Pages: i, Bytes: c.first.chunk, Bound: appendBound(nil, last.Key, last.Time)}
			break
		}
		if lost && !inGap {
			s.gaps = append(s.gaps, Gap{After: last.Clone()})
		}
		inGap = lost
		if moved != nil {
			s.gaps[len(s.gaps)-1].Through, i = series.Cursor{}, c.directory.PastDamage()
			continue
		}
		last.Set(series.Cursor{Key: c.bound.key(), Time: c.bound.time()})
		if lost {
			s.gaps[len(s.gaps)-1].Through = last.Clone()
		} else {
			for at := c.page.start(); at.row < c.page.rows; at = c.page.next(at) {
				s.readable.Add(c.page.summary(at))
				s.fragments++
			}
		}
		i++
	}
	return s, nil
}

// A Part is a front of a segment that may be damaged, or all of it.
type Part struct {
	Gaps []Gap
	// Total includes what the gaps held. Without HasSum, its Samples may be too many.
	Total  Total
	HasSum bool
	// Rest follows the part, unless it is nil. Its checksum is not known.
	Rest *Info
}

// Part reads the pages of about so many bytes, and no chunk.
func (f *File) Part(size int64, stop func() error) (Part, error) {
	s, err := f.survey(size, stop)
	if err != nil {
		return Part{}, err
	}
	p := Part{Gaps: s.gaps, Total: s.readable, HasSum: true}
	if s.front.Pages > 0 {
		p.Rest = new(f.without(s))
	}
	if len(s.gaps) == 0 {
		return p, nil
	}
	// The gaps held what the segment's total has beyond all readable pages.
	var behind survey
	if p.Rest != nil {
		rest := File{Info: *p.Rest, Disk: f.Disk, Bulk: f.Bulk}
		if behind, err = rest.survey(rest.Size, stop); err != nil {
			return Part{}, err
		}
		p.Rest.Sum = 0 // if it has gaps too, nothing says how they divide the loss
		if len(behind.gaps) == 0 {
			p.Rest.Samples, p.Rest.Sum, p.Rest.Fragments = behind.readable.Samples, behind.readable.Sum, behind.fragments
		}
	}
	p.Total = Total{f.Samples - behind.readable.Samples, f.Sum - behind.readable.Sum}
	p.HasSum = f.Sum != 0 && len(behind.gaps) == 0
	return p, nil
}

// SoundPages returns the ordinal of the first page that cannot be read with all its chunks, or else the number of pages.
func (f *File) SoundPages(stop func() error) (pages int64, err error) {
	var (
		c      = f.Cursor(256 << 10)
		buffer []byte
	)
	for pages = f.Moved.Pages; pages < f.Directory.Entries; pages++ {
		err = cmp.Or(stop(), c.enter(c.directory.Goto(pages)))
		for at := c.first; err == nil && at.row < c.page.rows; at = c.page.next(at) {
			if !c.page.isRemote(at) {
				buffer, err = c.chunks.Read(c.page.chunk(at), buffer)
			}
		}
		if errors.Is(err, disk.ErrCorrupt) {
			break
		}
		if err != nil {
			return 0, err
		}
	}
	return pages, nil
}

// ReadChecksum returns the checksum of the segment's bytes as they are now.
func (f *File) ReadChecksum(stop func() error) (uint32, error) {
	return f.checksum(f.Moved.Bytes, f.Moved.Bytes+f.Size, stop)
}
