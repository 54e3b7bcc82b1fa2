package result

import (
	"context"
	"io"
	"iter"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// Records yields the records of source, each valid until the next. A failure is its last element.
// If that is only the end of ctx, nothing has been skipped, and Records may be called again.
func Records(ctx context.Context, source Frames) iter.Seq2[stream.Record, error] {
	return func(yield func(stream.Record, error) bool) {
		for ctx.Err() == nil {
			frame, err := source.Next(ctx)
			if err != nil {
				if err != io.EOF { //nolint:errorlint // an error that only wraps it is a failure
					yield(nil, err)
				}
				return
			}
			for record, err := range stream.All(frame.Bytes) {
				if !yield(record, err) || err != nil {
					source.Done(frame)
					return
				}
			}
			source.Done(frame)
		}
		yield(nil, context.Cause(ctx))
	}
}
