package client

import (
	"context"
	"fmt"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Series is a run of samples with the same labels.
type Series struct {
	Labels map[string]string
	// Timestamps are Unix milliseconds, one for each of Values.
	Timestamps []int64
	Values     []float64
}

// writeStride is how many samples are added between two checks of a request's size.
const writeStride = 4096

// Write saves samples, which may be in any order and of any age. Nil means that
// all are on disk on two of three replicas. After an error some may be saved;
// writing them again is harmless.
func (c *Client) Write(ctx context.Context, batch ...Series) error {
	var encoder writeproto.Encoder
	for i, s := range batch {
		key, err := series.KeyFromMap(s.Labels)
		if err != nil {
			return fmt.Errorf("series %d: %w", i, err)
		}
		if len(s.Timestamps) != len(s.Values) {
			return fmt.Errorf("series %.200v has %d timestamps and %d values", key, len(s.Timestamps), len(s.Values))
		}
		samples := chunk.Samples{Times: s.Timestamps, Values: s.Values}
		for from := 0; from < samples.Len(); from += writeStride {
			encoder.Add(key, samples.Slice(from, min(from+writeStride, samples.Len())))
			if encoder.Size() < writeproto.FullBytes {
				continue
			}
			if err := c.flush(ctx, &encoder); err != nil {
				return err
			}
		}
	}
	return c.flush(ctx, &encoder)
}

func (c *Client) flush(ctx context.Context, encoder *writeproto.Encoder) error {
	if encoder.Size() == 0 {
		return nil
	}
	defer encoder.Reset()
	if err := c.conn.Write(ctx, encoder.AppendBody(nil)); err != nil {
		return publicError(err)
	}
	return nil
}
