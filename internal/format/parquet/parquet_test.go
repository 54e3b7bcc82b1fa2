package parquet

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func FuzzCodecs(f *testing.F) {
	f.Add(appendPlain(nil, []float64{1e8, 1e8 + 450, 1e8 + 901, 1e8 + 901, math.Pi, 0, 0}))
	f.Add(make([]byte, 800))
	f.Add([]byte{})
	f.Add(append(bytes.Repeat([]byte("no eight repeat"), 80), make([]byte, 800)...))
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		f.Fatal(err)
	}
	defer decoder.Close()
	decoders := map[codec]func([]byte) ([]byte, error){
		snappyCodec{}:  func(src []byte) ([]byte, error) { return snappy.DecodeStrict(nil, src) },
		newZstdCodec(): func(src []byte) ([]byte, error) { return decoder.DecodeAll(src, nil) },
	}
	f.Add(make([]byte, maxLiteral))
	f.Fuzz(func(t *testing.T, page []byte) {
		page = page[:min(len(page), maxLiteral)]
		for c, decode := range decoders {
			for _, stored := range [][]byte{
				c.compress([]byte("x"), page), append(c.literalPrefix([]byte("x"), len(page)), page...),
			} {
				if got, err := decode(stored[1:]); err != nil || !bytes.Equal(got, page) {
					t.Fatalf("%v: %x comes back as %x, %v", c.name(), page, got, err)
				}
			}
		}
	})
}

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
		{"a counter", func(i uint64) float64 { return float64(1e11 + 400*i + series.Mix(i)%300) }, 3.5},
		{"noise", func(i uint64) float64 { return 1 + float64(series.Mix(i)>>16)/(1<<52) }, 6.5},
		{"noise that is held", func(i uint64) float64 { return float64(series.Mix(i / 5)) }, 3},
	} {
		var s chunk.Samples
		for i := range uint64(BlockSamples) {
			s.Append(int64(i), c.value(i))
		}
		e := NewEncoder(nil)
		add(t, e, series.Key("a\x00b\x00"), s)
		if size := float64(len(e.Flush(nil))) / BlockSamples; size > c.most {
			t.Errorf("%s takes %.2f bytes a sample, want at most %v", c.name, size, c.most)
		}
	}
}

func TestReopenedFolderKeepsOnlyClosedParts(t *testing.T) {
	dir, e := t.TempDir(), NewEncoder(nil)
	add(t, e, series.Key("a\x00b\x00"), chunk.Samples{Times: []int64{1}, Values: []float64{1}})
	block := e.Flush(nil)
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
	block := e.Flush(nil)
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
