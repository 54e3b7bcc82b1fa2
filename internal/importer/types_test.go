package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	arrowgo "github.com/apache/arrow-go/v18/arrow"
	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// typed returns an Arrow stream with one row, and a column x of some type.
func typed(t *testing.T, x arrowgo.DataType, cell string) string {
	fields := []arrowgo.Field{
		{Name: "date", Type: arrowgo.FixedWidthTypes.Date32}, {Name: "kw", Type: arrowgo.PrimitiveTypes.Float64},
		{Name: "x", Type: x, Nullable: true},
	}
	return arrowTable(t, false, fields, `[{"date": "2027-05-14", "kw": 1, "x": `+cell+`}]`)
}

func TestArrowsTypesAreRead(t *testing.T) {
	const kw = `{__name__="kw"} 00:00=1`
	for _, x := range []arrowgo.DataType{
		&arrowgo.Decimal32Type{Precision: 9, Scale: 3}, &arrowgo.Decimal64Type{Precision: 18, Scale: 3},
		&arrowgo.Decimal256Type{Precision: 50, Scale: 3},
	} {
		got, _ := delivered(t, piped(typed(t, x, `"-1.5"`)))
		require(t, got, kw+` {__name__="x"} 00:00=-1.5`)
	}
	binary := piped(typed(t, arrowgo.BinaryTypes.Binary, `"YQ=="`))
	binary.Mapping.State(mapping.Label, "x")
	got, _ := delivered(t, binary)
	require(t, got, `{__name__="kw",x="a"} 00:00=1`)

	for _, x := range []arrowgo.DataType{arrowgo.PrimitiveTypes.Float32, arrowgo.FixedWidthTypes.Float16} {
		cfg := piped(typed(t, x, "-999.9"))
		cfg.Mapping.Absent = []string{"-999.9"}
		got, _ = delivered(t, cfg)
		require(t, got, kw)
	}

	list := typed(t, arrowgo.ListOf(arrowgo.PrimitiveTypes.Float64), "[1]")
	requireOfFolder(t, write(t, map[string]string{"a": typed(t, arrowgo.PrimitiveTypes.Float64, "1.5"), "b": list}), "![--drop-label x]")
}

// annotated is a type of Parquet under another logical type.
type annotated struct {
	parquetgo.Type
	logical format.LogicalType
}

func (a annotated) LogicalType() *format.LogicalType { return &a.logical }

func TestParquetsTypesAreRead(t *testing.T) {
	const may14, dayMillis = 20952, 24 * hourMillis
	half := annotated{parquetgo.FixedLenByteArrayType(2), format.LogicalType{Value: &format.Float16Type{}}}
	null := annotated{parquetgo.Int32Type, format.LogicalType{Value: &format.NullType{}}}
	table := func(x parquetgo.Node, cell parquetgo.Value) string {
		var out bytes.Buffer
		w := parquetgo.NewWriter(&out, parquetgo.NewSchema("", parquetgo.Group{
			"date": parquetgo.Date(), "kw": parquetgo.Leaf(parquetgo.DoubleType), "x": x,
		}))
		_, err := w.WriteRows([]parquetgo.Row{{
			parquetgo.Int32Value(may14).Level(0, 0, 0), parquetgo.DoubleValue(1).Level(0, 0, 1), cell.Level(0, 0, 2),
		}})
		must(t, cmp.Or(err, w.Close()))
		return out.String()
	}
	halves := table(parquetgo.Leaf(half), parquetgo.FixedLenByteArrayValue([]byte{0x00, 0x3e}))
	nulls := table(parquetgo.Optional(parquetgo.Leaf(null)), parquetgo.NullValue())
	requireOfFolder(t, write(t, map[string]string{"a": halves, "b": nulls}), `{__name__="kw"} 00:00=1 {__name__="x"} 00:00=1.5`)

	cfg := inFile(t, table(parquetgo.Time(parquetgo.Millisecond), parquetgo.Int32Value(dayMillis)))
	cfg.Mapping.State(mapping.Time, "date", "x")
	if preview, _, err := DryRun(t.Context(), cfg); err != nil || preview.MinTime != (may14+1)*dayMillis {
		t.Errorf("24:00 gives %+v, %v", preview, err)
	}
}

func TestTheDaysOfTypedInstantsAreThoseOfTheZone(t *testing.T) {
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	fields := []arrowgo.Field{
		{Name: "time", Type: &arrowgo.TimestampType{Unit: arrowgo.Millisecond, TimeZone: oslo.String()}},
		{Name: "kw", Type: arrowgo.PrimitiveTypes.Float64},
	}
	table := func(start int, keepsDate bool) Config {
		var rows []string
		for i := range 72 {
			hour := start + i%24
			if keepsDate {
				hour %= 24
			}
			rows = append(rows, fmt.Sprintf(`{"time": %d, "kw": %d}`, time.Date(2027, 1, 11+i/24, hour, 0, 0, 0, oslo).UnixMilli(), i))
		}
		cfg := piped(arrowTable(t, false, fields, "["+strings.Join(rows, ",")+"]"))
		cfg.Mapping.Zone = oslo
		return cfg
	}
	for start, flag := range map[int]time.Duration{1: time.Minute, 6: 6 * time.Hour} {
		want, _ := delivered(t, table(start, false))
		got, _ := delivered(t, table(start, true))
		require(t, got, "![--day-start "+time.Time{}.Add(flag).Format("15:04"))
		for zone, want := range map[*time.Location]string{oslo: want, nil: "!needs --tz"} {
			cfg := table(start, true)
			cfg.Mapping.DayStart, cfg.Mapping.Zone = &flag, zone
			got, _ = delivered(t, cfg)
			require(t, got, want)
		}
	}
}

func TestAnIndexThatPandasOnlyDescribesIsNotLost(t *testing.T) {
	type row struct {
		Date string  `parquet:"date"`
		Kw   float64 `parquet:"kw"`
	}
	file := func(name string) Config {
		var out bytes.Buffer
		metadata := `{"index_columns": [{"kind": "range", "name": ` + name + `, "start": 101, "stop": 102, "step": 1}]}`
		if err := parquetgo.Write(&out, []row{{"2027-05-14", 1.5}}, parquetgo.KeyValueMetadata("pandas", metadata)); err != nil {
			t.Fatal(err)
		}
		return Config{Paths: []string{write(t, map[string]string{"a.parquet": out.String()})}}
	}
	got, _ := delivered(t, file(`"meter"`))
	require(t, got, "![--drop-label meter]")
	dropped := file(`"meter"`)
	dropped.Mapping.Labels = map[string]string{"meter": ""}
	for _, cfg := range []Config{dropped, file("null")} {
		got, _ = delivered(t, cfg)
		require(t, got, `{__name__="kw"} 00:00=1.5`)
	}
}
