package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

const (
	// DefaultRetryFor outlasts the restart of a server.
	DefaultRetryFor = 30 * time.Second
	// firstContact replaces it until some server has answered, since a wrong
	// address is then the likelier cause.
	firstContact = 5 * time.Second
	// budgetPatience is how long a request waits for a server to have memory for it.
	budgetPatience = 30 * time.Minute
	// maxBreaks is how often a broken answer renews the patience, since the request may be what breaks the servers.
	maxBreaks = 8

	minPause, maxPause = 50 * time.Millisecond, 500 * time.Millisecond
	budgetPause        = time.Second
)

// attempts decides where and when one request is tried next. After a failure the
// other servers are tried at once, and only then is there a pause.
type attempts struct {
	client *Client
	// index is that of the present server, and order has all of them as they take their turns.
	index    int
	order    []int
	failures int // since the last success
	// Of those, breaks had a broken answer, and the last overdue came after the patience had run out.
	breaks, overdue int
	// untrusted counts the last failures in a row that were for a certificate.
	untrusted int
	// failing is when they began, and heard when a server last worked on the request or said that it lacks memory.
	failing, heard time.Time
	notified       time.Time
	// opinions is nil until a shard is missed. It then has that of each server which may yet be turned to.
	opinions []*result.Trailer
	// cluster and shardCount are the request's, if it states them. They say what the number of a shard means.
	cluster, shardCount string
	// isOpinion says that another server has answered already, so this one gets a single attempt.
	isOpinion bool
}

// A brokenAnswerError ends an attempt that its server had accepted. Until then it sent heartbeats, however long that was.
type brokenAnswerError struct{ error }

func (e brokenAnswerError) Unwrap() error { return e.error }

// newAttempts starts at the offset-th server after the one that answered last, among those of its site.
func (c *Client) newAttempts(offset int) *attempts {
	order := c.order(offset)
	return &attempts{client: c, index: order[0], order: order}
}

// next returns the index of the server whose turn follows the present one's.
func (a *attempts) next() int { return a.order[(slices.Index(a.order, a.index)+1)%len(a.order)] }

func (a *attempts) server() string { return a.client.config.Servers[a.index] }

// hasOthers reports whether some server beside the present one has not failed yet.
func (a *attempts) hasOthers() bool { return a.failures+1 < len(a.client.config.Servers) }

// repeat calls try until it succeeds with the present server, or has failed for good.
func (a *attempts) repeat(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			a.succeeded()
			return nil
		}
		if err := a.failed(ctx, err); err != nil {
			return err
		}
	}
}

func (a *attempts) succeeded() {
	if a.failures > 0 {
		a.client.preferred.Store(int64(a.index))
	}
	a.failures, a.breaks, a.overdue, a.untrusted = 0, 0, 0, 0
}

// failed waits until the next attempt is due, or returns the error that ends the request.
func (a *attempts) failed(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return fault.New(fault.Cancelled, "%v", context.Cause(ctx))
	case a.isOpinion:
		return err
	case fault.Is(err, fault.ShardUnavailable) && a.turnFrom(ctx, fault.From(err).Shards):
		return nil
	case fault.ReasonOf(err) == fault.Unreached && a.hasOthers():
		a.failing, a.heard, a.index, a.failures = time.Now(), time.Now(), a.next(), a.failures+1
		return nil
	}
	failure, config, from := fault.From(err), a.client.config, a.server()
	if _, isUntrusted := errors.AsType[untrustedError](err); !isUntrusted {
		a.untrusted = 0
	} else if a.untrusted++; a.untrusted == len(config.Servers) {
		return fault.New(fault.Unauthorized, "%s: %v", from, failure)
	}
	round := a.failures / len(config.Servers)
	if a.failures == 0 {
		a.failing, a.heard = time.Now(), time.Now()
	}
	if _, broken := errors.AsType[brokenAnswerError](err); broken && failure.Code == fault.Unavailable && a.breaks < maxBreaks {
		a.failing, a.heard, a.breaks = time.Now(), time.Now(), a.breaks+1
	}
	since, patience, pause := a.heard, config.RetryFor, min(minPause<<min(round, 8), maxPause)
	switch {
	case failure.LimitBytes > 0 && failure.NeededBytes > failure.LimitBytes:
		return err
	case failure.Code == fault.MemoryBudget || isQueuedWrite(err):
		if time.Since(a.failing) < budgetPatience { // or a dead server beside this one would never be overdue
			a.heard = time.Now()
		}
		since, patience, pause = a.failing, budgetPatience, budgetPause+rand.N(budgetPause)
	case failure.Code != fault.Unavailable:
		return err
	case !a.client.answered.Load():
		patience = min(patience, firstContact)
	}
	a.index, a.failures, a.overdue = a.next(), a.failures+1, a.overdue+1
	// One long attempt can use up the patience, so the other servers get a last try: they may be back.
	if waited := time.Since(since); waited < patience {
		a.overdue = 0
	} else if a.overdue >= len(config.Servers) {
		last := fault.New(failure.Code, "%s: %v (gave up after %v)", from, failure, waited.Round(time.Second))
		if failure.Reason == fault.Uncompared || failure.Reason == fault.ReplicaAway { // which are not about one server
			return last.Because(failure.Reason)
		}
		return last
	}

	next := "trying " + a.server()
	if a.failures%len(config.Servers) != 0 {
		pause = 0
	} else {
		next = fmt.Sprintf("waiting, and retrying for up to %v", patience)
	}
	if a.failures == 1 || time.Since(a.notified) > 10*time.Second {
		a.notified = time.Now()
		config.Notify(fmt.Sprintf("%s: %s: %v; %s", from, failure.Code, failure, next))
	}
	select {
	case <-time.After(pause):
		return nil
	case <-ctx.Done():
		return fault.New(fault.Cancelled, "%v", context.Cause(ctx))
	}
}

// isQueuedWrite reports whether a write was refused for memory, which remote write can only say with a 503.
func isQueuedWrite(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && refusal.Header.Get(writeproto.WrittenHeader) != "" && refusal.Header.Get("Retry-After") != ""
}

func silence(limit time.Duration) error {
	return fault.New(fault.Unavailable, "the server was silent for %v", limit)
}
