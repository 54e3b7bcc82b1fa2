package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// opinionLimit is how long the other servers may take to say which shards they reach.
const opinionLimit = 5 * time.Second

// A server that is cut off from a shard cannot tell that from the shard's being down. So before a client believes that one is
// missing, it asks its other servers. They do not wait for the shard again, and each is turned to once, until the request advances.

// turnFromError is turnFrom for a failure that may name missing shards.
func (a *attempts) turnFromError(ctx context.Context, err error, cluster, shardCount string) bool {
	return fault.Is(err, fault.ShardUnavailable) && a.turnFrom(ctx, fault.From(err).Shards, cluster, shardCount)
}

// turnFrom moves on to a server that reaches the shards which the present one misses, and reports whether there is any.
func (a *attempts) turnFrom(ctx context.Context, shards []int, cluster, shardCount string) bool {
	if a.opinions == nil {
		a.opinions = a.askOthers(ctx, cluster, shardCount)
	}
	from, servers := a.server(), len(a.client.config.Servers)
	for i := range servers - 1 {
		index := (a.index + 1 + i) % servers
		opinion := a.opinions[index]
		if opinion == nil || slices.ContainsFunc(opinion.Missing, func(m result.MissingShard) bool { return slices.Contains(shards, m.Shard) }) {
			continue
		}
		a.index, a.opinions[index] = index, nil
		a.client.preferred.Store(int64(index))
		a.client.config.Notify(fmt.Sprintf("%s does not reach the shards %.200s; trying %s", from, fmt.Sprint(shards), a.server()))
		return true
	}
	return false
}

// askOthers returns, for each other server that answers, the trailer of a partial export that selects nothing on every shard.
func (a *attempts) askOthers(ctx context.Context, cluster, shardCount string) []*result.Trailer {
	ctx, cancel := context.WithTimeout(ctx, opinionLimit)
	defer cancel()
	nothing := Query{
		Match: []string{`{sluice_probe="none"}`}, Start: series.MaxTime, End: series.MaxTime,
		AllowPartial: true, ShardWait: new(time.Duration(0)), Cluster: cluster,
	}
	servers := a.client.config.Servers
	opinions := make([]*result.Trailer, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		if server == a.server() {
			continue
		}
		asking.Go(func() {
			var trailer result.Trailer
			request := Form(trailerPath, nothing.values())
			request.Header.Set(result.ShardCountHeader, shardCount)
			if a.client.post(ctx, server, a.silenceLimit(), request, &trailer) == nil {
				opinions[i] = &trailer
			}
		})
	}
	asking.Wait()
	return opinions
}
