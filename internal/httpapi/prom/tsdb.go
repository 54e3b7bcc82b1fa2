package prom

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/prom/cardinality"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

const (
	// The lengths of the lists are Prometheus's.
	defaultStatsLimit, maxStatsLimit = 10, 10_000
	// The tables take a statsShare-th of the ledger, up to maxStatsBytes.
	statsShare, maxStatsBytes = 16, 32 << 20
)

func (s *server) serveTSDBStatus(w http.ResponseWriter, r *http.Request) {
	memory := s.ledger.Empty(flow.Large)
	defer memory.Release()
	var overrides stream.OverrideSet
	var stats cardinality.Stats
	ctx, cancel, form, err := s.readForm(w, r, 0)
	defer cancel()
	if err == nil {
		stats, err = s.countSeries(ctx, r, form, memory, &overrides)
	}
	s.outcomes.Record(w, r, "tsdb_status", respond.PrometheusStatus(err), err)
	if err != nil {
		Enveloped(nil).Refuse(w, r, fault.From(err))
		return
	}
	ending := outcomeOf(nil, false)
	if stats.Unsure > 0 {
		ending.Warnings = []string{fmt.Sprintf("the lists may lack metrics and label pairs with up to %d series; "+
			"lower the limit, or select fewer series with match[]", stats.Unsure)}
	}
	ending.Warnings = result.WithOverrides(ending.Warnings, overrides.All())
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	out := respond.NewCompressor(w, r, s.ledger)
	defer out.Release()
	text, _ := json.Marshal(struct { // it holds only text and numbers
		outcome
		Data cardinality.Stats `json:"data"`
	}{ending, stats})
	_ = memory.Resize(min(memory.Bytes(), int64(cap(text)))) // a slow client may keep this for long; shrinking cannot fail
	sendRest(ctx, out, 0, func() { out.End(text, false) })
}

func (s *server) countSeries(
	ctx context.Context, r *http.Request, form *params.Form, memory *flow.Reservation, overrides *stream.OverrideSet,
) (none cardinality.Stats, _ error) {
	req, badRange := s.listRequest(form, stream.LabelNames, "") // for which match[] is optional
	req.Content = stream.Keys
	limit, badLimit := limitOf(form)
	if form.Get("limit") != "" && (limit < 1 || limit > maxStatsLimit) {
		badLimit = fault.New(fault.BadRequest, "limit must be from 1 to %d", maxStatsLimit)
	}
	scope, badScope := form.Scope()
	if err := cmp.Or(badRange, badLimit, badScope, form.RefuseMisplaced()); err != nil {
		return none, err
	}
	tables := min(maxStatsBytes, s.ledger.Size()/statsShare)
	if err := memory.Resize(2 * tables); err != nil { // as much again, for the answer
		return none, err
	}
	who := query.Client{Address: r.RemoteAddr, Scope: scope, Purpose: "cardinality", Overrides: overrides}
	return cardinality.Count(nameReader{ctx, s.open, req, who}, cmp.Or(limit, defaultStatsLimit), tables)
}

// A nameReader is the series of one request, as a cardinality.Source.
type nameReader struct {
	ctx  context.Context
	open backend.Opener
	req  stream.Query
	who  query.Client
}

func (n nameReader) Values(label string, visit func(series.Key) error) error {
	n.req.Content, n.req.Label = stream.LabelValues, label
	return n.Series(visit)
}

func (n nameReader) Series(visit func(series.Key) error) error {
	if n.req.Start > n.req.End {
		return nil
	}
	source, err := n.open(n.ctx, n.req, n.who)
	if err != nil {
		return err
	}
	defer source.Close()
	for record, err := range backend.Records(n.ctx, source) {
		if err == nil && record.Kind() == stream.Name {
			err = cmp.Or(visit(record.Key()), n.ctx.Err()) // the visits of one frame can take a minute
		}
		if err != nil {
			return cmp.Or(context.Cause(n.ctx), err)
		}
	}
	return nil
}
