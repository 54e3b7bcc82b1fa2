package ingest

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

func (s *server) serveReplace(w http.ResponseWriter, r *http.Request) {
	s.receive(w, r, "replace", func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error) {
		seen := &watchedSource{Source: source, start: series.MaxTime, end: series.MinTime}
		result, err := s.save(ctx, wire.Replace, seen, prepaid)
		if seen.series > 0 {
			s.log.Warn("an operator replaces samples", "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "first_series", seen.first,
				"series", seen.series, "start", seen.start, "end", seen.end, "samples", result.Saved, "error", err)
		}
		return result, err
	})
}

// A watchedSource sums up what is read from it.
type watchedSource struct {
	write.Source
	first      string
	series     int
	start, end int64
}

func (w *watchedSource) Read(add func(series.Key, *chunk.Samples) bool) {
	w.Source.Read(func(key series.Key, samples *chunk.Samples) bool {
		if w.series++; w.series == 1 {
			w.first = fmt.Sprintf("%.300s", key.String())
		}
		w.start, w.end = min(w.start, slices.Min(samples.Times)), max(w.end, slices.Max(samples.Times))
		return add(key, samples)
	})
}
