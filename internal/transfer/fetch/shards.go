package fetch

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/result"
)

// namesShards reports whether the number of a shard may occur in q's requests or answers.
func (q Query) namesShards() bool { return q.AllowPartial || len(q.Shards) > 0 }

// Allows reports whether q has consented to all that a result lacks.
func (q Query) Allows(t result.Trailer) bool {
	return !t.Partial() || q.AllowPartial && (q.AllowUnconfirmed || len(t.Unconfirmed) == 0)
}

// CountShards returns the count by which query is to number its shards: its own ShardCount, or else the present one.
// A job asks once, before it begins, so that a number means the same series throughout, however the cluster grows.
// The answer is zero if it makes no difference.
func (c *Client) CountShards(ctx context.Context, query Query) (count result.ShardCount, err error) {
	if query.namesShards() {
		err = c.ask(ctx, 0, Request{Method: http.MethodGet, Path: result.ShardsPath, Header: http.Header{}}, &count)
	}
	if err == nil && len(query.Shards) > 0 && query.ShardCount == 0 {
		err = count.CheckUncounted("--shard-count, or ShardCount in Go")
	}
	count.Now = cmp.Or(query.ShardCount, count.Now)
	return count, err
}

// statedCount returns the result.ShardCountHeader of a request for q with these values. Without any shard in it
// or its answer, that is empty, and the server divides the work by all the shards that it knows.
func (q Query) statedCount(values url.Values) string {
	if !q.namesShards() && !values.Has("skip_shards") {
		return ""
	}
	return strconv.Itoa(q.ShardCount)
}

// form is Form for values that began as q's.
func (q Query) form(path string, values url.Values) Request {
	request := Form(path, values)
	if count := q.statedCount(values); count != "" {
		request.Header.Set(result.ShardCountHeader, count)
	}
	return request
}
