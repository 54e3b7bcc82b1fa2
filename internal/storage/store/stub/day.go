package stub

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An ArchivedDay is one version of a day in the archive.
type ArchivedDay struct {
	Start int64
	// Source names the version. An empty one has no series.
	Source string
}

// Times returns the whole day.
func (d ArchivedDay) Times() piece.Range {
	return version.WholeDays(piece.Range{Start: d.Start, End: d.Start})
}

// Overlaps reports whether a segment may have samples of the day.
func (d ArchivedDay) Overlaps(f *version.SegmentFile) bool { return f.Times.Overlaps(d.Times()) }

// A DayIndex returns the series of an ArchivedDay in the order of their keys, and then nil.
type DayIndex func() (*piece.RemoteSeries, error)

// DayFiles are the open files of an ArchivedDay. The zero value has no series.
type DayFiles struct {
	Index  DayIndex
	Chunks remote.Reader
}

// A DayCursor walks through a day's index beside the store's own series. Its Index is nil after the end.
type DayCursor struct {
	DayFiles
	next *piece.RemoteSeries
}

// Seek returns the series with a key, or nil. Keys must not fall.
func (c *DayCursor) Seek(key series.Key) (_ *piece.RemoteSeries, err error) {
	for err == nil && c.Index != nil && (c.next == nil || bytes.Compare(c.next.Key, key) < 0) {
		if c.next, err = c.Index(); c.next == nil {
			c.Index = nil
		}
	}
	if err != nil || c.next == nil || !bytes.Equal(c.next.Key, key) {
		return nil, err
	}
	return c.next, nil
}
