package s3

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// A patience says how long a request that keeps failing is tried.
type patience struct {
	usual time.Duration
	// afterSilence, if it is longer, holds once a try has timed out.
	afterSilence time.Duration
	// throttle, if set, paces the tries that follow a Throttled answer.
	throttle *throttle
}

// refusalsToBelieve is how often the store must give the same final refusal. One refusal may be for
// a request that was damaged on its way, for credentials that are renewed, or for a clock that is corrected.
const refusalsToBelieve = 3

// retry calls try until it succeeds, fails for good, or has failed for longer than p allows.
// A try that follows a timeout gets a link that waits twice as long.
func (l Link) retry(ctx context.Context, p patience, try func(Link) error) (err error) {
	turn := turn{throttle: p.throttle}
	defer func() { turn.end(err == nil) }()
	backoff := timing.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	var failing time.Time
	limit, refusals := p.usual, make(map[string]int)
	for {
		err := try(l)
		isThrottled := ClassOf(err) == Throttled
		if failing.IsZero() {
			failing = time.Now()
		}
		if _, silent := errors.AsType[silence](err); silent {
			l.timeouts, limit = l.timeouts+1, max(limit, p.afterSilence)
		}
		switch r, answered := errors.AsType[*refusal](err); {
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case fault.Is(err, fault.Unavailable):
			if time.Since(failing) >= limit && (!isThrottled || !turn.mayGoOn(limit)) {
				return fmt.Errorf("%w (gave up after %v)", err, time.Since(failing).Round(time.Second))
			}
		case answered && r.code != noUpload:
			if refusals[r.code]++; refusals[r.code] == refusalsToBelieve {
				return err
			}
			if len(refusals) > refusalsToBelieve { // it gives another reason each time
				return fault.New(r.kind(), "%v", err)
			}
		default:
			return err
		}
		if pause := backoff.Next(); !timing.Sleep(ctx, pause/2+rand.N(pause)) || isThrottled && !turn.take(ctx) {
			return context.Cause(ctx)
		}
	}
}
