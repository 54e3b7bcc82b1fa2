package native

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// packAndRead sends records through a frame, and returns the frame's size.
func packAndRead(t testing.TB, records []byte) int {
	t.Helper()
	kind, payload := Pack(slices.Clip(slices.Clone(records)))
	if len(payload) > len(records) {
		t.Fatalf("%d bytes grew to %d", len(records), len(payload))
	}
	frame, err := ReadFrame(bytes.NewReader(AppendFrame(nil, kind, 7, payload)))
	if err != nil || frame.Kind != Records || frame.Sequence != 7 || !bytes.Equal(frame.Records.Bytes, records) {
		t.Fatalf("got %+v, %v\nwant %x", frame, err, records)
	}
	frame.Records.Release()
	return frame.WireBytes
}

func TestRandomRecordsComeBackFromAPackedFrame(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	integer := func() int64 { return int64(r.Uint64()) >> r.IntN(65) }
	for range 5000 {
		var records []byte
		var key series.Key
		for range r.IntN(12) {
			// The key is the last one with part of it replaced, and is seldom well formed.
			from := r.IntN(len(key) + 1)
			text := make([]byte, r.IntN(400>>r.IntN(8)))
			for i := range text {
				text[i] = byte(r.IntN(4))
			}
			key = slices.Concat(key[:from], text, key[from+r.IntN(len(key)-from+1):], make([]byte, r.IntN(2)))
			summary := chunk.Summary{
				Count: r.IntN(1 << 16), MinTime: integer(), MaxTime: integer(),
				Sum: r.Uint64(), NaNSum: r.Uint64() * r.Uint64N(2), Contested: r.IntN(20) == 0,
			}
			switch r.IntN(8) {
			case 0:
				records = stream.AppendProgress(records, key)
			case 1:
				records = stream.AppendGap(records, 3, series.Cursor{Key: key, Time: integer()})
			default:
				records = stream.AppendPiece(records, key, summary, text)
			}
		}
		packAndRead(t, records)
	}
}

func neighbours(n int, body []byte) (records []byte) {
	for i := range n {
		key := fmt.Appendf(nil, "__name__\x00grid_voltage_volts\x00device\x00ied-%d\x00feeder\x00fdr-%d\x00plan\x00p07\x00", 50*i, 7*i)
		first := 1767225600000 + int64(i*7919%58000)
		summary := chunk.Summary{Count: 1440, MinTime: first, MaxTime: first + 1439*60000, Sum: series.Mix(uint64(i))}
		records = stream.AppendPiece(records, key, summary, body)
	}
	return records
}

func TestNeighboursPackSmall(t *testing.T) {
	if size := packAndRead(t, neighbours(1000, nil)); size > 1000*28 {
		t.Errorf("1,000 heads take %d bytes", size)
	}
}

// The input is tried as a Packed frame with a good CRC. What comes of it must pack again.
func FuzzUnpack(f *testing.F) {
	for _, records := range [][]byte{neighbours(3, []byte("body")), someRecords()} {
		_, payload := Pack(records)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame, err := ReadFrame(bytes.NewReader(AppendFrame(nil, Packed, 0, payload)))
		if err != nil {
			return
		}
		for record, err := range stream.All(frame.Records.Bytes) {
			if err != nil {
				t.Fatalf("%x unpacks to a malformed record", payload)
			}
			if record[1] > 1 { // no server writes such a flag
				return
			}
		}
		packAndRead(t, frame.Records.Bytes)
	})
}

func BenchmarkPack(b *testing.B) {
	const n = 400
	records := neighbours(n, make([]byte, 2200))
	space := slices.Clone(records)
	_, payload := Pack(slices.Clone(records))
	for name, work := range map[string]func(){
		"copy":          func() { copy(space, records) },
		"copy and pack": func() { copy(space, records); Pack(space) },
		"unpack":        func() { buffer, _ := unpack(payload); buffer.Release() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/n, "ns/record")
		})
	}
}
