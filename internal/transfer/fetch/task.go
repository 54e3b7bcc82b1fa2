package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
)

// taskSilence is how long the root that relays a task may be silent. Leaving it costs the task's work.
const taskSilence = 5 * time.Second

// RetryFor returns how long c keeps trying while no server answers.
func (c *Client) RetryFor() time.Duration { return c.config.RetryFor }

// Workers asks which servers can write to address.
func (c *Client) Workers(ctx context.Context, address string) (workers task.Workers, err error) {
	for attempts := c.newAttempts(0); ; {
		route := Route{c, attempts.server(), ""}
		err := route.ask(ctx, task.WorkersPath, attempts.silenceLimit(), task.Search{Address: address}, &workers)
		if err == nil {
			attempts.succeeded()
			return workers, nil
		}
		if err := attempts.failed(ctx, err); err != nil {
			return workers, err
		}
	}
}

// A Route leads to a worker through one root. It tries nothing twice.
type Route struct {
	client       *Client
	root, worker string
}

// Route returns a route through the turn-th server, so that routes spread over them.
func (c *Client) Route(turn int, worker string) Route {
	return Route{c, c.newAttempts(turn).server(), worker}
}

// Run has the worker do t for query, less the shards that t's state misses. Ending ctx ends the task.
func (r Route) Run(ctx context.Context, t task.Task, query Query) (outcome task.Outcome, err error) {
	t.Parameters = query.values()
	if len(t.State.Missing) > 0 {
		t.Parameters.Set("skip_shards", list(shardsOf(t.State.Missing)))
	}
	err = r.ask(ctx, task.RunPath, taskSilence, t, &outcome)
	r.client.warn(outcome.Warnings)
	return outcome, err
}

func shardsOf(missing []result.MissingShard) (shards []int) {
	for _, gap := range missing {
		shards = append(shards, gap.Shard)
	}
	return shards
}

// Poll returns a task's status once it has a part to be signed, or after task.PollWait.
func (r Route) Poll(ctx context.Context, poll task.Poll) (status task.Status, err error) {
	err = r.ask(ctx, task.PollPath, taskSilence, poll, &status)
	return status, err
}

func (r Route) ask(ctx context.Context, path string, silence time.Duration, message, answer any) error {
	text, err := json.Marshal(message)
	if err != nil {
		return err
	}
	form := url.Values{task.ServerField: {r.worker}, task.MessageField: {string(text)}}
	err = r.client.post(ctx, r.root, silence, Form(path, form), answer)
	if refusal, ok := errors.AsType[*StatusError](err); ok && refusal.Status == http.StatusNotFound {
		return fault.New(fault.Unavailable, "the server runs an older release, which has no in-cluster exports")
	}
	return err
}
