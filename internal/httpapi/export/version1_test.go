package export_test

import (
	"bytes"
	"math"
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// multiplied returns generated series as a gateway makes them: a register times 0.01.
func multiplied(count int) apitest.Data {
	data := apitest.Generate(count, 1440)
	for _, one := range data {
		for i, v := range one.Values {
			one.Values[i] = math.Round(v*100) * 0.01
		}
	}
	return data
}

// newest returns the newest version of anything in a native stream.
func newest(t *testing.T, body []byte) (version byte) {
	version = body[len(native.Magic)]
	for rest := bytes.NewReader(body[len(native.Magic)+1:]); rest.Len() > 0; {
		frame, err := native.ReadFrame(rest)
		if err != nil {
			t.Fatal(err)
		}
		if frame.Kind != native.Records {
			continue
		}
		if frame.WireBytes != native.HeaderBytes+len(frame.Records.Bytes) {
			version = max(version, 2)
		}
		for record, err := range stream.All(frame.Records.Bytes) {
			if err != nil {
				t.Fatal(err)
			}
			if record.Kind() == stream.Piece {
				version = max(version, record.Chunk()[0])
			}
		}
	}
	return version
}

func TestAClientGetsOnlyTheVersionThatItReads(t *testing.T) {
	data := multiplied(1500)
	for name, options := range map[string]apitest.Options{
		"small frames":       {Data: data, FrameBytes: 1},
		"large frames":       {Data: data, FrameBytes: 500_000},
		"no memory to spare": {Data: data, FrameBytes: 500_000, Memory: 500 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			server := apitest.Serve(t, options)
			for asked, want := range map[string]byte{"": 1, "1": 1, "2": 2, "3": 2} {
				got := get(t, server, "format", "native", native.VersionParameter, asked)
				got.require(t, data)
				if version := newest(t, got.body); version != want {
					t.Errorf("asking for version %q gave %d, want %d", asked, version, want)
				}
			}
		})
	}
}

func TestABadVersionIsRefused(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{})
	for _, asked := range []string{"0", "two"} {
		if got := get(t, server, "format", "native", native.VersionParameter, asked); got.StatusCode != http.StatusBadRequest {
			t.Errorf("version %q: %s", asked, got.Status)
		}
	}
}
