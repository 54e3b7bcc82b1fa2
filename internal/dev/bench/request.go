package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// export runs the code of `sluice export --format none` in this process, where its progress can be watched.
func (r *Rig) export(ctx context.Context, query fetch.Query, progress func(export.Progress)) (result.Trailer, error) {
	return export.Run(ctx, export.Job{Client: r.client, Query: query, Format: "none", Progress: progress})
}

// exportRequest returns the plain HTTP request for a query, as any outside client would make it.
func exportRequest(q fetch.Query, format string) fetch.Request {
	return fetch.Form("/api/v1/export", url.Values{
		"match[]": q.Match, "start": {moment(q.Start)}, "end": {moment(q.End)}, "format": {format},
	})
}

func moment(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// tallyResponse decodes a response until it ends, with io.EOF, or fails. It returns
// the tally of what came, which after a failure may end inside a series.
func tallyResponse(body io.Reader, format string) (series.Tally, error) {
	var reader interface {
		Next() (series.Key, chunk.Samples, error)
		Trailer() result.Trailer
	}
	if format == "native" {
		reader = native.NewReader(body)
	} else {
		reader = ndjson.NewReader(body)
	}
	var tally series.Tally
	for {
		key, samples, err := reader.Next()
		if errors.Is(err, io.EOF) {
			if wrong := check("the trailer", reader.Trailer().Totals, tally.Totals()); wrong != nil {
				err = wrong
			}
		}
		if err != nil {
			return tally, err
		}
		tally.Add(key, samples.Len(), samples.Summarize().Sum)
	}
}

// once sends a request to the first root, on a connection of its own, and never again.
func (r *Rig) once(ctx context.Context, request fetch.Request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, request.Method, r.access.Servers[0]+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	req.Header = request.Header
	if r.access.Token != "" {
		req.Header.Set("Authorization", "Bearer "+r.access.Token)
	}
	return r.probe.Do(req)
}
