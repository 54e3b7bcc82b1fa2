package fetch

import (
	"context"
	"errors"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/result"
)

// lineagePatience bounds the wait at a server that is too busy, since an export waits for the answer.
const lineagePatience = time.Minute

// Lineage asks since when the cluster has kept all that it saved.
func (c *Client) Lineage(ctx context.Context) (lineage result.Lineage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryFor+lineagePatience)
	defer cancel()
	err := c.ask(ctx, 0, lineageRequest(), &lineage)
	return lineage, err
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
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryFor+lineagePatience)
	defer cancel()
	useless := 0
	for attempts := c.newAttempts(0); ; {
		var lineage result.Lineage
		err := c.post(ctx, attempts.server(), attempts.silenceLimit(), lineageRequest(), &lineage)
		if err == nil {
			attempts.succeeded()
			return lineage, nil
		}
		_, isRefusal := errors.AsType[*StatusError](err)
		if _, isBroken := errors.AsType[brokenAnswerError](err); isBroken || isRefusal {
			useless++
		}
		if useless > len(c.config.Servers) {
			return result.Lineage{}, nil
		}
		if err = attempts.failed(ctx, err); useless == 0 && fault.Is(err, fault.Unavailable) {
			return result.Lineage{}, err
		} else if err != nil {
			return result.Lineage{}, nil
		}
	}
}

func lineageRequest() Request {
	return Request{Method: http.MethodGet, Path: result.LineagePath, Header: http.Header{}}
}
