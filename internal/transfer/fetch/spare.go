package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// opinionLimit is how long the other servers may take to say which shards they reach.
const opinionLimit = 5 * time.Second

// A server that is cut off from a shard cannot tell that from the shard's being down. So before a client believes that one is
// missing, it asks its other servers. They do not wait for the shard again, and each is turned to once, until the request advances.

// turnFrom moves on to a server that reaches the shards which the present one misses, and reports whether there is any.
func (a *attempts) turnFrom(ctx context.Context, shards []int) bool {
	if a.opinions == nil {
		a.opinions = askOthers(ctx, a, missedShards)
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

// missedShards returns the trailer of a partial export that selects nothing on every shard.
func missedShards(ctx context.Context, a *attempts) (trailer result.Trailer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, opinionLimit)
	defer cancel()
	nothing := Query{
		Match: []string{`{sluice_probe="none"}`}, Start: series.MaxTime, End: series.MaxTime,
		AllowPartial: true, ShardWait: new(time.Duration(0)), Cluster: a.cluster,
	}
	request := Form(trailerPath, nothing.values())
	request.Header.Set(result.ShardCountHeader, a.shardCount)
	err := a.post(ctx, request, &trailer)
	return trailer, err
}

// A question makes one attempt on the present server.
type question[Answer any] func(context.Context, *attempts) (Answer, error)

// askOthers asks every other server once. The answer is nil for those that give none.
func askOthers[Answer any](ctx context.Context, a *attempts, ask question[Answer]) []*Answer {
	answers := make([]*Answer, len(a.client.config.Servers))
	var asking sync.WaitGroup
	for i, server := range a.client.config.Servers {
		if server == a.server() {
			continue
		}
		asking.Go(func() {
			other := &attempts{client: a.client, index: i, order: a.order, failures: a.failures, cluster: a.cluster, shardCount: a.shardCount, isOpinion: true}
			if answer, err := ask(ctx, other); err == nil {
				answers[i] = &answer
			}
		})
	}
	asking.Wait()
	return answers
}

// askForBest is for a question that a server answers from as many nodes as it reaches. Unless the first answer is whole,
// the other servers are asked too. Later requests begin with the one whose answer is returned.
func askForBest[Answer any](
	ctx context.Context, c *Client, ask question[Answer], isWhole func(Answer) bool, isBetter func(a, than Answer) bool,
) (best Answer, _ error) {
	a := c.newAttempts(0)
	err := a.repeat(ctx, func() (err error) {
		best, err = ask(ctx, a)
		return err
	})
	if err != nil || isWhole(best) {
		return best, err
	}
	for i, other := range askOthers(ctx, a, ask) {
		if other != nil && isBetter(*other, best) {
			best = *other
			c.preferred.Store(int64(i))
			c.config.Notify(fmt.Sprintf("%s reaches less of the cluster; trying %s", a.server(), c.config.Servers[i]))
		}
	}
	return best, nil
}

// Fullest returns the answer of JSON that lacks the least. If the first server's lacks nothing, no other is asked.
func Fullest[Answer any](ctx context.Context, c *Client, request Request, lacks func(Answer) int) (Answer, error) {
	ask := func(ctx context.Context, a *attempts) (answer Answer, _ error) {
		err := a.read(ctx, request, decodeInto(&answer))
		return answer, err
	}
	return askForBest(ctx, c, ask, func(a Answer) bool { return lacks(a) == 0 }, func(a, than Answer) bool { return lacks(a) < lacks(than) })
}
