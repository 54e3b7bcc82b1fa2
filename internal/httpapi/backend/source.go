// Package backend is the query engine as handlers see it, so that their tests can replace it.
//
// An [Opener] is a handler's only way to stored series. A result is whole only if [IsWhole] says so of its last error,
// since an error that merely wraps io.EOF is a failure.
//
//	open := backend.EngineOpener(engine)
//	for record, err := range backend.Records(ctx, source) { ... }
package backend

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// A Source is a running query: a *query.Result, except in tests.
type Source interface {
	result.Frames
	ID() string
	// Context ends when the query is cancelled.
	Context() context.Context
	Close()
}

// An Opener starts a query.
type Opener func(context.Context, stream.Query, query.Client) (Source, error)

var errNoScope = fault.New(fault.Internal, "the query does not say which series its client may see")

// EngineOpener returns the Opener of a real query server. It is every handler's only way to stored series.
func EngineOpener(engine *query.Engine) Opener {
	return func(ctx context.Context, req stream.Query, who query.Client) (Source, error) {
		if !who.Scope.IsStated() {
			return nil, errNoScope
		}
		if who.Token = cmp.Or(who.Token, token.NameOf(ctx)); !who.Task {
			who.Sender = token.SenderOf(ctx)
		}
		source, err := engine.Open(ctx, req, who)
		if err != nil {
			return nil, err // and not a Source that holds nil
		}
		return source, nil
	}
}

// IsWhole reports whether err is the good end of a result. An error that merely wraps io.EOF is a failure.
func IsWhole(err error) bool { return err == io.EOF } //nolint:errorlint // see above

// Records is result.Records.
func Records(ctx context.Context, source Source) iter.Seq2[stream.Record, error] {
	return result.Records(ctx, source)
}

// Retained opens the part of req that retention has not deleted. It fails if the shards do not agree on what that is.
func (open Opener) Retained(ctx context.Context, t *topology.Topology, req stream.Query, who query.Client) (Source, error) {
	source, _, err := open.fromCutoff(ctx, req, who, func(cutoff int64) error { return open.CheckCutoff(ctx, t, req.Request, cutoff, who) })
	return source, err
}

// CheckCutoff is query.CheckCutoff.
func (open Opener) CheckCutoff(ctx context.Context, t *topology.Topology, req stream.Request, cutoff int64, who query.Client) error {
	return query.CheckCutoff(t, req, cutoff, func(req stream.Query) (series.Key, error) { return open.firstSeries(ctx, req, who) })
}

// firstSeries returns the first series that answers req, or nil.
func (open Opener) firstSeries(ctx context.Context, req stream.Query, who query.Client) (series.Key, error) {
	source, err := open(ctx, req, who)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	for record, err := range Records(ctx, source) {
		if err != nil {
			return nil, err
		}
		if record.Kind() == stream.Name {
			return bytes.Clone(record.Key()), nil
		}
	}
	return nil, nil
}

// LatestCutoff returns the latest retention cutoff that a query.CutoffProbe meets, or its Start if that is later.
// It reads on past the first frame, which may only name a missing shard.
func (open Opener) LatestCutoff(ctx context.Context, probe stream.Query, who query.Client) (int64, error) {
	for {
		_, err := open.firstSeries(ctx, probe, who)
		start, isRefused := probe.PastCutoff(err)
		if !isRefused {
			return probe.Start, err
		}
		probe.Start = start
	}
}

// fromCutoff opens req from the latest cutoff that a shard names, if check allows it, and returns where that starts.
func (open Opener) fromCutoff(ctx context.Context, req stream.Query, who query.Client, check func(int64) error) (Source, int64, error) {
	for {
		source, err := open.peek(ctx, req, who)
		if err == nil {
			return source, req.Start, nil
		}
		start, ok := req.PastCutoff(err)
		if !ok {
			return nil, 0, err
		}
		if err := check(start); err != nil {
			return nil, 0, err
		}
		req.Start = start
		if req.Start > req.End {
			return emptySource{ctx}, req.Start, nil
		}
	}
}

// Stored opens all that the shards still have of req, whatever retention hides.
func (open Opener) Stored(ctx context.Context, req stream.Query, who query.Client) (Source, error) {
	req.Hidden = true
	return open.peek(ctx, req, who)
}

// peek opens a query, and waits for its first frame or its end.
func (open Opener) peek(ctx context.Context, req stream.Query, who query.Client) (Source, error) {
	source, err := open(ctx, req, who)
	if err != nil {
		return nil, err
	}
	first, err := source.Next(ctx)
	if err == nil {
		return &peekedSource{source, first}, nil
	}
	source.Close()
	if IsWhole(err) {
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
