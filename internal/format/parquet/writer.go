package parquet

import (
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// partBytes is the usual size of a file.
	partBytes = 256 << 20
	// maxGroups bounds the footer of a file whose row groups are all small.
	maxGroups = 2048
)

// A Writer strings the blocks of Encoders together into one file.
type Writer struct {
	out         io.Writer
	size        int64
	metadata    format.FileMetaData
	footerBytes int
}

// NewWriter returns a Writer that has written nothing yet.
func NewWriter(out io.Writer, columns table.Columns, layout table.Layout) *Writer {
	return newWriter(out, newSchema(columns, layout), format.KeyValue{Key: table.VersionKey, Value: table.Version})
}

func newWriter(out io.Writer, schema []format.SchemaElement, note format.KeyValue) *Writer {
	return &Writer{out: out, metadata: format.FileMetaData{
		Version: 1, // which the format asks of every writer, whatever features it uses
		Schema:  schema, CreatedBy: createdBy,
		KeyValueMetadata: []format.KeyValue{note},
		ColumnOrders:     slices.Repeat([]format.ColumnOrder{{Value: &format.TypeDefinedOrder{}}}, len(schema)-1),
	}}
}

// Add appends a block, which must not be empty, or several that lie end to end.
func (w *Writer) Add(block []byte) error {
	end := len(block) - 4
	start := end - int(le.Uint32(block[end:]))
	var group format.RowGroup
	// The metadata will point into the bytes that it is read from.
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), slices.Clone(block[start:end]), &group); err != nil {
		return err
	}
	before, pages := block[:start-int(group.TotalCompressedSize)], block[start-int(group.TotalCompressedSize):start]
	err := w.begin()
	if err == nil && len(before) > 0 {
		err = w.Add(before)
	}
	if err != nil {
		return err
	}
	group.FileOffset, group.Ordinal = w.size, int16(len(w.metadata.RowGroups))
	offset := w.size
	for i := range group.Columns {
		column := &group.Columns[i].MetaData
		if slices.Contains(column.Encoding, format.RLEDictionary) {
			column.DictionaryPageOffset = offset
		}
		column.DataPageOffset += w.size
		offset += column.TotalCompressedSize
	}
	w.metadata.RowGroups = append(w.metadata.RowGroups, group)
	w.metadata.NumRows += group.NumRows
	// Beside the structs there are the bytes that they point into, and Finish makes more copies.
	const columnBytes, copies = 640, 4
	w.footerBytes += columnBytes*len(group.Columns) + copies*(end-start)
	return w.write(pages)
}

// Size returns the bytes that were written.
func (w *Writer) Size() int64 { return w.size }

// Rows returns the rows that were added.
func (w *Writer) Rows() int64 { return w.metadata.NumRows }

// FooterBytes bounds the memory that the file's footer takes, until Finish has returned.
func (w *Writer) FooterBytes() int { return w.footerBytes }

// Full reports whether the file has the usual size.
func (w *Writer) Full() bool { return w.size >= partBytes || len(w.metadata.RowGroups) >= maxGroups }

// Finish writes the footer. A file without rows gives readers the schema of an empty export.
func (w *Writer) Finish() error {
	if err := w.begin(); err != nil {
		return err
	}
	return w.write(append(appendFooter(nil, &w.metadata), Magic...))
}

func (w *Writer) begin() error {
	if w.size > 0 {
		return nil
	}
	return w.write([]byte(Magic))
}

func (w *Writer) write(data []byte) error {
	n, err := w.out.Write(data)
	w.size += int64(n)
	return err
}
