package dayfile

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/model/series"
)

// IndexBytes is what an Index holds beside each file's ReaderBytes.
const IndexBytes = 512 << 10

// An Index yields the rows of a day's files, in order, and reads no chunk.
// Each series comes whole from the last file that has it.
type Index struct {
	// PassOver, if set, is shown each error of a file. If it returns true, the Index goes on without what it could
	// not read: some chunks, or the rest of that file.
	PassOver func(file int, err error) bool
	// BatchBytes, if set, takes the place of DefaultBatchBytes.
	BatchBytes int

	files        []File
	cursors      []cursor
	keeps        func(series.Key) bool
	decompressor *zstd.Decoder

	current *cursor
	key     series.Key // of the series that current yields
}

// NewIndex returns the Index of files, which are given oldest first. If keeps is not nil, it picks the series.
func NewIndex(day int64, files []File, keeps func(series.Key) bool) *Index {
	x := &Index{files: files, keeps: keeps}
	x.decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockBytes)) // the options are valid
	for i, f := range files {
		if last := len(x.cursors) - 1; f.Continues && last >= 0 {
			x.cursors[last].later = append(x.cursors[last].later, f)
		} else {
			x.cursors = append(x.cursors, cursor{File: f, day: day, row: Row{File: i}})
		}
	}
	return x
}

// Next returns a row that is valid until the next call, or nil after the last. After an error, x is of no more use.
func (x *Index) Next() (*Row, error) {
	if c := x.current; c != nil {
		if err := x.advance(c); err != nil {
			return nil, err
		} else if bytes.Equal(c.row.Key, x.key) {
			return &c.row, nil
		}
	}
	for {
		if err := x.nextSeries(); err != nil || x.current == nil {
			return nil, err
		} else if x.keeps == nil || x.keeps(x.key) {
			return &x.current.row, nil
		}
	}
}

func (x *Index) advance(c *cursor) error {
	for {
		if err := c.advance(x.decompressor); err == nil || !x.passesOver(c.row.File, err) {
			return err
		}
		c.skipFile()
	}
}

func (x *Index) passesOver(file int, err error) bool {
	return x.PassOver != nil && x.PassOver(file, err)
}

// AppendFiles appends all files that have the series of the last row, even if a later file supersedes them.
func (x *Index) AppendFiles(files []int) []int {
	for i := range x.cursors {
		if row := &x.cursors[i].row; bytes.Equal(row.Key, x.key) {
			files = append(files, row.File)
		}
	}
	return files
}

func (x *Index) nextSeries() error {
	x.current = nil
	for i := range x.cursors {
		c := &x.cursors[i]
		for c.tail == nil || c.row.Key != nil && bytes.Equal(c.row.Key, x.key) {
			if err := x.advance(c); err != nil {
				return err
			}
		}
		if c.row.Key != nil && (x.current == nil || bytes.Compare(c.row.Key, x.current.row.Key) <= 0) {
			x.current = c
		}
	}
	if x.current == nil {
		return nil
	}
	if bytes.Compare(x.current.row.Key, x.key) < 0 {
		return x.current.blame(damaged("its keys are out of order"))
	}
	x.key = append(x.key[:0], x.current.row.Key...)
	return nil
}
