package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	// pollSilence is how long a root may leave a poll without a heartbeat, if there are others to turn to.
	// A task gets maxSilence, since leaving it costs its work.
	pollSilence = time.Second
	// avoidFor is how long new tasks keep away from a root that did not answer.
	avoidFor = 30 * time.Second
)

// RetryFor returns how long c keeps trying while no server answers.
func (c *Client) RetryFor() time.Duration { return c.config.RetryFor }

// Workers asks which servers can write to address.
func (c *Client) Workers(ctx context.Context, address string) (task.Workers, error) {
	return c.workers(ctx, task.WorkersPath, address)
}

// RestoreWorkers is Workers for tasks that write to the cluster. It fails without the right to run those.
func (c *Client) RestoreWorkers(ctx context.Context, address string) (task.Workers, error) {
	return c.workers(ctx, task.RestoreWorkersPath, address)
}

func (c *Client) workers(ctx context.Context, path, address string) (task.Workers, error) {
	attempts := c.newAttempts(0)
	ask := func() (workers task.Workers, err error) {
		route := Route{root: &root{client: c, url: attempts.server()}}
		err = route.ask(ctx, path, attempts.silenceLimit(), task.Search{Address: address}, &workers)
		return workers, err
	}
	found, err := ask()
	for ; err != nil; found, err = ask() {
		if err := attempts.failed(ctx, err); err != nil {
			return task.Workers{}, err
		}
	}
	attempts.succeeded()
	// A root that is cut off from its cluster finds only itself.
	for left := len(c.config.Servers) - 1; left > 0 && len(found.Workers) == 1; left-- {
		attempts.index++
		if other, err := ask(); err == nil && other.Cluster == found.Cluster && len(other.Workers) > 1 {
			c.preferred.Store(int64(attempts.index))
			found = other
		}
	}
	return found, nil
}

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
}

// NewRouter returns a Router that begins with the server that answered last.
func (c *Client) NewRouter() *Router {
	r := &Router{turn: int(c.preferred.Load())}
	for _, url := range c.config.Servers {
		r.roots = append(r.roots, &root{client: c, url: url})
	}
	return r
}

// To returns a route through the next root that answers, or through any if none does.
func (r *Router) To(worker string) Route {
	next := func() *root {
		r.turn++
		return r.roots[(r.turn-1)%len(r.roots)]
	}
	for range r.roots {
		if root := next(); root.avoidUntil.Load() <= time.Now().UnixNano() {
			return Route{root, worker}
		}
	}
	return Route{next(), worker}
}

// A Route leads to a worker through one root. It tries nothing twice.
type Route struct {
	root   *root
	worker string
}

// Run has the worker do t for query, less the shards that t's state misses. Ending ctx ends the task.
func (r Route) Run(ctx context.Context, t task.Task, query Query) (outcome task.Outcome, err error) {
	t.Parameters = query.values()
	if len(t.State.Missing) > 0 {
		t.Parameters.Set("skip_shards", list(t.State.MissingShards()))
	}
	t.ShardCount = query.statedCount(t.Parameters)
	path := task.RunPath
	if t.Day != nil && t.Day.Action.Saves() {
		path = task.RestorePath
	}
	err = r.ask(ctx, path, maxSilence, t, &outcome)
	if err == nil && outcome.Layout != t.Layout {
		return task.Outcome{}, fault.New(fault.Unavailable,
			"the server runs an older release, which lacks --table and --row-group-rows; upgrade it, or leave out --in-cluster")
	}
	r.root.client.Heed(outcome.Warnings)
	return outcome, err
}

// Poll returns a task's status once it has a part to be signed, or after task.PollWait.
func (r Route) Poll(ctx context.Context, poll task.Poll) (status task.Status, err error) {
	silence := maxSilence
	if len(r.root.client.config.Servers) > 1 {
		silence = pollSilence
	}
	err = r.ask(ctx, task.PollPath, silence, poll, &status)
	return status, err
}

func (r Route) ask(ctx context.Context, path string, silence time.Duration, message, answer any) error {
	text, err := json.Marshal(message)
	if err != nil {
		return err
	}
	form := url.Values{task.ServerField: {r.worker}, task.MessageField: {string(text)}}
	err = r.root.client.post(ctx, r.root.url, silence, Form(path, form), answer)
	refusal, hasStatus := errors.AsType[*StatusError](err)
	if answered := err == nil || hasStatus && refusal.fromServer; !answered && ctx.Err() == nil {
		r.root.avoidUntil.Store(time.Now().Add(avoidFor).UnixNano())
	}
	return err
}
