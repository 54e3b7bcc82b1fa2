package parquet

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"math/big"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"kestrelgrid.example/sluice/internal/format/table"
)

// readCell writes a file with one cell in the column c, and reads it as a Table.
func readCell(t *testing.T, node parquet.Node, value parquet.Value, options ...parquet.WriterOption) *table.Vector {
	var file bytes.Buffer
	writer := parquet.NewWriter(&file, append(options, parquet.NewSchema("t", parquet.Group{"c": node}))...)
	_, err := writer.WriteRows([]parquet.Row{{value.Level(0, 0, 0)}})
	if err := cmp.Or(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	source, err := OpenTable(bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil {
		t.Fatal(err)
	}
	block, err := source.Next()
	if err != nil {
		t.Fatal(err)
	}
	batch, err := block()
	if err != nil {
		t.Fatal(err)
	}
	return &batch.Columns[0]
}

func TestADecimalKeepsItsDigits(t *testing.T) {
	for digits, want := range map[string]string{
		"7070575000123456780000000000": "707057500012345678",
		"7070575000123456700000000000": "707057500012345670",
		"7070575000123456785000000000": "707057500012345678.5",
		"15000000000":                  "1.5",
	} {
		n, _ := new(big.Int).SetString(digits, 10)
		cell := parquet.FixedLenByteArrayValue(n.FillBytes(make([]byte, 16)))
		if got := readCell(t, parquet.Decimal(10, 38, parquet.FixedLenByteArrayType(16)), cell).Text(0); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestInt96IsLocalIfTheArrowSchemaSaysSo(t *testing.T) {
	node, cell := parquet.Leaf(parquet.Int96Type), parquet.Int96Value(deprecated.Int96{0, 0, 2461000})
	if got := readCell(t, node, cell).Kind; got != table.Instant {
		t.Errorf("without a schema, the kind is %d", got)
	}
	for zone, want := range map[string]table.Kind{"": table.LocalTime, "UTC": table.Instant} {
		var schema bytes.Buffer
		fields := []arrow.Field{{Name: "c", Type: &arrow.TimestampType{TimeZone: zone}}}
		if err := ipc.NewWriter(&schema, ipc.WithSchema(arrow.NewSchema(fields, nil))).Close(); err != nil {
			t.Fatal(err)
		}
		metadata := parquet.KeyValueMetadata("ARROW:schema", base64.StdEncoding.EncodeToString(schema.Bytes()))
		if got := readCell(t, node, cell, metadata).Kind; got != want {
			t.Errorf("with the zone %q, the kind is %d, not %d", zone, got, want)
		}
	}
}
