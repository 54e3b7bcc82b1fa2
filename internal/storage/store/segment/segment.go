package segment

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

var (
	le = binary.LittleEndian
	be = binary.BigEndian
)

// Info describes a segment.
type Info struct {
	tree.Extent
	Times                   piece.Range
	FirstNumber, LastNumber uint64
	Samples, Fragments      int64
	LongestKey              int
	// Sum adds up the sums of all fragments. It is 0 in the segments of earlier releases.
	Sum uint64 `json:",omitzero"`
	// RemoteBytes is the size of the chunks that lie in the archive.
	RemoteBytes int64 `json:",omitzero"`
	// Directory leads from the key and end time of each page's last row to that page.
	Directory tree.Root
	// Moved is no longer a part of the segment. The Extent, the counts and Sum are those of what follows it.
	Moved Front `json:",omitzero"`
}

// CursorBytes returns the most that a Cursor holds, apart from what it reads ahead.
func (i *Info) CursorBytes() int {
	// A key that is longer than the directory's pages is in none of them, and so is never a cursor's bound.
	directory := int(i.Directory.CursorBytes)
	return directory + min(i.LongestKey, directory)*5/4 + pageBytes*9/8
}

// IsCutAt reports whether a fragment may have samples both before t and from t on.
func (i *Info) IsCutAt(t int64) bool {
	return i.Times.Start < t && t <= i.Times.End && t != chunk.WindowStart(t)
}

// A File is an open segment. It is safe for concurrent use.
type File struct {
	Info
	// The kernel reads ahead on Bulk alone. If it did so on Disk, it would take
	// scattered reads for sequential ones, and fetch most of the segment.
	Disk, Bulk *disk.File
	// Origin is set if the file has no chunks. Each of its fragments is then a part of one of the Origin's.
	// Its cursors give Samples, but nothing encoded.
	Origin *File
	// OpenArchive returns a reader of the chunks that are not local.
	OpenArchive func() remote.Reader
}

// A bound is a key of the directory: a series' key, a zero byte, and a time whose bytes order as times
// do. No label name starts with a zero byte, so bounds are ordered by series and then by time.
type bound []byte

const boundSuffixBytes = 1 + 8

func appendBound(dst bound, key series.Key, t int64) bound {
	return be.AppendUint64(append(append(dst, key...), 0), uint64(t)^1<<63)
}

func (b bound) key() series.Key { return series.Key(b[:len(b)-boundSuffixBytes]) }
func (b bound) time() int64     { return int64(be.Uint64(b[len(b)-8:]) ^ 1<<63) }

// prefetchPages asks for the pages with ordinals from first up to end.
func (c *Cursor) prefetchPages(first, end int64) error {
	p := tree.Prefetcher{File: c.file.Disk}
	defer p.Flush()
	for i := first; i < end; i++ {
		if err := c.directory.Goto(i); err != nil {
			return err
		}
		if value := c.directory.Value(); len(value) == tree.BlockBytes {
			p.Add(tree.ReadBlock(value))
		}
	}
	return nil
}

// Newest calls visit with the series' number and the end of each fragment.
func (f *File) Newest(visit func(number uint64, t int64)) error {
	for pages := f.Pages(); ; {
		if more, err := pages.Next(visit); !more {
			return err
		}
	}
}

const (
	// BatchPages is how many pages Pages.Next reads.
	BatchPages = 64
	// PagesBytes is what Pages holds beside Info.CursorBytes.
	PagesBytes = BatchPages * pageBytes / 4
)

// Pages reads all pages of a segment, a batch at a time.
type Pages struct {
	cursor *Cursor
	next   int64
}

// Pages starts at the first page.
func (f *File) Pages() *Pages { return &Pages{cursor: f.Cursor(4 * PagesBytes), next: f.Moved.Pages} }

// Next calls visit with the series' number and the end of each fragment in a batch. It reports whether more follow.
func (p *Pages) Next(visit func(number uint64, t int64)) (more bool, _ error) {
	return p.nextRows(func(p *page, at rowPosition) { visit(p.number(at), p.maxTime(at)) })
}

func (p *Pages) nextRows(visit func(*page, rowPosition)) (more bool, _ error) {
	c := p.cursor
	end := min(p.next+BatchPages, c.file.Directory.Entries)
	if err := c.prefetchPages(p.next, end); err != nil {
		return false, err
	}
	for ; p.next < end; p.next++ {
		if err := c.enter(c.directory.Goto(p.next)); err != nil {
			return false, err
		}
		for at := c.page.start(); at.row < c.page.rows; at = c.page.next(at) {
			visit(&c.page, at)
		}
	}
	return end < c.file.Directory.Entries, nil
}
