package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

// A series file has a row for each series of an export. It is made from the export's own columns of labels and ids,
// which are a hundredth of its bytes, so neither samples nor JSON are decoded.

const (
	// The places of columns in an export's schema. The label columns follow.
	labelsColumn, idColumn = 0, 4

	sourceKey = "sluice.series_of"

	// stretchBytes of labels make a row group of a series file.
	stretchBytes = 1 << 20
	// Columns that are at most nearBytes apart are read together, up to readBytes.
	nearBytes, readBytes = 128 << 10, 4 << 20
)

// A Stretch is some consecutive row groups of an export's file.
type Stretch struct{ groups []format.RowGroup }

// Stretches cuts an export's file into those that each make a good row group of a series file.
func (f *Footer) Stretches() (stretches []Stretch, _ error) {
	if f.metadata.CreatedBy != createdBy {
		return nil, errors.New("it was not written by Sluice")
	}
	const mostGroups = 256 // so that a large file's reads are spread over several stretches
	groups := f.metadata.RowGroups
	for len(groups) > 0 {
		n, text := 0, int64(0)
		for ; n < min(len(groups), mostGroups) && text < stretchBytes; n++ {
			if !f.holds(groups[n].Columns) {
				return nil, errors.New("its footer is damaged")
			}
			text += groups[n].Columns[labelsColumn].MetaData.TotalUncompressedSize
		}
		stretches, groups = append(stretches, Stretch{groups[:n]}), groups[n:]
	}
	return stretches, nil
}

func (f *Footer) holds(columns []format.ColumnChunk) bool {
	return len(columns) > idColumn && !slices.ContainsFunc(columns, func(c format.ColumnChunk) bool {
		start, size := columnStart(&c.MetaData), c.MetaData.TotalCompressedSize
		return start < 0 || size < 0 || size > f.size-start
	})
}

// Series are those of a Stretch. Each is a row of cells: its labels, its id, and its label columns, with nil for null.
type Series [][][]byte

// Last returns the labels of the last series.
func (s Series) Last() []byte { return s[len(s)-1][0] }

// After leaves out the first series if it has these labels, and so began in the stretch before.
func (s Series) After(labels []byte) Series {
	if bytes.Equal(s[0][0], labels) {
		return s[1:]
	}
	return s
}

// Series reads at least one. The export must have that many label columns.
func (s Stretch) Series(file io.ReaderAt, labelColumns int) (series Series, err error) {
	defer table.Recover(&err)
	var wanted []*format.ColumnMetaData
	for _, group := range s.groups {
		if len(group.Columns) != idColumn+1+labelColumns {
			return nil, errors.New("its columns are not those of its manifest")
		}
		wanted = append(wanted, &group.Columns[labelsColumn].MetaData)
		for i := idColumn; i < len(group.Columns); i++ {
			wanted = append(wanted, &group.Columns[i].MetaData)
		}
	}
	src, columns := &gatherer{file: file, coming: wanted}, make([]cellRuns, 2+labelColumns)
	for _, group := range s.groups {
		for i := range columns {
			column := src.coming[0]
			if columns[i], err = readCellRuns(src, column, i >= 2, group.NumRows); err != nil {
				return nil, fmt.Errorf("column %q: %w", column.PathInSchema, err)
			}
		}
		if series == nil { // row groups are much alike
			series = make(Series, 0, len(s.groups)*len(columns[0].runs)*9/8)
		}
		series = series.add(columns)
	}
	return series, nil
}

// add appends the series of one row group.
func (s Series) add(columns []cellRuns) Series {
	cells := make([][]byte, 0, len(columns[0].runs)*len(columns))
	for len(columns[0].runs) > 0 {
		rows, start := columns[0].runs[0].rows, len(cells)
		for i := range columns {
			cells = append(cells, columns[i].cell(columns[i].runs[0].value))
			columns[i].runs.skip(rows)
		}
		if row := cells[start:]; len(s) == 0 || !bytes.Equal(row[0], s.Last()) {
			s = append(s, row)
		}
	}
	return s
}

