package parquet

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// DateColumn returns the bytes that give f's file one more column, if they are appended to it. Each row has the same date
// there, in days from 1970-01-01. There are none if the file has that column.
//
// A row group's columns may lie anywhere, and readers know only the last footer. So no byte of the file
// changes, and a store can make the longer file from the shorter by itself.
func (f *Footer) DateColumn(name string, date int32) (tail []byte, _ error) {
	m := f.metadata
	if m.CreatedBy != createdBy || len(m.Schema) == 0 {
		return nil, errors.New("it was not written by Sluice")
	}
	if m.Schema[len(m.Schema)-1].Name == name {
		return nil, nil
	}
	element := format.SchemaElement{
		Name: name, Type: thrift.New(format.Int32), RepetitionType: thrift.New(format.Optional), ConvertedType: thrift.New(deprecated.Date),
	}
	element.LogicalType.Value = &format.DateType{}
	m.Schema = withRoot(m.Schema[0].Name, append(slices.Clone(m.Schema[1:]), element))
	m.ColumnOrders = append(slices.Clone(m.ColumnOrders), format.ColumnOrder{Value: &format.TypeDefinedOrder{}})
	m.RowGroups = slices.Clone(m.RowGroups)

	var dates runColumn
	dates.element, dates.codec = element, format.Snappy
	value := le.AppendUint32(nil, uint32(date))
	for i := range m.RowGroups {
		group, start := &m.RowGroups[i], f.size+int64(len(tail))
		dates.entries, dates.count = append(dates.entries, value...), 1
		dates.addRun(0, int(group.NumRows))
		dates.end()
		dates.statistics.MinValue, dates.statistics.MaxValue = value, value
		var column format.ColumnMetaData
		tail, column = dates.flush(tail)
		column.DictionaryPageOffset, column.DataPageOffset = start, f.size+column.DataPageOffset
		group.Columns = append(slices.Clone(group.Columns), format.ColumnChunk{MetaData: column})
		group.TotalByteSize += column.TotalUncompressedSize
		group.TotalCompressedSize += column.TotalCompressedSize
	}
	return append(appendFooter(tail, &m), Magic...), nil
}

// Footer returns the one that Finish has written.
func (w *Writer) Footer() (*Footer, error) {
	f := &Footer{size: w.size}
	return f, thrift.Unmarshal(new(thrift.CompactProtocol), bytes.Join(w.footerParts(), nil), &f.metadata)
}
