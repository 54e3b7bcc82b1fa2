package files_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const midnight = 1798934400000 // 2027-01-03

func tableFormats() []string { return []string{"parquet", "arrow", "csv"} }

type encoder interface {
	Add(series.Key, chunk.Samples)
	Full() bool
	Flush(dst []byte) []byte
}

// viaChunks gives a Parquet encoder its samples as an export would.
type viaChunks struct{ *parquet.Encoder }

func (e viaChunks) Add(key series.Key, s chunk.Samples) {
	scaled, values, _, err := new(chunk.Decoder).DecodeScaled(new(chunk.Encoder).Append(nil, s))
	if err != nil { // times that don't rise, which some tests write
		values = s.Values
		scaled = chunk.Scaled{Times: s.Times, Integers: unsafecast.Slice[int64](values), Scale: chunk.FloatBits}
	}
	e.Encoder.Add(key, scaled, values)
}

func (e viaChunks) Flush(dst []byte) []byte { return append(dst, e.Encoder.Flush()...) }

func check(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}

// A fixture is a result: whole series, in order.
type fixture []oneSeries

type oneSeries struct {
	key series.Key
	chunk.Samples
}

// awkward returns series of every kind and length, with labels and values that formats trip over.
func awkward(tb testing.TB, seed uint64, count, longest int) (f fixture) {
	random := rand.New(rand.NewPCG(seed, 0))
	texts := []string{"", "f1", "NA", "007", `=cmd|' /C calc'!A0`, "-1", "'quoted", `a "b", c;d`, "two\nlines", "Tromsø ⚡", "nul\x00\x01", `back\slash`}
	specials := []float64{
		math.Float64frombits(series.PlainNaN), math.Float64frombits(series.StaleNaN), math.Inf(1), math.Inf(-1),
		0, math.Copysign(0, -1), math.MaxFloat64, math.SmallestNonzeroFloat64, 1e21, -1e-7, 1 << 53, 1.234,
	}
	for n := range count {
		key, err := series.KeyFromMap(map[string]string{
			"__name__": fmt.Sprintf("m%05d", n), "feeder": texts[random.IntN(len(texts))], "region": texts[n/7%len(texts)],
		})
		check(tb, err)
		s, t, counter := oneSeries{key: key}, int64(midnight), 1e8
		if n%11 == 10 {
			t = -100_000 // across 1970
		}
		for range 1 + random.IntN(1+random.IntN(longest)) {
			t, counter = t+60_000-random.Int64N(3)*int64(n%2), counter+float64(random.IntN(900))
			kinds := []float64{float64(random.IntN(900)) / 100, counter, random.NormFloat64(), 1, specials[random.IntN(len(specials))]}
			s.Append(t, kinds[(n/5+int(seed))%len(kinds)])
		}
		f = append(f, s)
	}
	return f
}

func (f fixture) trailer() (t result.Trailer) {
	for _, s := range f {
		t.Add(s.key.Hash(), int64(s.Len()), s.Summarize().Sum)
	}
	return t
}

// blocks cuts f at random, inside series too.
func (f fixture) blocks(e encoder, seed uint64) (blocks [][]byte) {
	random := rand.New(rand.NewPCG(seed, 1))
	for _, s := range f {
		for rest := s.Samples; rest.Len() > 0; {
			n := min(rest.Len(), 1+random.IntN(chunk.MaxSamples))
			e.Add(s.key, rest.Slice(0, n))
			if rest = rest.Slice(n, rest.Len()); e.Full() || random.IntN(25) == 0 {
				blocks = append(blocks, e.Flush(nil))
			}
		}
	}
	return append(blocks, e.Flush(nil), e.Flush(nil))
}

// write exports f, with m's trailer if it has one, and returns the path.
func (f fixture) write(tb testing.TB, m files.Manifest) string {
	path := filepath.Join(tb.TempDir(), "export."+m.Format)
	if m.Trailer.Totals == (series.Totals{}) {
		m.Trailer.Totals = f.trailer().Totals
	}
	if m.Query.End == 0 {
		m.Query.Start, m.Query.End = series.MinTime, series.MaxTime
	}
	columns, err := table.NewColumns(m.LabelColumns)
	check(tb, err)
	seed := uint64(len(f))
	switch m.Format {
	case "csv":
		check(tb, os.WriteFile(path, slices.Concat(csv.Header(columns), slices.Concat(f.blocks(csv.NewEncoder(columns), seed)...)), 0o666))
	case "arrow":
		trailer, err := json.Marshal(m.Trailer)
		check(tb, err)
		body := slices.Concat(f.blocks(arrow.NewEncoder(columns), seed)...)
		check(tb, os.WriteFile(path, slices.Concat(arrow.Header(columns, ""), body, arrow.Footer(columns, trailer)), 0o666))
	case "parquet":
		folder, err := parquet.OpenFolder(path, columns, "", nil)
		check(tb, err)
		for part := range slices.Chunk(f.blocks(viaChunks{parquet.NewEncoder(columns)}, seed), 3) {
			for _, block := range part {
				check(tb, folder.Write(block))
			}
			file, err := folder.Cut()()
			check(tb, err)
			m.Files = append(m.Files, file)
		}
	}
	if m.Format != "parquet" {
		content, err := os.ReadFile(path)
		check(tb, err)
		sum := crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
		m.Files = []table.File{{Name: filepath.Base(path), Bytes: int64(len(content)), CRC32C: sum}}
	}
	check(tb, m.Save(files.ManifestPath(path)))
	return path
}

// readBack returns the series at path, unchecked.
func readBack(tb testing.TB, path string) (f fixture) {
	r, err := files.Open(tb.Context(), path)
	check(tb, err)
	defer r.Close()
	check(tb, r.Visit(context.Background(), func(key series.Key, s chunk.Samples) error {
		if len(f) == 0 || !slices.Equal(f[len(f)-1].key, key) {
			f = append(f, oneSeries{key: slices.Clone(key)})
		}
		last := &f[len(f)-1]
		last.Times, last.Values = append(last.Times, s.Times...), append(last.Values, s.Values...)
		return nil
	}))
	return f
}

func (f fixture) mustEqual(tb testing.TB, want fixture) {
	tb.Helper()
	if len(f) != len(want) {
		tb.Fatalf("%d series, want %d", len(f), len(want))
	}
	sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	for i, s := range f {
		if !slices.Equal(s.key, want[i].key) || !slices.Equal(s.Times, want[i].Times) || !slices.EqualFunc(s.Values, want[i].Values, sameBits) {
			tb.Fatalf("series %d is %.300v, want %.300v", i, fmt.Sprint(s.key, s.Samples), fmt.Sprint(want[i].key, want[i].Samples))
		}
	}
}
