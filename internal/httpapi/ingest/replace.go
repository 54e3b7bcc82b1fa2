package ingest

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/ticket"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

func (s *server) serveReplace(w http.ResponseWriter, r *http.Request) {
	s.serveRemoteWrite(w, r, "replace", (*params.Form).RefuseUnread, s.replace) // the endpoint is Sluice's own, so no parameter is for another server
}

// replace is write for a replacement, which needs a ticket unless its sender can withdraw it.
func (s *server) replace(r *http.Request, reader *body.Reader, format format, tally *receipt) error {
	began := time.Now()
	m, err := s.accept(r, reader, format, tally)
	defer m.release()
	if err == nil {
		err = m.refuseOutOfScope()
	}
	if err != nil {
		return err
	}
	run := func(ctx context.Context) error { return cmp.Or(m.saveAll(ctx, s.loggedReplacement(r)), tally.err()) }
	if !ticket.IsNeeded(r) {
		return run(r.Context())
	}
	scope, err := m.scope()
	if err != nil {
		return err
	}
	return s.withTicket(r.Context(), r.Header.Get(writeproto.TicketHeader), write.Edit{
		Scope: scope, Hash: m.hash(), BodyBytes: m.bodyBytes, Upload: time.Since(began), Run: run,
	})
}

// loggedReplacement returns a saveFunc that replaces samples, and logs who has done so.
func (s *server) loggedReplacement(r *http.Request) saveFunc {
	return func(ctx context.Context, source write.Source, prepaid int64) (write.Result, error) {
		seen := &watchedSource{Source: source, start: series.MaxTime, end: series.MinTime}
		result, err := s.save(ctx, wire.Replace, seen, prepaid)
		if seen.series > 0 {
			s.log.Warn("an operator replaces samples", "client", r.RemoteAddr, "token", token.NameOf(r.Context()), "first_series", seen.first,
				"series", seen.series, "start", seen.start, "end", seen.end, "samples", result.Saved, "error", err)
		}
		return result, err
	}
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
