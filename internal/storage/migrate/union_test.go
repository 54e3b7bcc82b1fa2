package migrate

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A model maps a series' key and a time to a value's bits.
type model map[string]map[int64]uint64

func (m model) put(key string, t int64, bits uint64) {
	if m[key] == nil {
		m[key] = map[int64]uint64{}
	}
	m[key][t] = bits
}

func (m model) equal(other model) bool { return maps.EqualFunc(m, other, maps.Equal) }

// A sliceSource overwrites each record when the next is asked for.
type sliceSource struct {
	records []stream.Record
	last    stream.Record
}

func (s *sliceSource) Next() (stream.Record, error) {
	clear(s.last)
	if len(s.records) == 0 {
		return nil, io.EOF
	}
	s.last, s.records = s.records[0], s.records[1:]
	return s.last, nil
}

func (*sliceSource) Close() {}

func (m model) source() stream.Source {
	var source sliceSource
	for _, key := range slices.Sorted(maps.Keys(m)) {
		var rest, piece chunk.Samples
		for _, t := range slices.Sorted(maps.Keys(m[key])) {
			rest.Append(t, math.Float64frombits(m[key][t]))
		}
		for rest.Len() > 0 {
			piece, rest = rest.Cut()
			encoded := new(chunk.Encoder).Append(nil, piece)
			source.records = append(source.records, stream.AppendPiece(nil, series.Key(key), piece.Summarize(), encoded))
		}
	}
	return &source
}

// readAll requires that the pieces come in order.
func readAll(t *testing.T, source stream.Source) model {
	t.Helper()
	defer source.Close()
	m, cursor := model{}, series.Cursor{}
	for {
		piece, err := source.Next()
		if errors.Is(err, io.EOF) {
			return m
		}
		must(t, err)
		if piece.Kind() != stream.Piece {
			continue
		}
		if cursor.Covers(piece.First()) {
			t.Fatalf("%v comes after %v", piece.First(), cursor)
		}
		cursor.Set(piece.Position())
		samples, err := piece.Samples(new(chunk.Decoder))
		must(t, err)
		for i, time := range samples.Times {
			m.put(string(piece.Key()), time, math.Float64bits(samples.Values[i]))
		}
	}
}

func TestUnionOfLayers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		want, layer := model{}, model{}
		var sources []stream.Source
		for range random.IntN(5) {
			if random.IntN(2) == 0 { // or else it shares most pieces with the layer before
				layer = model{}
			}
			for range random.IntN(4) {
				key, start := fmt.Sprint(random.IntN(3)), random.Int64N(4*chunk.Window)-2*chunk.Window
				step := []int64{10_000, 30_000, chunk.Window}[random.IntN(3)]
				for i := range random.Int64N(4*chunk.Window/step/5+1) + 1 {
					layer.put(key, start/step*step+i*step, random.Uint64N(1000))
				}
			}
			for key, samples := range layer {
				for time, bits := range samples {
					want.put(key, time, bits)
				}
			}
			sources = append(sources, layer.source())
		}
		if !readAll(t, newUnion(sources, newest)).equal(want) {
			t.Fatalf("seed %d: the union is wrong", seed)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
