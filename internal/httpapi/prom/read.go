package prom

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/readproto"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

const (
	// maxReadRequestBytes limits a decompressed read request.
	maxReadRequestBytes = 1 << 20
	warningHeader       = "Sluice-Warning"
)

func (s *server) serveRead(w http.ResponseWriter, r *http.Request) {
	reader, out := body.NewReader(w, r), respond.NewWriter(w)
	err := s.read(w, r, reader, out)
	status := respond.PrometheusStatus(err)
	s.outcomes.Record(w, r, "read", status, err)
	switch {
	case err == nil:
	case out.Written() == 0:
		reader.Discard()
		w.Header().Del("Content-Encoding")
		http.Error(w, err.Error(), status)
	default:
		_, _ = out.Write(readproto.AppendBrokenFrame(nil, err)) // the connection is cut either way
		out.Abort()
	}
}

func (s *server) read(w http.ResponseWriter, r *http.Request, reader *body.Reader, out *respond.Writer) error {
	form := params.OfURLWithMemory(r, s.ledger)
	scope, err := form.Scope()
	client := readClient{address: r.RemoteAddr, scope: scope}
	for _, list := range form.All(externalLabelsParameter) {
		client.externalLabels = append(client.externalLabels, strings.Split(list, ",")...)
	}
	if err := cmp.Or(err, form.RefuseMisplaced()); err != nil {
		return err
	}
	// The reader sets the pace from here on, so the memory may be held for long.
	memory := s.ledger.Empty(flow.Large)
	defer memory.Release()
	request, err := s.readRequest(r.Context(), reader, memory)
	if err != nil {
		return err
	}
	client.mayBePrometheus = mayBePrometheus(r.UserAgent(), request)
	response := newResponse(request.Response, client, out, s.ledger)
	defer response.release()
	response.setHeaders(w.Header())

	if response.streamed() && len(request.Queries) > 1 { // the headers may be gone by the time of the later ones
		for _, q := range request.Queries[1:] {
			if err := s.withSource(r.Context(), client, q, out, func(backend.Source) error { return nil }); err != nil {
				return err
			}
		}
	}
	for i, q := range request.Queries {
		if err := response.beginQuery(i); err != nil {
			return err
		}
		if err := s.answer(r.Context(), client, q, response, out); err != nil {
			return err
		}
		if err := response.endQuery(); err != nil {
			return err
		}
	}
	return response.finish()
}

// readRequest reads and checks a request, and reserves its decoded form in memory.
func (s *server) readRequest(ctx context.Context, reader *body.Reader, memory *flow.Reservation) (request readproto.Request, err error) {
	compressed, err := body.BeginSnappy(reader, s.ledger, maxReadRequestBytes, maxReadRequestBytes)
	if err != nil {
		return request, err
	}
	defer compressed.Release()
	message, err := compressed.Expand(flow.Forms, compressed.WholeSize())
	if err != nil {
		return request, err
	}
	defer message.Release()

	if err := memory.Resize(readproto.RequestBytes + int64(len(message.Bytes))); err != nil {
		return request, err
	}
	if request, err = readproto.Decode(message.Bytes); err != nil {
		return request, fault.New(fault.BadRequest, "%v", err)
	}
	selectors := make([]selector.Selector, len(request.Queries))
	for i, q := range request.Queries {
		selectors[i] = q.Selector
	}
	return request, params.CheckSelectors(ctx, s.ledger, selectors)
}

// answer adds one query's series to the response.
func (s *server) answer(
	ctx context.Context, client readClient, q readproto.Query, response *response, out *respond.Writer,
) error {
	return s.withSource(ctx, client, q, out, func(source backend.Source) error {
		defer out.Interrupt(source.Context())()
		if names := client.mayRemove(q.Selector); names != nil {
			source = &sortedWithout{Source: source, names: names}
		}
		return transcode(ctx, source, response, s.ledger)
	})
}

// withSource opens one query, puts its warnings into the response's headers, and calls use.
func (s *server) withSource(
	ctx context.Context, client readClient, q readproto.Query, out *respond.Writer, use func(backend.Source) error,
) error {
	selectors, err := params.Narrow(client.scope, q.Selector)
	if err != nil {
		return err
	}
	req := s.request(selectors, q.Start, q.End)
	if req.Start > req.End {
		return nil
	}
	// Prometheus's clients ask for all time as a matter of course, and have no use for an error about retention.
	who := query.Client{Address: client.address, Scope: client.scope, Purpose: "remote read", Overhead: jobBytes + sortedWithoutBytes}
	who.Overrides = new(stream.OverrideSet)
	source, err := s.open.Retained(ctx, s.topology.Snapshot(), req, who)
	if err != nil {
		return err
	}
	defer source.Close()
	for _, warning := range result.WithOverrides(nil, who.Overrides.All()) { // every shard has opened by now
		if err := warn(out, warning); err != nil {
			return err
		}
	}
	return use(source)
}

// warn adds a warning to a response whose format has no place for one. It fails if the headers have been sent without it,
// since a proxy would drop a trailer.
func warn(out *respond.Writer, warning string) error {
	switch {
	case slices.Contains(out.Header().Values(warningHeader), warning):
	case out.Written() > 0:
		return fault.New(fault.Unavailable, "the answer has begun without this warning, so ask again: %s", warning)
	default:
		out.Header().Add(warningHeader, warning)
	}
	return nil
}
