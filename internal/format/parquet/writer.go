package parquet

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// partBytes is the usual size of a file.
	partBytes = 256 << 20
	// maxGroups bounds the footer of a file whose row groups are all small.
	maxGroups = 2048
	// MaxOrdinals is how many row groups a file can number.
	MaxOrdinals = 1 << 15
)

// A Writer strings the blocks of Encoders together into one file.
type Writer struct {
	// Lister, if set, is given each row group.
	Lister *Lister
	// Computed, if set, goes into the footer under table.ComputedKey.
	Computed string

	out        io.Writer
	size, rows int64
	schema     []format.SchemaElement
	note       format.KeyValue
	// groups has the metadata of each row group, encoded. As structs they would take ten times the memory.
	groups      [][]byte
	footerBytes int
}

// NewWriter returns a Writer that has written nothing yet.
func NewWriter(out io.Writer, columns table.Columns, layout table.Layout) *Writer {
	return newWriter(out, newSchema(columns, layout), format.KeyValue{Key: table.VersionKey, Value: table.Version})
}

func newWriter(out io.Writer, schema []format.SchemaElement, note format.KeyValue) *Writer {
	return &Writer{out: out, schema: schema, note: note}
}

// Add appends a block, which must not be empty, or several that lie end to end.
func (w *Writer) Add(block []byte) error {
	end := len(block) - 4
	start := end - int(le.Uint32(block[end:]))
	var group format.RowGroup
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), block[start:end], &group); err != nil {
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
	w.place(&group)
	if w.Lister != nil {
		if err := w.Lister.add(group, pages); err != nil {
			return err
		}
	}
	encoded := slices.Clone(marshal(&group)) // without the room in which it grew
	const sliceBytes = 3 * 24                // while groups grows
	w.groups, w.rows, w.footerBytes = append(w.groups, encoded), w.rows+group.NumRows, w.footerBytes+cap(encoded)+sliceBytes
	return w.write(pages)
}

// place makes a row group's offsets those of the file's end.
func (w *Writer) place(group *format.RowGroup) {
	group.FileOffset, group.Ordinal = w.size, int16(len(w.groups))
	offset := w.size
	for i := range group.Columns {
		column := &group.Columns[i].MetaData
		if slices.Contains(column.Encoding, format.RLEDictionary) {
			column.DictionaryPageOffset = offset
		}
		column.DataPageOffset += w.size
		offset += column.TotalCompressedSize
	}
}

// Size returns the bytes that were written.
func (w *Writer) Size() int64 { return w.size }

// Rows returns the rows that were added.
func (w *Writer) Rows() int64 { return w.rows }

// Groups returns the row groups that were added.
func (w *Writer) Groups() int { return len(w.groups) }

// FooterBytes bounds the memory that the file's footer takes, until Finish has returned.
func (w *Writer) FooterBytes() int { return w.footerBytes }

// Full reports whether the file has the usual size.
func (w *Writer) Full() bool { return w.size >= partBytes || len(w.groups) >= maxGroups }

// Finish writes the footer. A file without rows gives readers the schema of an empty export.
func (w *Writer) Finish() error {
	if err := w.begin(); err != nil {
		return err
	}
	start := w.size
	for _, part := range w.footerParts() {
		if err := w.write(part); err != nil {
			return err
		}
	}
	return w.write(append(le.AppendUint32(nil, uint32(w.size-start)), Magic...))
}

func (w *Writer) footerParts() [][]byte {
	before, after := w.aroundGroups()
	return slices.Concat([][]byte{before}, w.groups, [][]byte{after})
}

// aroundGroups returns what a format.FileMetaData has before and after its row groups.
func (w *Writer) aroundGroups() (before, after []byte) {
	type first struct {
		Version int32                  `thrift:"1,required"`
		Schema  []format.SchemaElement `thrift:"2,required"`
		NumRows int64                  `thrift:"3,required"`
	}
	const version = 1 // which the format asks of every writer, whatever features it uses
	notes := []format.KeyValue{w.note}
	if w.Computed != "" {
		notes = append(notes, format.KeyValue{Key: table.ComputedKey, Value: w.Computed})
	}
	whole := marshal(&format.FileMetaData{
		Version: version, Schema: w.schema, NumRows: w.rows, CreatedBy: createdBy,
		KeyValueMetadata: notes,
		ColumnOrders:     slices.Repeat([]format.ColumnOrder{{Value: &format.TypeDefinedOrder{}}}, len(w.schema)-1),
	})
	// In place of the byte that ends those fields, whole has the next field's, and then one for its empty list.
	list := len(marshal(&first{version, w.schema, w.rows}))
	head := bytes.NewBuffer(whole[:list:list])
	must(new(thrift.CompactProtocol).NewWriter(head).WriteList(thrift.List{Size: int32(len(w.groups)), Type: thrift.STRUCT}))
	return head.Bytes(), whole[list+1:]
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

// MetadataBytes bounds what the row groups of one batch add to a Writer's footer, and what it holds besides while it adds them.
// The batch has blockSamples at most, as its Encoder's Limit, and a quarter as many bytes of keys.
func MetadataBytes(columns table.Columns, layout table.Layout, blockSamples int) (footer, adding int) {
	const encodedColumn, decodedColumn, shortestKey = 128, 640, 4
	// A row group ends when its series have too much text, which the shortest keys bring about most often.
	groups := 1 + blockSamples/4/shortestKey*seriesBytes*(2+len(columns))/(textPerSample*blockSamples)
	atOnce := 1
	if layout.GroupRows > 0 {
		groups = 2*groups + blockSamples/layout.GroupRows
		atOnce = groups
	}
	names := columns.Names()
	text := len(strings.Join(names, ""))
	return groups * (text + encodedColumn*len(names)), atOnce * (text + decodedColumn*len(names))
}
