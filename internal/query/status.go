package query

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// What a query can wait for, beside a node.
const (
	WaitsForClient = "client"
	WaitsForBudget = "budget"
	WaitsForTurn   = "turn"
)

// QueryStatus describes a client's query.
type QueryStatus struct { //nolint:revive // Status would read as the engine's
	ID        string
	Client    string
	Token     string
	Purpose   string
	Selectors []string
	Started   time.Time

	Series      int64
	Samples     int64
	Bytes       int64
	Position    string
	MemoryBytes int64
	// WaitsFor is one of those constants, a node or a quorum, or empty while the query moves.
	WaitsFor string
}

// Queries describes the clients' queries, oldest first.
func (e *Engine) Queries() []QueryStatus {
	e.mu.Lock()
	results := slices.Collect(maps.Values(e.results))
	e.mu.Unlock()
	slices.SortFunc(results, func(a, b *Result) int { return a.started.Compare(b.started) })
	statuses := make([]QueryStatus, len(results))
	for i, r := range results {
		statuses[i] = r.status()
	}
	return statuses
}

func (r *Result) status() QueryStatus {
	s := QueryStatus{
		ID: cmp.Or(r.who.Job, r.id), Client: r.who.Address, Token: r.who.Token, Purpose: r.who.Purpose, Started: r.started,
		WaitsFor: WaitsForBudget,
	}
	if r.query.PromQL != "" {
		s.Selectors = []string{fmt.Sprintf("%.500s", r.query.PromQL)}
	} else {
		for _, sel := range r.req.Selectors {
			s.Selectors = append(s.Selectors, sel.String())
		}
	}
	d := r.delivery.Load()
	if d == nil {
		return s
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Series, s.Samples, s.Bytes = d.progress.series, d.progress.samples, d.progress.bytes
	if len(d.progress.key) > 0 {
		s.Position = fmt.Sprintf("%.500s", d.progress.key)
	}
	s.MemoryBytes, s.WaitsFor = d.runAccount.Bytes()+d.account.Bytes()+d.overhead.Bytes(), d.waitsFor
	switch {
	case s.WaitsFor != "":
	case d.isFull() || d.outcome != nil:
		s.WaitsFor = WaitsForClient
	}
	return s
}

// progress counts what a root has merged.
type progress struct {
	series, samples, bytes int64
	key                    series.Key
}

func (p *progress) add(frame []byte) {
	p.bytes += int64(len(frame))
	key := p.key
	for record, err := range stream.All(frame) {
		if err != nil || record.Kind() == stream.Gap {
			continue
		}
		if record.Kind() != stream.Progress && !bytes.Equal(record.Key(), key) {
			p.series++
		}
		key = record.Key()
		p.samples += int64(record.Summary().Count)
	}
	p.key = append(p.key[:0], key...)
}
