package check

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const (
	queueTime  = 3 * time.Second // the manual's wait before a refusal; one that comes at once may keep no place
	maxHolders = 2000
	newcomers  = 8
)

// checkOverload fills one root with plain queries, and then the other with costly ones. Nothing else may run meanwhile.
func (c *checker) checkOverload(ctx context.Context) {
	for i, q := range []wire.Query{c.endless(), c.costly()} {
		if c.requireIdle(ctx) {
			c.checkPlace(ctx, c.roots[i], q)
		}
	}
	c.requireIdle(ctx)
}

// costly returns an endless query that queues for room on the storage nodes.
func (c *checker) costly() wire.Query {
	absent := wire.Matcher{Name: "absent", Not: true}
	for i := range 25_000 {
		absent.Values = append(absent.Values, fmt.Sprint("name", i))
	}
	q := c.endless()
	q.Match[0] = append(q.Match[0], absent)
	return q
}

// An exportAttempt is how a server met a request for an export.
type exportAttempt struct {
	Status int
	Took   time.Duration
	Reason string
	hangUp func() // frees the room of one that was served
}

func (a exportAttempt) String() string {
	return fmt.Sprint(a.Status, " after ", a.Took.Round(time.Millisecond))
}

func (a exportAttempt) served() bool { return a.Status == http.StatusOK }

func (a exportAttempt) queued() bool {
	return a.Status == http.StatusTooManyRequests && a.Took >= queueTime*5/6
}

// occupy asks for an export, and reads none of it. A full server first tries a new query as a small one,
// and refuses it as soon as it proves large, so such a refusal is followed by one retry.
func (c *checker) occupy(ctx context.Context, server string, q wire.Query) exportAttempt {
	a := c.attempt(ctx, server, q)
	if a.Status == http.StatusTooManyRequests && !a.queued() {
		return c.attempt(ctx, server, q)
	}
	return a
}

func (c *checker) attempt(ctx context.Context, server string, q wire.Query) exportAttempt {
	began := time.Now()
	response, err := c.api.postQuery(ctx, server+"/api/v1/export", q) //nolint:bodyclose // hangUp does
	if err != nil {
		return exportAttempt{Reason: err.Error()}
	}
	a := exportAttempt{Status: response.StatusCode, Took: time.Since(began), hangUp: func() { response.Body.Close() }}
	if !a.served() {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 400)) // only for the history
		a.Reason = string(reason)
		a.hangUp()
	}
	return a
}

// checkPlace fills a server with stalled exports until it refuses one. Newcomers then queue, the refused one is sent again
// behind them, and room is made for one. No newcomer may get it while the refused one waits in vain.
func (c *checker) checkPlace(ctx context.Context, server string, q wire.Query) {
	ctx, hangUp := context.WithTimeout(ctx, c.cfg.Patience)
	defer hangUp()
	var holders []exportAttempt
	first := c.occupy(ctx, server, q)
	for ; first.served() && len(holders) < maxHolders; first = c.occupy(ctx, server, q) {
		holders = append(holders, first)
		q.End++ // another request
	}
	c.history.Info("overload", "server", server, "holders", len(holders), "refusal", first)
	if !first.queued() {
		c.tally.Count("overloads without a queue", 1)
		return
	}

	attempts := make([]exportAttempt, 1+newcomers) // the first is the refused request's
	full, roomTaken := context.WithCancel(ctx)
	defer roomTaken()
	var waiting sync.WaitGroup
	send := func(i int) {
		own := q
		own.End += int64(i)
		waiting.Go(func() {
			if attempts[i] = c.occupy(ctx, server, own); i == 0 || attempts[i].served() {
				roomTaken()
			}
		})
	}
	for i := range newcomers {
		send(1 + i)
	}
	lab.Sleep(ctx, queueTime/10)
	roomWasTaken := full.Err() != nil
	send(0)
	for _, holder := range holders {
		if lab.Sleep(full, queueTime/6); full.Err() != nil {
			break
		}
		holder.hangUp()
	}
	waiting.Wait()
	c.history.Info("overload", "server", server, "attempts", attempts)
	again, later := attempts[0], attempts[1:]
	switch {
	case again.served() && slices.ContainsFunc(later, exportAttempt.queued):
		c.tally.Checked(1, record.Fair)
	case again.queued() && slices.ContainsFunc(later, exportAttempt.served) && !roomWasTaken:
		c.tally.Require(record.Fair, false, "%s refused a query with %v and then %v, while later ones got %v", server, first, again, later)
	default:
		c.tally.Count("overloads without a contest", 1)
	}
}
