package fetch

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// usualLookback is what a Query, a plan or a manifest without a look-back means, whatever the cluster's is.
const usualLookback = 5 * time.Minute

// LooksBack reports whether the points of q can depend on samples from before their steps.
func (q Query) LooksBack() bool { return q.Step != 0 && stream.Agg(q.Agg).LooksBack() }

// Lookback returns the Lookback for query: its own, or else the cluster's. A job asks once, before it begins,
// so that all its requests agree while an operator changes the setting, and its manifest records it.
func (c *Client) Lookback(ctx context.Context, query Query) (int64, error) {
	if query.Lookback != 0 || !query.LooksBack() {
		return query.Lookback, nil
	}
	var answer struct{ Data result.Flags }
	err := c.ask(ctx, 0, Request{Method: http.MethodGet, Path: result.FlagsPath, Header: http.Header{}}, &answer)
	if lookback := time.Duration(answer.Data.Lookback); lookback != usualLookback {
		return lookback.Milliseconds(), err
	}
	return 0, err
}
