package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	// avoidFor is how long new tasks keep away from a root that did not answer.
	avoidFor = 30 * time.Second
	// cutOffFor is how long a worker's tasks keep away from a root that does not reach it.
	cutOffFor = 5 * time.Minute
	// pollOverdue is when a poll without an answer puts its route in doubt.
	pollOverdue = 3 * task.PollWait
	// A root is cut off from a worker that answers through another within spareWait, and then not through it within ownWait.
	spareWait, ownWait = time.Second, 2 * time.Second
)

// ErrCutOff ends an attempt whose root is at fault, and not its worker.
var ErrCutOff = errors.New("another root reaches it")

// A Router spreads tasks over the servers that relay them. One goroutine uses it.
type Router struct {
	roots []*root
	turn  int
}

type root struct {
	client *Client
	url    string
	// avoidUntil is in Unix nanoseconds.
	avoidUntil atomic.Int64
	// cutOffAt maps the name of a worker to when it was last found that only other roots reach it.
	cutOffAt sync.Map
}

func (r *root) isAvoided(worker string) bool {
	at, _ := r.cutOffAt.Load(worker)
	return time.Now().UnixNano() < r.avoidUntil.Load() || at != nil && time.Since(at.(time.Time)) < cutOffFor
}

// NewRouter returns a Router that begins with the server that answered last.
func (c *Client) NewRouter() *Router {
	r := &Router{turn: int(c.preferred.Load())}
	for _, url := range c.config.Servers {
		r.roots = append(r.roots, &root{client: c, url: url})
	}
	return r
}

// To returns a route through the next root that answers and reaches the worker, or through any if none does.
// It prefers the roots of the worker's site, so that a task depends on no other.
func (r *Router) To(worker task.Worker) Route {
	next := func() Route {
		i := r.turn % len(r.roots)
		r.turn++
		return Route{r.roots[i], slices.Concat(r.roots[i+1:], r.roots[:i]), worker.Name}
	}
	for _, isAnySite := range []bool{worker.Site == "", true} {
		for range r.roots {
			route := next()
			if root := route.root; !root.isAvoided(worker.Name) && (isAnySite || root.client.siteOf(root.url) == worker.Site) {
				return route
			}
		}
	}
	return next()
}

// mayBeCutOff reports whether err may be a root's word that it does not reach a worker.
func mayBeCutOff(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && refusal.fromServer && fault.Is(err, fault.Unavailable) && fault.ReasonOf(err) != fault.CallerPaused && !fault.From(err).Store
}

// isCutOff finds out whether the worker answers through another root, and not through r's. The Router then avoids r.
// A root that is silent itself is not cut off: it may only have paused, and leaving it would cost the task's work.
func (r Route) isCutOff(ctx context.Context) bool {
	reaches := func(spare *root) bool { return Route{root: spare, worker: r.worker}.ping(ctx, spareWait) == nil }
	if !slices.ContainsFunc(r.spares, reaches) {
		return false
	}
	if err := r.ping(ctx, ownWait); !errors.Is(err, errNoPong) && !mayBeCutOff(err) {
		return false
	}
	r.root.cutOffAt.Store(r.worker, time.Now())
	return true
}

var errNoPong = errors.New("the worker's answer has not come")

// ping polls for no task, which a worker answers at once.
func (r Route) ping(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errNoPong)
	defer cancel()
	err := r.ask(ctx, task.PollPath, pollSilence, task.Poll{}, new(task.Status))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (r Route) cutOff() error {
	return fmt.Errorf("%w, but %w", fault.New(fault.Unavailable, "%s does not reach %s", r.root.url, r.worker), ErrCutOff)
}
