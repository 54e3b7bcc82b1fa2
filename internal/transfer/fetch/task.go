package fetch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/url"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/task"
)

// pollSilence is how long a root may leave a poll without a heartbeat, if there are others to turn to.
// A task gets maxSilence, since leaving it costs its work.
const pollSilence = time.Second

// RetryFor returns how long c keeps trying while no server answers.
func (c *Client) RetryFor() time.Duration { return c.config.RetryFor }

// Workers asks which servers can write to address. Those of other sites come last, as standbys.
func (c *Client) Workers(ctx context.Context, address string) (task.Workers, error) {
	return c.workers(ctx, task.WorkersPath, address)
}

// RestoreWorkers is Workers for tasks that write to the cluster. It fails without the right to run those.
func (c *Client) RestoreWorkers(ctx context.Context, address string) (task.Workers, error) {
	return c.workers(ctx, task.RestoreWorkersPath, address)
}

// A search is what one root has found. One that is cut off from its cluster finds only the workers of its own machine,
// and their word on the shards would count for want of another.
type search struct {
	found task.Workers
	// missed is how many shards the root does not reach. It is asked only if all workers share a machine.
	missed int
}

func (s search) isWhole() bool {
	return len(s.found.Workers)+len(s.found.OtherSites) > 1 && s.missed == 0
}

func (s search) isBetter(than search) bool {
	order := cmp.Or(cmp.Compare(than.missed, s.missed), cmp.Compare(len(s.found.Workers), len(than.found.Workers)))
	return s.found.Cluster == than.found.Cluster && order > 0
}

func (c *Client) workers(ctx context.Context, path, address string) (task.Workers, error) {
	best, err := askForBest(ctx, c, func(ctx context.Context, a *attempts) (s search, _ error) {
		route := Route{root: &root{client: c, url: a.server()}}
		err := route.ask(ctx, path, a.silenceLimit(), task.Search{Address: address}, &s.found)
		isElsewhere := func(w task.Worker) bool { return w.Machine != s.found.Workers[0].Machine }
		if err == nil && len(c.config.Servers) > 1 && !slices.ContainsFunc(s.found.Workers, isElsewhere) {
			s.missed = math.MaxInt // unless it says in time: each shard that it misses delays its answer
			if trailer, err := missedShards(ctx, a); err == nil {
				s.missed = len(trailer.Missing)
			}
		}
		return s, err
	}, search.isWhole, search.isBetter)
	best.found.Workers, best.found.OtherSites = append(best.found.Workers, best.found.OtherSites...), nil
	return best.found, err
}

// A Route leads to a worker through one root. It tries nothing twice.
type Route struct {
	root *root
	// spares are the other roots.
	spares []*root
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
	if mayBeCutOff(err) && r.isCutOff(ctx) {
		return task.Outcome{}, r.cutOff()
	}
	r.root.client.Heed(outcome.Warnings)
	return outcome, err
}

// Poll returns a task's status once it has a part to be signed, or after task.PollWait.
func (r Route) Poll(ctx context.Context, poll task.Poll) (status task.Status, err error) {
	if len(r.spares) == 0 {
		err = r.ask(ctx, task.PollPath, maxSilence, poll, &status)
		return status, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for timing.Sleep(ctx, pollOverdue) {
			if r.isCutOff(ctx) {
				cancel(r.cutOff())
			}
		}
	}()
	if err = r.ask(ctx, task.PollPath, pollSilence, poll, &status); errors.Is(context.Cause(ctx), ErrCutOff) {
		return task.Status{}, context.Cause(ctx)
	}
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
