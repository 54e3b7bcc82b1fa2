package parquet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// add gives e a series piece by piece, as an export would.
func add(t *testing.T, e *Encoder, key series.Key, s chunk.Samples) {
	var encoder chunk.Encoder
	var decoder chunk.Decoder
	for s.Len() > 0 {
		var piece chunk.Samples
		piece, s = s.Cut()
		scaled, values, _, err := decoder.DecodeScaled(encoder.Append(nil, piece))
		if err != nil {
			t.Fatal(err)
		}
		e.Add(key, scaled, values)
	}
}

func TestValuesThatOutgrowTheDictionaryStayCompact(t *testing.T) {
	for _, c := range []struct {
		name  string
		value func(i uint64) float64
		most  float64
	}{
		{"a counter", func(i uint64) float64 { return float64(1e11 + 400*i + series.Mix(i)%300) }, 1.8},
		{"a counter of tenths", func(i uint64) float64 { return float64(1e7+15*i+series.Mix(i)%15) / 10 }, 2.2},
		{"an uptime", func(i uint64) float64 { return float64(1e7 + 60*i) }, 0.2},
		{"noise", func(i uint64) float64 { return 1 + float64(series.Mix(i)>>16)/(1<<52) }, 6.1},
		{"noise that is held", func(i uint64) float64 { return float64(series.Mix(i / 5)) }, 2},
		{"noise by day", func(i uint64) float64 { return float64(series.Mix(i) * min(i/500%3, 1)) }, 5},
		{"noise twice", func(i uint64) float64 { return float64(series.Mix(i/chunk.MaxSamples/2<<16 + i%chunk.MaxSamples)) }, 4},
	} {
		var s chunk.Samples
		for i := range uint64(BlockSamples) {
			s.Append(int64(i), c.value(i))
		}
		e := NewEncoder(nil)
		add(t, e, series.Key("a\x00b\x00"), s)
		if size := float64(len(e.Flush())) / BlockSamples; size > c.most {
			t.Errorf("%s takes %.2f bytes a sample, want at most %v", c.name, size, c.most)
		}
	}
}

func TestADictionarysIndicesComeNearTheirEntropy(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name  string
		value func() float64
		most  float64
	}{
		{"a bell", func() float64 { return math.Round(23000+150*r.NormFloat64()) / 100 }, 1.1},
		{"a long tail", func() float64 { return math.Round(200*r.ExpFloat64()) / 500 }, 1.1},
		{"odd steps", func() float64 { return math.Round(30*r.NormFloat64()) * 400 / 32767 }, 1.1},
		// This suits a ranking least, since it takes an index's bits to be independent.
		{"a peak among equals", func() float64 { return float64(r.IntN(300) * (r.IntN(3) / 2)) }, 1.3},
	} {
		var s chunk.Samples
		counts := map[float64]float64{}
		for i := range int64(BlockSamples) {
			s.Append(i, c.value())
			counts[s.Values[i]]++
		}
		var entropy float64
		for _, count := range counts {
			entropy += count * math.Log2(BlockSamples/count) / 8
		}
		e := NewEncoder(nil)
		add(t, e, series.Key("a\x00b\x00"), s)
		if size := float64(len(e.Flush())); size > c.most*entropy {
			t.Errorf("%s takes %.2f times its entropy", c.name, size/entropy)
		}
	}
}

func TestSeriesWithTheSameJitterShareIt(t *testing.T) {
	size := func(phases uint64) int {
		e := NewEncoder(nil)
		for n := range uint64(90) {
			var s chunk.Samples
			for i := range uint64(1440) {
				s.Append(int64(60_000*i+series.Mix(n/phases<<16+i)%100), 1)
			}
			add(t, e, fmt.Appendf(nil, "a\x00%02d\x00", n), s)
		}
		return len(e.Flush())
	}
	if apart, alike := size(1), size(3); alike > apart*2/3 {
		t.Errorf("three phases take %d bytes, and unrelated series %d", alike, apart)
	}
}

func TestReopenedFolderKeepsOnlyClosedParts(t *testing.T) {
	dir, e := t.TempDir(), NewEncoder(nil)
	add(t, e, series.Key("a\x00b\x00"), chunk.Samples{Times: []int64{1}, Values: []float64{1}})
	block := e.Flush()
	writeParts := func(prefix string, closed []table.File, n int) []table.File {
		folder, err := OpenFolder(dir, nil, prefix, closed)
		for ; err == nil && n > 0; n-- {
			if err = folder.Write(block); err == nil {
				var file table.File
				file, err = folder.Cut()()
				closed = append(closed, file)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		return closed
	}
	writeParts("01-", nil, 1)
	closed := writeParts("00-", writeParts("00-", nil, 4)[:1], 1)
	got, _ := filepath.Glob(filepath.Join(dir, "*"))
	for i := range got {
		got[i] = filepath.Base(got[i])
	}
	if want := []string{"part-00-00000.parquet", "part-00-00001.parquet", "part-01-00000.parquet"}; !slices.Equal(got, want) {
		t.Errorf("the folder holds %q, want %q", got, want)
	}
	if err := os.Truncate(filepath.Join(dir, closed[0].Name), 9); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenFolder(dir, nil, "00-", closed); err == nil {
		t.Error("a damaged part is gone on from")
	}
}

// DuckDB advises files of 100 MB to 10 GB. Each is also a checkpoint, so they stay near the lower end.
func TestPartsAreModerate(t *testing.T) {
	var noise chunk.Samples
	for i := range uint64(BlockSamples) {
		noise.Append(int64(i), float64(series.Mix(i)))
	}
	e := NewEncoder(nil)
	add(t, e, series.Key("a\x00b\x00"), noise)
	block := e.Flush()
	folder, err := OpenFolder(t.TempDir(), nil, "00-", nil)
	for size := 0; err == nil && !folder.Full() && size < 1e9; size += len(block) {
		err = folder.Write(block)
	}
	if err != nil {
		t.Fatal(err)
	}
	if file, err := folder.Cut()(); err != nil || file.Bytes < 100e6 || file.Bytes > 500e6 {
		t.Errorf("a full part is %+v, %v", file, err)
	}
}
