package export

import (
	"encoding/json"
	"net/http"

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
	if err := params.RefuseOthers(r.URL.Query()); err != nil {
		return err
	}
	probe, err := selector.Parse("sluice_retention_probe")
	if err != nil {
		return err
	}
	req := stream.Request{
		Selectors: probe, Start: series.MinTime, End: series.MaxTime,
		ShardWait: stream.DefaultShardWait,
	}
	source, start, err := s.open.Unexpired(r.Context(), req, query.Client{Address: r.RemoteAddr, Purpose: "retention"})
	if err != nil {
		return err
	}
	source.Close()
	var retention Retention
	if start > series.MinTime {
		retention.EarliestStart = &start
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(retention) // fails only if the client is gone
	return nil
}
