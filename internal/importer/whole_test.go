package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	arrowgo "github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	parquetgo "github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inFile is piped for a file.
func inFile(t *testing.T, text string) Config {
	return Config{Paths: []string{filepath.Join(write(t, map[string]string{"table": text}), "table")}}
}

// arrowTable returns rows of JSON as an Arrow stream or file.
func arrowTable(t *testing.T, isFile bool, fields []arrowgo.Field, rows string) string {
	schema := arrowgo.NewSchema(fields, nil)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(rows))
	must(t, err)
	var out bytes.Buffer
	if isFile {
		w, err := ipc.NewFileWriter(&out, ipc.WithSchema(schema))
		must(t, err)
		must(t, cmp.Or(w.Write(batch), w.Close()))
	} else {
		w := ipc.NewWriter(&out, ipc.WithSchema(schema))
		must(t, cmp.Or(w.Write(batch), w.Close()))
	}
	return out.String()
}

func parquetTable[Row any](t *testing.T, rows []Row, options ...parquetgo.WriterOption) string {
	var out bytes.Buffer
	must(t, parquetgo.Write(&out, rows, options...))
	return out.String()
}

func TestJoinedFilesAreRefused(t *testing.T) {
	fields := []arrowgo.Field{
		{Name: "time", Type: arrowgo.BinaryTypes.String}, {Name: "kw", Type: arrowgo.PrimitiveTypes.Float64},
	}
	type row struct {
		Time string  `parquet:"time"`
		KW   float64 `parquet:"kw"`
	}
	rows := func(hour int) string { return fmt.Sprintf(`[{"time": "2027-05-14 0%d:00", "kw": 1.5}]`, hour) }
	filtered := parquetgo.BloomFilters(parquetgo.SplitBlockFilter(10, "time"))
	for format, table := range map[string]func(hour int) string{
		"stream":  func(hour int) string { return arrowTable(t, false, fields, rows(hour)) },
		"feather": func(hour int) string { return arrowTable(t, true, fields, rows(hour)) },
		"parquet": func(hour int) string {
			return parquetTable(t, []row{{fmt.Sprintf("2027-05-14 0%d:00", hour), 1.5}}, filtered)
		},
	} {
		for text, want := range map[string]string{table(6): `{__name__="kw"} 06:00=1.5`, table(6) + table(7): "!joined"} {
			got, _ := delivered(t, inFile(t, text))
			require(t, got, want)
			if format != "parquet" {
				got, _ = delivered(t, piped(text))
				require(t, got, want)
			}
		}
	}
}

func TestACSVExportNeedsItsManifest(t *testing.T) {
	e := csv.NewEncoder(nil)
	e.Add(named(t, "a"), chunk.Samples{Times: []int64{midnight}, Values: []float64{1}})
	text := string(e.Flush(csv.Header(nil)))
	for unchecked, want := range map[bool]string{false: "!without its manifest", true: `{__name__="a"} 00:00=1`} {
		for _, cfg := range []Config{piped(text), inFile(t, text)} {
			cfg.Unchecked, cfg.AsRaw = unchecked, true
			got, _ := delivered(t, cfg)
			require(t, got, want)
		}
	}
}

func TestAnExportFromAPipeIsVerifiedBeforeAnyOfItIsSent(t *testing.T) {
	random, e, body := rand.New(rand.NewPCG(1, 2)), arrow.NewEncoder(nil), arrow.Header(nil, "")
	var tally series.Tally
	for name := range strings.FieldsSeq("a b c d e f g h") {
		var s chunk.Samples
		for i := range int64(2*chunk.MaxSamples + 1) {
			s.Append(midnight+i*i*1000, random.NormFloat64())
		}
		tally.Add(named(t, name), s.Len(), s.Summarize().Sum)
		e.Add(named(t, name), s)
		body = e.Flush(body)
	}
	export := func(totals series.Totals) string {
		trailer, err := json.Marshal(result.Trailer{Totals: totals})
		must(t, err)
		return string(slices.Concat(body, arrow.Footer(nil, trailer)))
	}
	whole, wrong := export(tally.Totals()), tally.Totals()
	wrong.Checksum++

	want, _ := delivered(t, inFile(t, whole))
	if got, _ := delivered(t, piped(whole)); got != want || strings.HasPrefix(got, "!") {
		t.Errorf("a pipe gives %.200s, and a file %.200s", got, want)
	}
	for _, text := range []string{export(wrong), string(body), whole + whole} {
		if report, requests, err := run(t, text, true, accept); err == nil || requests > 0 {
			t.Errorf("%+v, %v after %d requests", report, err, requests)
		}
	}
}
