package daytask

import (
	"bytes"
	"testing"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAFileDoesNotDependOnHowAScanCutsItsSeries(t *testing.T) {
	var samples chunk.Samples
	for i := range 4000 {
		samples.Append(int64(i), float64(i*i%1009))
	}
	file := func(pieceSamples, chunkSamples int) []byte {
		var (
			out     bytes.Buffer
			encoder chunk.Encoder
		)
		w := &fileWriter{job: &Job{Progress: func(int, int) {}}, file: dayfile.NewWriter(&out, 0)}
		for meter := range 2 {
			for from := 0; from < samples.Len(); from += pieceSamples {
				piece, encoded := samples.Slice(from, min(from+pieceSamples, samples.Len())), []byte(nil)
				for i := 0; i < piece.Len(); i += chunkSamples {
					encoded = encoder.Append(encoded, piece.Slice(i, min(i+chunkSamples, piece.Len())))
				}
				if err := w.add(stream.AppendPiece(nil, series.Key(keyOf(meter)), piece.Summarize(), encoded)); err != nil {
					t.Fatal(err)
				}
			}
		}
		if info, err := w.finish(); err != nil || info.Bytes == 0 {
			t.Fatal(info, err)
		}
		return out.Bytes()
	}
	want := file(chunk.MaxSamples, chunk.MaxSamples)
	for _, cut := range [][2]int{{chunk.MaxSamples, 300}, {7, 7}, {768, 100}, {1500, 1500}} {
		if !bytes.Equal(file(cut[0], cut[1]), want) {
			t.Errorf("pieces of %d samples in chunks of %d give another file", cut[0], cut[1])
		}
	}
}
