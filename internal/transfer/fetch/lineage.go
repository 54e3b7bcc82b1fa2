package fetch

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/result"
)

// lineagePatience bounds the wait at a server that is too busy, since an export waits for the answer.
const lineagePatience = time.Minute

// Lineage asks since when the cluster has kept all that it saved.
func (c *Client) Lineage(ctx context.Context) (result.Lineage, error) {
	return c.lineage(ctx, askLineage)
}

func (c *Client) lineage(ctx context.Context, ask question[result.Lineage]) (result.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryFor+lineagePatience)
	defer cancel()
	isWhole := func(lineage result.Lineage) bool { return !lineage.Partial }
	return askForBest(ctx, c, ask, isWhole, func(a, than result.Lineage) bool { return isWhole(a) && !isWhole(than) })
}

// AwaitLineage asks until a lineage is good enough, as it may not be while shards start.
// Once the time for retries is over, it returns the last.
func (c *Client) AwaitLineage(ctx context.Context, isEnough func(result.Lineage) bool) (result.Lineage, error) {
	backoff := timing.Backoff{Min: 50 * time.Millisecond, Max: time.Second}
	for began := time.Now(); ; {
		lineage, err := c.Lineage(ctx)
		if err != nil || isEnough(lineage) || time.Since(began) >= c.RetryFor() {
			return lineage, err
		}
		if !timing.Sleep(ctx, backoff.Next()) {
			return lineage, context.Cause(ctx)
		}
	}
}

// LineageAtStart is Lineage for an export that is about to begin. It returns zero if the servers answer, but cannot tell.
// It fails only if none answers, since the export would then wait as long again.
func (c *Client) LineageAtStart(ctx context.Context) (result.Lineage, error) {
	var useless atomic.Int64
	lineage, err := c.lineage(ctx, func(ctx context.Context, a *attempts) (result.Lineage, error) {
		lineage, err := askLineage(ctx, a)
		_, isRefusal := errors.AsType[*StatusError](err)
		_, isBroken := errors.AsType[brokenAnswerError](err)
		if (isRefusal || isBroken) && int(useless.Add(1)) > len(c.config.Servers) {
			err = errors.New("no server can tell")
		}
		return lineage, err
	})
	if err == nil || useless.Load() == 0 && fault.Is(err, fault.Unavailable) {
		return lineage, err
	}
	return result.Lineage{}, nil
}

func askLineage(ctx context.Context, a *attempts) (lineage result.Lineage, _ error) {
	err := a.post(ctx, Request{Method: http.MethodGet, Path: result.LineagePath, Header: http.Header{}}, &lineage)
	return lineage, err
}
