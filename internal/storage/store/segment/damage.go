package segment

import (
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

// FindGaps reads all pages, and no chunk. It returns where some are lost, and the total of the others.
func (f *File) FindGaps(stop func() error) (gaps []Gap, readable Total, _ error) {
	var (
		c     = f.Cursor(0)
		last  = f.Moved.End().Clone() // the bound of the last page that the directory could name
		inGap bool
	)
	for i := f.Moved.Pages; i < f.Directory.Entries; {
		if err := stop(); err != nil {
			return nil, Total{}, err
		}
		moved := c.directory.Goto(i)
		err := c.enter(moved)
		// A page that follows a lost part of the directory is sound, but nothing says where it begins.
		lost := err != nil || inGap && gaps[len(gaps)-1].Through.IsZero()
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			return nil, Total{}, err
		}
		if lost && !inGap {
			gaps = append(gaps, Gap{After: last.Clone()})
		}
		inGap = lost
		if moved != nil {
			gaps[len(gaps)-1].Through, i = series.Cursor{}, c.directory.PastDamage()
			continue
		}
		last.Set(series.Cursor{Key: c.bound.key(), Time: c.bound.time()})
		if lost {
			gaps[len(gaps)-1].Through = last.Clone()
		} else {
			for at := c.page.start(); at.row < c.page.rows; at = c.page.next(at) {
				readable.Add(c.page.summary(at))
			}
		}
		i++
	}
	return gaps, readable, nil
}
