package export

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// RetentionPath is where a GET is answered with a Retention.
const RetentionPath = "/api/v1/retention"

// Retention says how far back the cluster's data reaches.
type Retention struct {
	// EarliestStart is the latest retention cutoff of any shard, in milliseconds. It is nil if there is none.
	EarliestStart *int64 `json:"earliest_start"`
}

// serveRetention learns the cutoffs from the shards, by a query of all time that selects next to nothing.
func (s *server) serveRetention(w http.ResponseWriter, r *http.Request) error {
	if err := params.OfURL(r).AllowScope().RefuseUnread(); err != nil {
		return err
	}
	all := query.CutoffProbe(nil, series.MinTime)
	start, err := s.open.LatestCutoff(r.Context(), all, query.Client{Address: r.RemoteAddr, Scope: selector.Unlimited(), Purpose: "retention"}) // it learns of no series
	if err != nil {
		return err
	}
	var retention Retention
	if start > series.MinTime {
		retention.EarliestStart = &start
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(retention) // fails only if the client is gone
	return nil
}

// serveCutoff answers with the cutoff from which an export is to be read, unless the shards disagree on it.
// With skipped_before, it checks the cutoff that an export has followed instead.
func (s *server) serveCutoff(w http.ResponseWriter, r *http.Request, form *params.Form, q question) error {
	followed, err := form.Time("skipped_before", series.MinTime)
	if err := cmp.Or(err, form.RefuseUnread()); err != nil {
		return err
	}
	if form.Get("allow_partial") == "false" { // beside allow_unconfirmed, so that a failure names the shards that give no answer at all
		q.req.AllowPartial = false
	}
	reads := readsOf(q.req, q.plan)
	ctx, who := r.Context(), q.client("retention")
	return AnswerJSON(w, r, func() (_ any, err error) {
		cutoff := followed
		if cutoff == series.MinTime {
			if cutoff, err = s.cutoffOf(ctx, query.CutoffProbes(s.clusterOf(q.req), reads), who); err != nil {
				return nil, err
			}
		}
		if 0 < q.req.Start && q.req.Start < cutoff { // an earlier start means "from the beginning"
			return nil, fault.Expired(cutoff)
		}
		for _, read := range reads {
			if err := s.open.CheckCutoff(ctx, s.clusterOf(q.req), read, cutoff, who); err != nil {
				return nil, err
			}
		}
		return result.Cutoff{Millis: cutoff}, nil
	})
}

// cutoffOf returns the latest cutoff that any of the probes is refused for, or series.MinTime.
func (s *server) cutoffOf(ctx context.Context, probes []stream.Query, who query.Client) (int64, error) {
	cutoff := series.MinTime
	for _, probe := range probes {
		probe.Start = max(probe.Start, cutoff)
		start, err := s.open.LatestCutoff(ctx, probe, who)
		if err != nil {
			return 0, err
		}
		if start > probe.Start {
			cutoff = start
		}
	}
	return cutoff, nil
}
