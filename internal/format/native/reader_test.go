package native

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func someRecords() []byte {
	key := series.Key("a\x00b\x00")
	samples := chunk.Samples{Times: []int64{1, 2, 5}, Values: []float64{1.5, 2, -3}}
	records := stream.AppendPiece(nil, key, samples.Summarize(), new(chunk.Encoder).Append(nil, samples))
	return stream.AppendGap(stream.AppendProgress(records, key), 3, series.Cursor{})
}

func file(records []byte) []byte {
	data := AppendFrame(AppendFrame(Preamble(1), Heartbeat, 0, nil), Records, 0, records)
	return AppendFrame(data, End, 1, result.Trailer{}.Line())
}

func readAll(data []byte) (samples int, err error) {
	reader := NewReader(bytes.NewReader(data))
	for {
		_, piece, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return samples + int(reader.Trailer().Samples), nil
		}
		if err != nil {
			return samples, err
		}
		samples += piece.Len()
	}
}

func TestEveryCutAndEveryChangedBitIsNoticed(t *testing.T) {
	whole := file(someRecords())
	if samples, err := readAll(whole); samples != 3 || err != nil {
		t.Fatalf("got %d samples, %v", samples, err)
	}
	for i := range whole {
		if _, err := readAll(whole[:i]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut at %d: %v", i, err)
		}
		for bit := range 8 {
			changed := slices.Clone(whole)
			changed[i] ^= 1 << bit
			if _, err := readAll(changed); err == nil {
				t.Errorf("bit %d of byte %d passed", bit, i)
			}
		}
	}
	if _, err := readAll(append(whole, 0)); err == nil {
		t.Error("a byte after the trailer passed")
	}
}

// The input is tried as a file, and as records in a frame with a good CRC.
func FuzzReader(f *testing.F) {
	f.Add(someRecords())
	f.Add(file(someRecords()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := readAll(data); err == nil && !bytes.Contains(data, []byte("trailer")) {
			t.Error("a file without a trailer passed")
		}
		var state result.State
		samples, err := readAll(file(data))
		if err == nil && state.Add(data) == nil && len(state.Tally.Key) > 0 && state.Trailer().Samples != int64(samples) {
			t.Errorf("%d samples were read, but the headers count %d", samples, state.Trailer().Samples)
		}
	})
}
