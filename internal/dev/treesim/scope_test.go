package treesim

import (
	"errors"
	"io"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// The scans pass over 99 series for each one in the scope, and a shard is lost while they do.
func TestNoRecordNamesASeriesOutsideItsScope(t *testing.T) {
	scope, _ := selector.ParseScope(`{n=~".*00"}`)
	filter, _ := scope.Filter()
	for name, step := range map[string]int64{"raw": 0, "steps": 60_000} {
		scenario(t, name, plain(3000, 4, 4, 2, 1), func(t *testing.T, c *cluster) {
			c.work = func(string) time.Duration { return 5 * time.Millisecond }
			req, engine := everything(), c.process("root-0").engine
			if req.AllowPartial, req.ShardWait, req.Step = true, time.Second, step; step > 0 {
				req.Start, req.End = 0, 10*step
			}
			if _, err := engine.Open(t.Context(), req, query.Client{Scope: scope}); !fault.Is(err, fault.Internal) {
				t.Fatalf("selectors that are not narrowed get %v", err)
			}
			req.Selectors = scope.Narrow(req.Selectors)
			result, err := engine.Open(t.Context(), req, query.Client{Scope: scope})
			if err != nil {
				t.Fatal(err)
			}
			defer result.Close()
			time.AfterFunc(2*time.Second, func() { killTwo(c, 1) })
			var last series.Cursor
			for gaps := 0; ; {
				frame, err := result.Next(t.Context())
				if err != nil {
					if !errors.Is(err, io.EOF) || gaps != 1 || last.IsZero() {
						t.Fatalf("the result ends with %v, after %v and %d gaps", err, last, gaps)
					}
					return
				}
				for record, err := range stream.All(frame.Bytes) {
					switch {
					case err != nil:
						t.Fatal(err)
					case len(record.Key()) > 0 && !filter.Matches(record.Key()):
						t.Fatalf("a record of kind %d names %v", record.Kind(), record.Key())
					case record.Kind() == stream.Piece:
						last.Set(record.Position())
					case record.Kind() == stream.Gap:
						if gaps++; !record.Position().Covers(last) {
							t.Errorf("the gap begins at %v, although %v has been sent", record.Position(), last)
						}
					}
				}
				result.Done(frame)
			}
		})
	}
}
