package client

import (
	"context"
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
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

// maxReasons is how many refused samples an error names.
const maxReasons = 10

// Write saves samples, which may be in any order and of any age. Nil means that
// all are on disk on two of three replicas.
//
// A sample that the cluster refuses, as for having another value saved, does not keep the others
// from being saved. Any other failure ends the write. The error counts what became of the whole
// batch; writing it again is harmless. If a Series is malformed, nothing is sent.
func (c *Client) Write(ctx context.Context, batch ...Series) error {
	w, keys := writer{conn: c.conn}, make([]series.Key, len(batch))
	for i, s := range batch {
		key, err := series.KeyFromMap(s.Labels)
		if err != nil {
			return fmt.Errorf("series %d: %w", i, err)
		}
		if len(s.Timestamps) != len(s.Values) {
			return fmt.Errorf("series %.200v has %d timestamps and %d values", key, len(s.Timestamps), len(s.Values))
		}
		keys[i], w.unsent = key, w.unsent+int64(len(s.Values))
	}
	for i, s := range batch {
		if err := w.add(ctx, keys[i], chunk.Samples{Times: s.Timestamps, Values: s.Values}); err != nil {
			return w.outcome(err)
		}
	}
	return w.outcome(w.flush(ctx))
}

// A writer sends one batch in as many requests as it takes, and accounts for each sample.
type writer struct {
	conn    *fetch.Client
	request writeproto.Encoder

	saved, refused, unconfirmed, unsent int64
	reasons                             []string
}

func (w *writer) add(ctx context.Context, key series.Key, samples chunk.Samples) error {
	for from := 0; from < samples.Len(); from += writeStride {
		w.request.Add(key, samples.Slice(from, min(from+writeStride, samples.Len())))
		if w.request.Size() < writeproto.FullBytes {
			continue
		}
		if err := w.flush(ctx); err != nil {
			return err
		}
	}
	return nil
}

// flush fails unless each sample of the request is now saved, or refused for good.
func (w *writer) flush(ctx context.Context) error {
	sent := int64(w.request.Samples())
	if sent == 0 {
		return nil
	}
	defer w.request.Reset()
	w.unsent -= sent
	err := w.conn.Write(ctx, w.request.AppendBody(nil))
	switch refusal, isRefusal := fetch.RefusalOf(err); {
	case err == nil:
		w.saved += sent
	case isRefusal:
		w.saved, w.refused = w.saved+refusal.Saved, w.refused+sent-refusal.Saved
		w.reasons = append(w.reasons, refusal.Reasons[:min(len(refusal.Reasons), maxReasons-len(w.reasons))]...)
	default:
		w.unconfirmed += sent
		return err
	}
	return nil
}

// outcome returns Write's error, given the one that has ended the sending, if any.
func (w *writer) outcome(err error) error {
	counts := fmt.Sprintf("%d samples saved, %d refused", w.saved, w.refused)
	reasons := strings.Join(append([]string{""}, w.reasons...), "\n")
	switch {
	case err != nil:
		return publicError(fmt.Errorf("%s, %d unconfirmed and %d not sent: %w%s", counts, w.unconfirmed, w.unsent, err, reasons))
	case w.refused > 0:
		return &Error{Code: string(fault.BadRequest), Message: counts + reasons}
	}
	return nil
}