// A gatherer serves one read for each of the columns that are coming, and fetches those that lie near together.
// One row group's last columns and the next one's labels always do.
type gatherer struct {
	file   io.ReaderAt
	coming []*format.ColumnMetaData
	start  int64
	held   []byte
}

func (g *gatherer) ReadAt(p []byte, offset int64) (int, error) {
	g.coming = g.coming[1:]
	if end := offset + int64(len(p)); offset < g.start || end > g.start+int64(len(g.held)) {
		for _, column := range g.coming {
			next := columnStart(column)
			if next < end || next > end+nearBytes || end > offset+readBytes {
				break
			}
			end = next + column.TotalCompressedSize
		}
		g.start, g.held = offset, slices.Grow(g.held[:0], int(end-offset))[:end-offset]
		if _, err := g.file.ReadAt(g.held, offset); err != nil {
			return 0, err
		}
	}
	return copy(p, g.held[offset-g.start:]), nil
}

// SeriesColumns returns the names of a series file's columns, in order.
func SeriesColumns(labelColumns table.Columns) []string {
	return append([]string{table.SeriesID, table.Labels}, labelColumns...)
}

func newSeriesSchema(labelColumns table.Columns) []format.SchemaElement {
	all := newSchema(labelColumns, table.Layout{})[1:]
	return withRoot("series", append([]format.SchemaElement{all[idColumn], all[labelsColumn]}, all[idColumn+1:]...))
}

// NewSeriesWriter returns a Writer for the blocks of SeriesEncoders.
func NewSeriesWriter(out io.Writer, labelColumns table.Columns) *Writer {
	return newWriter(out, newSeriesSchema(labelColumns), format.KeyValue{Key: sourceKey})
}

// FinishSeries is Finish for a series file. source says what the file is made from.
func (w *Writer) FinishSeries(source string) error {
	w.note.Value = source
	return w.Finish()
}

// A SeriesEncoder makes the blocks of a series file, on one goroutine.
type SeriesEncoder struct {
	ids        snappyColumn
	labels     column
	promoted   []runColumn
	columns    []*column
	compressor *zstd.Encoder
	compressed []byte
}

// NewSeriesEncoder returns a SeriesEncoder.
func NewSeriesEncoder(labelColumns table.Columns) *SeriesEncoder {
	e := &SeriesEncoder{promoted: make([]runColumn, len(labelColumns)), compressor: newZstdEncoder()}
	e.columns = []*column{&e.ids.column, &e.labels}
	for i := range e.promoted {
		e.promoted[i].known = make(map[string]uint32)
		e.columns = append(e.columns, &e.promoted[i].column)
	}
	for i, element := range newSeriesSchema(labelColumns)[1:] {
		e.columns[i].element, e.columns[i].codec = element, format.Snappy
	}
	e.labels.codec = format.Zstd
	return e
}

// Encode returns a new block, or nil if there are no series.
func (e *SeriesEncoder) Encode(series Series) []byte {
	if len(series) == 0 {
		return nil
	}
	labels, ids := slices.Grow(e.labels.scratch[:0], len(series)*(4+len(series.Last()))*9/8), e.ids.scratch[:0]
	for _, row := range series {
		labels, ids = append(le.AppendUint32(labels, uint32(len(row[0]))), row[0]...), append(ids, row[1]...)
		for i := range e.promoted {
			e.promoted[i].addText(row[2+i], 1)
		}
	}
	e.labels.scratch, e.ids.scratch, e.compressed = labels, ids, e.compressor.EncodeAll(labels, e.compressed[:0])
	e.labels.addPage(format.Plain, len(series), len(labels), e.compressed)
	e.ids.wrapPage(format.Plain, len(series), ids)
	for i := range e.promoted {
		e.promoted[i].end()
	}
	size := 0
	for _, c := range e.columns {
		size += c.size() + metadataBytes
	}
	block, group := flushColumns(make([]byte, 0, size), e.columns, len(series))
	return appendFooter(block, &group)
}
