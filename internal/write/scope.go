package write

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxScopeBytes bounds the keys that a scope lists.
const maxScopeBytes = 256 << 10

// ScopeOf returns the scope of a replacement, given its Source.Read. That of very many series has the labels which all
// of them share. Without any series, it has neither keys nor selectors.
func ScopeOf(read func(add func(series.Key, *chunk.Samples) bool)) wire.Scope {
	scope, keyBytes := wire.Scope{Start: series.MaxTime, End: series.MinTime}, 0
	var shared selector.Selector
	read(func(key series.Key, samples *chunk.Samples) bool {
		if keyBytes == 0 {
			for name, value := range key.All() {
				shared = append(shared, selector.Matcher{Type: labels.MatchEqual, Name: string(name), Value: string(value)})
			}
		}
		shared = slices.DeleteFunc(shared, func(m selector.Matcher) bool { return string(key.Get(m.Name)) != m.Value })
		if keyBytes += len(key); keyBytes <= maxScopeBytes {
			scope.Keys = append(scope.Keys, slices.Clone(key))
		}
		scope.Start, scope.End = min(scope.Start, slices.Min(samples.Times)), max(scope.End, slices.Max(samples.Times))
		return true
	})
	if keyBytes > maxScopeBytes {
		scope.Keys, scope.Selectors = nil, []selector.Selector{shared}
	}
	return scope
}

// scopesByShard returns each shard's part of a scope, if it has one.
func scopesByShard(t *topology.Topology, whole wire.Scope) map[int]wire.Scope {
	parts, part := make(map[int]wire.Scope), whole
	if part.Keys = nil; len(whole.Selectors) > 0 {
		for _, shard := range t.ShardsFor(whole.Selectors) {
			parts[shard] = part
		}
	}
	for _, key := range whole.Keys {
		shard := t.Placement().ShardOfHash(t.Placement().Hash(key))
		part.Keys = append(parts[shard].Keys, key) //nolint:gocritic // it is stored on the next line
		parts[shard] = part
	}
	return parts
}
