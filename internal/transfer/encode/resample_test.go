package encode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// pieces are Frames of one record each.
type pieces []stream.Record

func (p *pieces) add(key series.Key, samples chunk.Samples) {
	for rest := samples; rest.Len() > 0; {
		var first chunk.Samples
		first, rest = rest.Cut()
		*p = append(*p, stream.AppendPiece(nil, key, first.Summarize(), new(chunk.Encoder).Append(nil, first)))
	}
}

func (p *pieces) Next(context.Context) (*flow.Buffer, error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	frame := &flow.Buffer{Bytes: (*p)[0]}
	*p = (*p)[1:]
	return frame, nil
}

func (*pieces) Done(*flow.Buffer) {}

// write runs a pipeline with batches of a few series, and returns it with the rows of its file.
func write(t *testing.T, frames pieces, resampling *promql.Resampling) (*Pipeline, int64) {
	t.Helper()
	columns := table.Columns{"id", "unseen"}
	file := parquet.NewWriter(new(bytes.Buffer), columns, table.Layout{})
	p := &Pipeline{Write: file.Add, Written: func(int64, int64, bool) error { return nil }}
	p.Encoding = BoundedParquet{Columns: columns, BlockSamples: 4 << 10, BatchBytes: 16 << 10, Resampling: resampling}.Encoding()
	p.Batcher = result.Batcher{Frames: &frames, RunBytes: 2 << 10, HoldsNoFrames: true}
	if err := p.Run(t.Context(), 4, func() {}); err != nil || p.End() != io.EOF { //nolint:errorlint // only that is the good end
		t.Fatalf("the pipeline failed with %v, and the frames ended with %v", err, p.End())
	}
	return p, file.Rows()
}

// Some series fill several batches, some have more points than samples, and one has no points.
func TestResamplingWritesWhatThePointsThemselvesWould(t *testing.T) {
	const minute, steps = 60_000, 600
	for _, agg := range []stream.Agg{"", "max"} {
		var stored, points pieces
		for i := range 60 {
			interval := []int64{minute, 500, 4 * minute, 500, minute, 20_000, minute}[i%7]
			valueAt := func(t int64) float64 { return float64(t/interval*1000 + t*t%997) } // which rises
			key, _ := series.NewKey(series.Label{Name: "id", Value: fmt.Sprintf("%03d", i)})
			var samples, want chunk.Samples
			for t := int64(0); t < steps*minute; t += interval {
				samples.Append(t, valueAt(t))
			}
			for t := int64(0); t < steps*minute; t += minute {
				if agg == "" {
					want.Append(t, valueAt(t-t%interval))
				} else if last := t + minute - 1; last-last%interval >= t {
					want.Append(t, valueAt(last-last%interval))
				}
			}
			stored.add(key, samples)
			points.add(key, want)
		}
		ended, _ := series.NewKey(series.Label{Name: "id", Value: "999"}, series.Label{Name: "unseen", Value: "x"})
		stored.add(ended, chunk.Samples{Times: []int64{-10 * minute}, Values: []float64{1}})

		req := stream.Query{Step: minute, Agg: agg, Request: stream.Request{End: steps*minute - 1}}
		plan, _ := promql.Compile(req, selector.Unlimited())
		got, rows := write(t, stored, plan.Resampling(req.Request))
		want, wantRows := write(t, points, nil)
		if !reflect.DeepEqual(got.State, want.State) || rows != wantRows || got.Columns.Load() != 1 || !got.BetweenSeries {
			t.Errorf("agg %q: got %d rows, the columns %b and %+v, want %d rows and %+v", agg, rows, got.Columns.Load(), got.State, wantRows, want.State)
		}
	}
}

// Each run may get the workspaces of the one before, which had another shape, or failed with rows in its encoders.
func TestAWorkspaceCarriesNothingOver(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the collector empties the pool
	key, _ := series.NewKey(series.Label{Name: "id", Value: "1"})
	var sound pieces
	sound.add(key, chunk.Samples{Times: []int64{1, 2, 3}, Values: []float64{4, 5, 6}})
	damaged := append(slices.Clone(sound), stream.AppendPiece(nil, key, chunk.Summary{Count: 1, MinTime: 9, MaxTime: 9}, []byte{0}))
	fileOf := func(frames pieces, shape BoundedParquet) (string, error) {
		var out bytes.Buffer
		shape.BlockSamples, shape.BatchBytes = 4<<10, 16<<10
		file := parquet.NewWriter(&out, shape.Columns, shape.Layout)
		p := &Pipeline{Encoding: shape.Encoding(), Write: file.Add, Written: func(int64, int64, bool) error { return nil }}
		p.Batcher = result.Batcher{Frames: &frames}
		err := errors.Join(p.Run(t.Context(), 1, func() {}), file.Finish())
		return out.String(), err
	}
	shapes := []BoundedParquet{{}, {Columns: table.Columns{"id"}}, {Columns: table.Columns{"x"}}, {Layout: table.Layout{Micros: true}}}
	for _, shape := range shapes {
		idleWorkspaces = reuse.Pool[workspace]{}
		want, _ := fileOf(sound, shape)
		for _, before := range shapes {
			for _, frames := range []pieces{sound, damaged} {
				idleWorkspaces = reuse.Pool[workspace]{}
				if _, err := fileOf(frames, before); (err == nil) != (len(frames) == len(sound)) {
					t.Fatalf("%d pieces gave the error %v", len(frames), err)
				}
				if got, err := fileOf(sound, shape); err != nil || got != want {
					t.Errorf("%+v after %+v and %d pieces: another file, or the error %v", shape, before, len(frames), err)
				}
			}
		}
	}
}
