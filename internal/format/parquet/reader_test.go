package parquet

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

type row struct {
	Labels    string  `parquet:"labels"`
	Timestamp int64   `parquet:"timestamp,timestamp(millisecond)"`
	Value     float64 `parquet:"value"`
	Stale     bool    `parquet:"stale"`
}

// writePart returns a file of three series. The encoder is shown to tamper before they are added.
func writePart(t *testing.T, tamper func(*Encoder)) (file []byte, want []row) {
	columns := table.Columns{"feeder"}
	e := NewEncoder(columns)
	tamper(e)
	for _, key := range []series.Key{series.Key("a\x001\x00feeder\x00f\x00"), series.Key("a\x002\x00"), series.Key("a\x003\x00")} {
		var s chunk.Samples
		for i := range int64(300) {
			value := float64(i) / 10
			if i == 200 {
				value = math.Float64frombits(series.StaleNaN)
			}
			s.Append(i*1000, value)
			want = append(want, row{string(key.AppendJSON(nil)), i * 1000, value, i == 200})
		}
		add(t, e, key, s)
	}
	dir := t.TempDir()
	folder, err := OpenFolder(dir, columns, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	err = folder.Write(e.Flush())
	part, cutErr := folder.Cut()()
	file, readErr := os.ReadFile(filepath.Join(dir, part.Name))
	if err := errors.Join(err, cutErr, readErr); err != nil {
		t.Fatal(err)
	}
	return file, want
}

func readRows(content []byte) (rows []row, err error) {
	file, err := OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	r := file.RowGroup(0, bytes.NewReader(content))
	defer r.Close()
	for {
		key, s, err := r.Next()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		for i, v := range s.Values {
			rows = append(rows, row{string(key.AppendJSON(nil)), s.Times[i], v, series.IsStale(v)})
		}
	}
}

func sameRow(a, b row) bool {
	sameValue := math.Float64bits(a.Value) == math.Float64bits(b.Value)
	return sameValue && a.Labels == b.Labels && a.Timestamp == b.Timestamp && a.Stale == b.Stale
}

func TestTheLibraryAndTheReaderAgreeOnAPartAndOnItsCopies(t *testing.T) {
	part, want := writePart(t, func(*Encoder) {})
	got, err := parquet.Read[row](bytes.NewReader(part), int64(len(part)))
	if err != nil || !slices.EqualFunc(got, want, sameRow) {
		t.Fatalf("the library reads other rows, or fails: %v", err)
	}
	var plain, indexed bytes.Buffer
	err = errors.Join(parquet.Write(&plain, want, parquet.PageBufferSize(1000)),
		parquet.Write(&indexed, want, parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.RLEDictionary)))
	if err != nil {
		t.Fatal(err)
	}
	for name, file := range map[string][]byte{"the part": part, "a copy": plain.Bytes(), "another": indexed.Bytes()} {
		if got, err := readRows(file); err != nil || !slices.EqualFunc(got, want, sameRow) {
			t.Errorf("%s gives other rows, or fails: %v", name, err)
		}
	}
}

// These files have sound CRCs, as they would after a fault in the encoder.
func TestColumnsMustAgreeWithTheLabels(t *testing.T) {
	for cause, tamper := range map[string]func(*Encoder){
		`"feeder" disagrees`:    func(e *Encoder) { e.labelColumns = table.Columns{"a"} },
		`"series_id" disagrees`: func(e *Encoder) { e.ids.entries, e.ids.count = make([]byte, 16), 1 },
		"differs in length":     func(e *Encoder) { e.promoted[0].addText(nil, 1) },
	} {
		part, _ := writePart(t, tamper)
		if _, err := readRows(part); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got the error %v, want one with %q", err, cause)
		}
	}
}
