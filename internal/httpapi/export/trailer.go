package export

import (
	"bytes"
	"context"
	"net/http"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// serveTrailer answers with the trailer that an export would have now, and sends none of its samples.
func (s *server) serveTrailer(w http.ResponseWriter, r *http.Request, form *params.Form, q question) (err error) {
	last, remembers := series.After(q.req.Through, nil), form.Get("remember") == "true"
	if text := form.Get("through_time"); text != "" {
		if last.Time, err = strconv.ParseInt(text, 10, 64); err != nil || last.IsZero() {
			return fault.New(fault.BadRequest, "through_time is in Unix milliseconds, and needs through")
		}
	}
	if err := form.RefuseUnread(); err != nil {
		return err
	}
	who := q.client("trailer")
	who.Plan, who.Overhead, who.Overrides = q.plan, 4*typicalKeyBytes+decoderBytes, new(stream.OverrideSet)
	s.setHeaders(w, "application/json")
	var source backend.Source // which holds the memory for the trailer's gaps, until they are sent
	defer func() {
		if source != nil {
			source.Close()
		}
	}()
	compute := func() (_ result.Trailer, err error) {
		if source, err = s.open(r.Context(), q.req, who); err != nil {
			return result.Trailer{}, err
		}
		trailer, err := trailerThrough(r.Context(), source, last)
		trailer.Missing = result.Counted(trailer.Missing, s.clusterOf(q.req).GrownTo())
		trailer.Warnings = result.WithOverrides(q.plan.ExportWarnings(), who.Overrides.All())
		return trailer, err
	}
	return AnswerJSON(w, r, func() (any, error) {
		if remembers {
			return s.rememberingTrailer(r, form, q, compute)
		}
		return compute()
	})
}

// trailerThrough sums up source, but for what follows last in its series. It decodes only the piece that last cuts.
func trailerThrough(ctx context.Context, source backend.Source, last series.Cursor) (result.Trailer, error) {
	var span result.Span
	for record, err := range backend.Records(ctx, source) {
		if err != nil {
			return result.Trailer{}, err
		}
		if record.Kind() == stream.Piece && record.Summary().MaxTime > last.Time && bytes.Equal(record.Key(), last.Key) {
			samples, err := record.Samples(new(chunk.Decoder))
			if head := samples.Between(series.MinTime, last.Time); err == nil && head.Len() > 0 {
				err = span.Add(last.Key, head.Summarize())
			}
			if err != nil {
				return result.Trailer{}, err
			}
			break
		}
		if err := span.AddRecords(record); err != nil {
			return result.Trailer{}, err
		}
	}
	var state result.State
	err := state.Append(&span)
	trailer := state.Trailer()
	trailer.NaNSum = state.NaNSum
	return trailer, err
}
