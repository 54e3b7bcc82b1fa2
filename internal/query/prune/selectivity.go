package prune

import (
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// A round costs over half as much as reading nothing from every shard. So it only delays a query that matches over maxShare of them.
	maxShare = 0.25
	// One query moves its kind's estimate by learningRate of the way, so that a single huge device changes nothing.
	learningRate = 1. / 8
	// The estimate falls with each query that is not pruned. So about one in thirty still checks it.
	decay = 0.99
)

// A queryKind is the same for queries that spell out the same metrics, and values of the same other labels.
type queryKind uint64

// with adds a selector, whose terms have the named labels.
func (k queryKind) with(s selector.Selector, names []string) queryKind {
	for _, words := range [...][]string{names, s.Values(model.MetricNameLabel)} {
		for _, word := range words {
			k = queryKind(series.Mix(uint64(k) + xxhash.Sum64String(word)))
		}
	}
	return k
}

// A selectivity estimates on what share of the shards each kind of query matches. A kind may displace another.
type selectivity struct {
	mu        sync.Mutex
	estimates [1024]estimate
}

type estimate struct {
	kind  queryKind
	share float64
}

// of needs s.mu.
func (s *selectivity) of(kind queryKind) *estimate {
	e := &s.estimates[kind%queryKind(len(s.estimates))]
	if e.kind != kind {
		*e = estimate{kind: kind}
	}
	return e
}

func (s *selectivity) isWorthAsking(kind queryKind) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.of(kind)
	if e.share <= maxShare {
		return true
	}
	e.share *= decay
	return false
}

func (s *selectivity) observe(kind queryKind, share float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.of(kind)
	e.share += (share - e.share) * learningRate
}
