package result

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// listedFrames wipes each frame that it gets back, so that a late use shows.
type listedFrames struct {
	frames [][]byte
	held   int
}

func (l *listedFrames) Next(context.Context) (*flow.Buffer, error) {
	if len(l.frames) == 0 {
		return nil, io.EOF
	}
	frame := flow.NewBuffer(len(l.frames[0]))
	frame.Bytes, l.frames = append(frame.Bytes, l.frames[0]...), l.frames[1:]
	l.held++
	return frame, nil
}

func (l *listedFrames) Done(frame *flow.Buffer) {
	clear(frame.Bytes)
	l.held--
}

func TestPlannedBatchesCanBeGatheredInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, want := &listedFrames{frames: [][]byte{nil}}, []byte(nil)
		add := func(record []byte) {
			if random.IntN(6) == 0 {
				source.frames = append(source.frames, nil)
			}
			last := &source.frames[len(source.frames)-1]
			*last = append(*last, record...)
		}
		for i := range 40 {
			name := fmt.Sprintf("%02d", i)
			for at := range 1 + random.Int64N(4) {
				add(piece(name, at))
				want = append(want, piece(name, at)...)
			}
			if random.IntN(4) == 0 {
				add(stream.AppendProgress(nil, key(name)))
			}
		}

		batcher := Batcher{Frames: source}
		size := Size{Samples: 1 + random.IntN(30), Bytes: 1 + random.IntN(3000), KeyBytes: random.IntN(50)}
		var batches []*Batch
		for err := error(nil); !errors.Is(err, io.EOF); {
			batches = append(batches, new(Batch))
			err = batcher.Plan(t.Context(), batches[len(batches)-1], size)
		}
		records := make([][]byte, len(batches))
		for _, i := range random.Perm(len(batches)) {
			records[i] = batches[i].Gather()
		}
		if !bytes.Equal(slices.Concat(records...), want) || source.held != 0 {
			t.Fatalf("seed %d: the batches differ from the frames, or %d frames are still held", seed, source.held)
		}
		var state State
		for _, batch := range records {
			first, _, err := stream.Cut(batch)
			if err == nil && bytes.Equal(first.Key(), state.Position.Key) || state.Add(batch) != nil {
				t.Fatalf("seed %d: a batch begins inside the series %v", seed, first.Key())
			}
		}
	}
}
