package native

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// multipliedRecords fills most of a frame with pieces that are several times as large in version 1.
// Every other one is two chunks, of which only the second is of version 2.
func multipliedRecords() (records []byte, samples int) {
	r := rand.New(rand.NewPCG(1, 2))
	var encoder chunk.Encoder
	for n := 0; len(records) < maxRecordsBytes*3/4; n++ {
		var s chunk.Samples
		for i := range int64(1440) {
			s.Append(i*60000, float64(2300+r.IntN(100))*0.1)
		}
		var body []byte
		if n%2 == 1 {
			body = encoder.AppendVersion1(body, s.Slice(0, 100))
		}
		body = encoder.Append(body, s.Slice(n%2*100, s.Len()))
		records = stream.AppendPiece(records, fmt.Appendf(nil, "n\x00%06d\x00", n), s.Summarize(), body)
		samples += s.Len()
	}
	return records, samples
}

func TestFilesOfBothVersionsHoldTheSameSamples(t *testing.T) {
	records, want := multipliedRecords()
	var sizes [Version + 1]int
	for version := 1; version <= Version; version++ {
		data := Preamble(version)
		last, err := NewEncoder(version, func(frame []byte) error { data = append(data, frame...); return nil }).Encode(records)
		data = AppendFrame(append(data, last...), End, 0, result.Trailer{}.Line())
		if got, readErr := readAll(data); got != want || err != nil || readErr != nil {
			t.Fatalf("version %d: got %d samples, %v, %v, want %d", version, got, err, readErr, want)
		}
		if sizes[version] = len(data); version == 1 {
			requireVersion1(t, data)
		}
	}
	if sizes[1] <= maxRecordsBytes || sizes[2] >= len(records) {
		t.Errorf("%d bytes of records became %d in version 1 and %d in version 2", len(records), sizes[1], sizes[2])
	}
}

func requireVersion1(t *testing.T, data []byte) {
	for rest := bytes.NewReader(data[len(Preamble(1)):]); ; {
		frame, err := ReadFrame(rest)
		if errors.Is(err, io.EOF) || frame.Kind == End {
			return
		}
		if err != nil || frame.WireBytes != HeaderBytes+len(frame.Records.Bytes) {
			t.Fatalf("a frame is packed, or unreadable: %v", err)
		}
		for record, err := range stream.All(frame.Records.Bytes) {
			if err != nil {
				t.Fatal(err)
			}
			samples, _ := record.Samples(new(chunk.Decoder))
			if !bytes.Equal(record.Chunk(), new(chunk.Encoder).AppendVersion1(nil, samples)) {
				t.Fatalf("series %v was not rewritten", record.Key())
			}
		}
	}
}
