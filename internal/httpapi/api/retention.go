package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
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
func (s *server) serveRetention(w http.ResponseWriter, r *http.Request) {
	probe, err := selector.Parse("sluice_retention_probe")
	if err != nil {
		WriteError(w, err)
		return
	}
	req := stream.Request{
		Selectors: probe, Start: series.MinTime, End: series.MaxTime,
		ShardWait: stream.DefaultShardWait,
	}
	source, start, err := s.open.Unexpired(r.Context(), req, query.Client{Address: r.RemoteAddr, Purpose: "retention"})
	if err != nil {
		WriteError(w, err)
		return
	}
	source.Close()
	var retention Retention
	if start > series.MinTime {
		retention.EarliestStart = &start
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(retention) // fails only if the client is gone
}

// Unexpired opens the part of req that retention has not deleted, and returns where that starts.
// Only the shards know their cutoffs: a query server's clock and setting may be wrong.
//
// A merge yields nothing until every shard has answered. So a refusal comes before the
// first frame, and the query can be opened again from the cutoff that the refusal names.
func (open Opener) Unexpired(ctx context.Context, req stream.Request, who query.Client) (Source, int64, error) {
	for {
		source, err := open.peek(ctx, req, who)
		if err == nil {
			return source, req.Start, nil
		}
		cutoff := fault.From(err).EarliestStart
		if cutoff == nil || *cutoff <= req.Start {
			return nil, 0, err
		}
		req.Start = *cutoff
		if req.Start > req.End {
			return emptySource{ctx}, req.Start, nil
		}
	}
}

// peek opens a query, and waits for its first frame or its end.
func (open Opener) peek(ctx context.Context, req stream.Request, who query.Client) (Source, error) {
	source, err := open(ctx, req, who)
	if err != nil {
		return nil, err
	}
	first, err := source.Next(ctx)
	if err == nil {
		return &peekedSource{source, first}, nil
	}
	source.Close()
	if errors.Is(err, io.EOF) {
		return emptySource{ctx}, nil
	}
	return nil, err
}

// A peekedSource yields a frame that was already taken from its Source, and then the rest.
type peekedSource struct {
	Source
	first *flow.Buffer
}

func (s *peekedSource) Next(ctx context.Context) (*flow.Buffer, error) {
	if frame := s.first; frame != nil {
		s.first = nil
		return frame, nil
	}
	return s.Source.Next(ctx)
}

func (s *peekedSource) Close() {
	if s.first != nil {
		s.Done(s.first)
		s.first = nil
	}
	s.Source.Close()
}

// An emptySource is a whole result without records.
type emptySource struct{ ctx context.Context }

func (emptySource) Next(context.Context) (*flow.Buffer, error) { return nil, io.EOF }
func (emptySource) Done(*flow.Buffer)                          {}
func (emptySource) ID() string                                 { return "" }
func (s emptySource) Context() context.Context                 { return s.ctx }
func (emptySource) Close()                                     {}
