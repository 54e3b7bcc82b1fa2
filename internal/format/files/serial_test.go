package files_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
)

type storedFrames []*flow.Buffer

func (*storedFrames) Done(*flow.Buffer) {}

func (s *storedFrames) Next(context.Context) (frame *flow.Buffer, err error) {
	if len(*s) == 0 {
		return nil, io.EOF
	}
	frame, *s = (*s)[0], (*s)[1:]
	return frame, nil
}

// BenchmarkBatching shows how much of a client's batching and tallying its workers do one at a time.
func BenchmarkBatching(b *testing.B) {
	for _, shape := range []string{"mix", "short"} {
		frames, size := storedFrames{flow.NewBuffer(flow.MaxBuffer)}, 0
		for _, record := range slices.Concat(nightly(b, shape)...) {
			if len(frames[len(frames)-1].Bytes)+len(record) > flow.MaxBuffer {
				frames = append(frames, flow.NewBuffer(flow.MaxBuffer))
			}
			last := frames[len(frames)-1]
			last.Bytes, size = append(last.Bytes, record...), size+len(record)
		}
		b.Run(shape, func(b *testing.B) {
			var batch result.Batch
			var span result.Span
			var parallel time.Duration
			for b.Loop() {
				var state result.State
				batcher := result.Batcher{Frames: new(frames)}
				limit := result.Size{Samples: parquet.BlockSamples, Bytes: 1 << 21}
				for !errors.Is(batcher.Plan(b.Context(), &batch, limit), io.EOF) {
					began := time.Now()
					span.Reset()
					check(b, span.AddRecords(batch.Gather()))
					parallel += time.Since(began)
					check(b, state.Append(&span))
				}
			}
			b.ReportMetric(float64(b.Elapsed()-parallel)/float64(b.N*size), "serial-s/GB")
			b.ReportMetric(float64(parallel)/float64(b.N*size), "parallel-s/GB")
		})
	}
}
