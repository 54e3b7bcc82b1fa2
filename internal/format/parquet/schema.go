package parquet

import (
	"encoding/binary"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
)

// Magic starts and ends every file.
const Magic = "PAR1"

// createdBy tells a Reader that an Encoder laid out the pages.
const createdBy = "sluice version 1.0.0"

var le = binary.LittleEndian

// newSchema returns the root, and then the columns in order.
func newSchema(columns table.Columns, layout table.Layout) []format.SchemaElement {
	leaf := func(name string, kind format.Type) format.SchemaElement {
		return format.SchemaElement{Name: name, Type: thrift.New(kind), RepetitionType: thrift.New(format.Required)}
	}
	text := func(name string, repetition format.FieldRepetitionType) format.SchemaElement {
		e := leaf(name, format.ByteArray)
		e.RepetitionType, e.ConvertedType = thrift.New(repetition), thrift.New(deprecated.UTF8)
		e.LogicalType.Value = &format.StringType{}
		return e
	}
	timestamp := leaf(table.Timestamp, format.Int64)
	converted, unit := deprecated.TimestampMillis, format.TimeUnit{Value: &format.MilliSeconds{}}
	if layout.Micros {
		converted, unit = deprecated.TimestampMicros, format.TimeUnit{Value: &format.MicroSeconds{}}
	}
	timestamp.ConvertedType = thrift.New(converted)
	timestamp.LogicalType.Value = &format.TimestampType{IsAdjustedToUTC: true, Unit: unit}

	schema := []format.SchemaElement{
		text(table.Labels, format.Required),
		timestamp,
		leaf(table.Value, format.Double),
		leaf(table.Stale, format.Boolean),
		leaf(table.SeriesID, format.Int64),
	}
	for _, label := range columns {
		schema = append(schema, text(label, format.Optional))
	}
	return withRoot("sample", schema)
}

// withRoot makes a schema of columns. A column's field id is its place, from 1.
func withRoot(name string, columns []format.SchemaElement) []format.SchemaElement {
	schema := append([]format.SchemaElement{{Name: name, NumChildren: thrift.New(int32(len(columns)))}}, columns...)
	for id := 1; id < len(schema); id++ {
		schema[id].FieldID = int32(id)
	}
	return schema
}

// appendFooter appends metadata and its length. A file ends that way, and so does
// a block, whose metadata is its row group with offsets from the block's start.
func appendFooter(dst []byte, metadata any) []byte {
	encoded := marshal(metadata)
	return le.AppendUint32(append(dst, encoded...), uint32(len(encoded)))
}

func marshal(metadata any) []byte {
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	must(err)
	return encoded
}

// must is for encoding our own values to memory, which fails only through a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
