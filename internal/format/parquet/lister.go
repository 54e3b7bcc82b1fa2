package parquet

import (
	"bytes"

	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Lister makes the blocks of a series file from an export's row groups, as a Writer writes those.
type Lister struct {
	encoder *SeriesEncoder
	emit    func(block []byte) error

	last    []byte // labels
	waiting Series
	bytes   int // of waiting
}

// NewLister takes the last series of the file before, if there is one. emit may keep its block.
func NewLister(labelColumns table.Columns, before series.Key, emit func(block []byte) error) *Lister {
	l := &Lister{encoder: NewSeriesEncoder(labelColumns), emit: emit}
	if len(before) > 0 {
		l.last = before.AppendJSON(nil)
	}
	return l
}

// ListerBytes bounds the memory of a Lister for the blocks of an Encoder with that Limit, and of one block that it has emitted.
func ListerBytes(blockSamples int) int {
	// Text lies in the pages that were read, twice, in the new page, twice, in its column, and in the block.
	const compressor, copies = 2 << 20, 6
	return compressor + copies*(stretchBytes+textPerSample*blockSamples)
}

func (l *Lister) add(group format.RowGroup, pages []byte) error {
	found, err := Stretch{[]format.RowGroup{group}}.Series(placedPages{pages, group.FileOffset}, len(l.encoder.promoted))
	if err != nil {
		return err
	}
	l.waiting, l.last = append(l.waiting, found.After(l.last)...), found.Last()
	for _, row := range found {
		const sliceBytes = 24
		l.bytes += len(row[0]) + sliceBytes*len(row)
	}
	if l.bytes < stretchBytes {
		return nil
	}
	return l.Flush()
}

// Flush emits the series that wait, if any do.
func (l *Lister) Flush() error {
	block := l.encoder.Encode(l.waiting)
	clear(l.waiting)
	if l.waiting, l.bytes = l.waiting[:0], 0; block == nil {
		return nil
	}
	return l.emit(block)
}

// placedPages are a row group's, and are read by their offsets in its file.
type placedPages struct {
	pages []byte
	start int64
}

func (p placedPages) ReadAt(dst []byte, offset int64) (int, error) {
	return bytes.NewReader(p.pages).ReadAt(dst, offset-p.start)
}
