package parquet

import (
	"bytes"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/files/table"
	"kestrelgrid.example/sluice/internal/series"
)

// BlockSamples is the number of samples that makes a good row group.
const BlockSamples = 1 << 20

type fixedColumns struct {
	Labels    string  `parquet:"labels,dict,snappy"`
	Timestamp int64   `parquet:"timestamp,delta,timestamp(millisecond)"`
	Value     float64 `parquet:"value,dict,snappy"`
	Stale     bool    `parquet:"stale,snappy"`
	SeriesID  int64   `parquet:"series_id,dict,snappy"`
}

// An Encoder makes blocks of one row group, with the library's row writer.
// It does not write label columns yet.
type Encoder struct {
	file   bytes.Buffer
	writer *parquet.GenericWriter[fixedColumns]
	rows   []fixedColumns
	runs   table.Runs
}

// NewEncoder returns an Encoder for one goroutine.
func NewEncoder(table.Columns) *Encoder {
	e := new(Encoder)
	e.writer = parquet.NewGenericWriter[fixedColumns](&e.file, parquet.DictionaryMaxBytes(512<<10))
	return e
}

// Add appends samples of a series to the block.
func (e *Encoder) Add(key series.Key, s chunk.Samples) {
	e.runs.Add(key, s.Len())
	labels, id := string(key.AppendJSON(nil)), table.ID(key)
	e.rows = e.rows[:0]
	for i, v := range s.Values {
		e.rows = append(e.rows, fixedColumns{labels, s.Times[i], v, table.IsStale(v), id})
	}
	_, err := e.writer.Write(e.rows)
	must(err)
}

// Full reports whether the block must be flushed before more is added.
func (e *Encoder) Full() bool { return e.runs.Full(BlockSamples) }

// Flush appends the block to dst, and begins the next.
func (e *Encoder) Flush(dst []byte) []byte {
	if e.runs.Rows() == 0 {
		return dst
	}
	must(e.writer.Close())
	file, err := parquet.OpenFile(bytes.NewReader(e.file.Bytes()), int64(e.file.Len()))
	must(err)
	group := file.Metadata().RowGroups[0]
	for i := range group.Columns {
		group.Columns[i].MetaData.DataPageOffset -= int64(len(Magic))
		group.Columns[i].ColumnIndexOffset, group.Columns[i].ColumnIndexLength = 0, 0
		group.Columns[i].OffsetIndexOffset, group.Columns[i].OffsetIndexLength = 0, 0
	}
	dst = appendFooter(append(dst, e.file.Bytes()[len(Magic):][:group.TotalCompressedSize]...), &group)
	e.file.Reset()
	e.writer.Reset(&e.file)
	e.runs.Reset()
	return dst
}
