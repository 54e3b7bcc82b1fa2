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

// questionBytes is how many bytes of keys a replica is asked about at once. A scope takes so many without paying.
const questionBytes = 256 << 10

// ScopeOf returns the scope of a replacement, given its Source.Read. It leaves out what no shard could save, and so may have
// neither keys nor selectors. If reserve refuses the memory for the keys, it has the labels which all series share.
func ScopeOf(read func(add func(series.Key, *chunk.Samples) bool), reserve func(bytes int64) error) wire.Scope {
	scope := wire.Scope{Start: series.MaxTime, End: series.MinTime}
	keyBytes, paid, hasKeys := 0, questionBytes, true
	var shared selector.Selector
	read(func(key series.Key, samples *chunk.Samples) bool {
		start, end := series.MaxTime, series.MinTime
		for i, t := range samples.Times {
			if t >= series.MinTime && t <= series.MaxTime && !series.IsContested(samples.Values[i]) {
				start, end = min(start, t), max(end, t)
			}
		}
		if scope.Start, scope.End = min(scope.Start, start), max(scope.End, end); start > end || key.Generated() {
			return true
		}
		if keyBytes == 0 {
			for name, value := range key.All() {
				shared = append(shared, selector.Matcher{Type: labels.MatchEqual, Name: string(name), Value: string(value)})
			}
		}
		shared = slices.DeleteFunc(shared, func(m selector.Matcher) bool { return string(key.Get(m.Name)) != m.Value })
		if keyBytes += len(key); hasKeys && keyBytes > paid {
			paid += questionBytes
			hasKeys = reserve(int64(2*paid)) == nil // with the slices that hold them
		}
		if hasKeys {
			scope.Keys, scope.KeyTimes = append(scope.Keys, slices.Clone(key)), append(scope.KeyTimes, [2]int64{start, end})
		}
		return true
	})
	if !hasKeys {
		scope.Keys, scope.KeyTimes, scope.Selectors = nil, nil, []selector.Selector{shared}
	}
	return scope
}

// scopesByShard returns each shard's part of a scope, if it has one.
func scopesByShard(t *topology.Topology, whole wire.Scope) map[int]wire.Scope {
	parts, part := make(map[int]wire.Scope), whole
	if part.Keys, part.KeyTimes = nil, nil; len(whole.Selectors) > 0 {
		for _, shard := range t.ShardsFor(whole.Selectors) {
			parts[shard] = part
		}
	}
	for i, key := range whole.Keys {
		shard := t.Placement().ShardOfHash(t.Placement().Hash(key))
		start, end := whole.TimesOf(i)
		part.Keys, part.KeyTimes = parts[shard].Keys, parts[shard].KeyTimes
		part.Keys, part.KeyTimes = append(part.Keys, key), append(part.KeyTimes, [2]int64{start, end})
		parts[shard] = part
	}
	return parts
}

// questionsAbout divides a scope into parts that each fit a call.
func questionsAbout(scope wire.Scope) (parts []wire.Scope) {
	keys, from, bytes := scope.Keys, 0, 0
	for i, key := range keys {
		if bytes += len(key); bytes > questionBytes {
			parts = append(parts, wire.Scope{Keys: keys[from:i], Start: scope.Start, End: scope.End})
			from, bytes = i, len(key)
		}
	}
	scope.Keys = keys[from:]
	return append(parts, scope)
}
