package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/oracle"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// The most steps of a query. An export's are enough for a small leaf to read its input several times.
const rangeSteps, exportSteps = 1000, 8000

func (c *checker) rangeQuery(ctx context.Context, r *rand.Rand) {
	c.askRange(ctx, pick(r, c.servers), c.newQuestion(r, rangeSteps))
}

// queryAtRest requires that a query is answered once faults have ended.
func (c *checker) queryAtRest(ctx context.Context, r *rand.Rand) error {
	data := c.generated()
	expr := oracle.Aggregate{Op: "sum", By: []string{"feeder"}, Of: oracle.Read{Selector: data.Match[0]}}
	query := wire.Query{PromQL: expr.String(), Start: data.Start + hour, End: data.End, Step: 10 * minute}
	return c.persist(ctx, "a query", func(ctx context.Context) outcome {
		return c.askRange(ctx, pick(r, c.roots), question{query, expr, "aggregates of generated series"})
	})
}

// askRange asks as Grafana does. There is no trailer, so an answer with the status success must be whole.
func (c *checker) askRange(ctx context.Context, server string, q question) outcome {
	name, began := "range query on "+server, time.Now()
	evaluation := c.record.Evaluate(name, q.expr, q.Query)
	series, o := c.postRangeQuery(ctx, server, q.Query)
	c.tally.Require(record.Explicit, !errors.Is(o.err, wire.ErrMalformed), "%s of %q: %v", name, q.Flags(), o)
	c.requireServed(ctx, name, server, began, o)
	judged := 0
	if o.trailer != nil {
		for _, s := range series {
			evaluation.Add(s)
		}
		judged = evaluation.Whole()
	}
	c.noteEvaluation(name, q, o, judged)
	return o
}

// postRangeQuery gives the outcome that an export would have had, with an empty trailer for success.
func (c *checker) postRangeQuery(ctx context.Context, server string, q wire.Query) ([]wire.Series, outcome) {
	response, err := c.api.postQuery(ctx, server+"/api/v1/query_range", q)
	if err != nil {
		return nil, outcome{err: err}
	}
	defer response.Body.Close()
	series, failure, err := wire.ReadMatrix(throttled{ctx, response.Body, 8 << 20, &c.ending})
	switch {
	case err != nil:
		return nil, outcome{failure: failure, err: err}
	case failure == nil && response.StatusCode == http.StatusOK:
		return series, outcomeOf(nil)
	case failure != nil && response.StatusCode == http.StatusTooManyRequests:
		failure.Code = "memory_budget"
		return nil, outcome{failure: failure}
	case failure != nil && response.StatusCode >= http.StatusInternalServerError:
		return nil, outcome{failure: failure}
	}
	return nil, outcome{err: fmt.Errorf("%w: a clean end with %s and %+v", wire.ErrMalformed, response.Status, failure)}
}

// queryExport exports a query's result over HTTP. It may hang up, and goes on from there on any server.
// It may also go back to a point inside a series, as a client does whose files end there.
func (c *checker) queryExport(ctx context.Context, r *rand.Rand) {
	q, rate := c.newQuestion(r, exportSteps), pick(r, []int{0, 2 << 20, 8 << 20})
	for attempts := 0; attempts < 5 && ctx.Err() == nil; attempts++ {
		server, began := pick(r, pick(r, [][]string{c.roots, c.servers})), time.Now()
		name := "export of a query on " + server
		attempt, hangUp := context.WithTimeout(ctx, pick(r, []time.Duration{time.Second, time.Hour, time.Hour}))
		var inside []wire.Position
		o := c.evaluated(name, q, func(take func(wire.Series)) outcome {
			o := c.fetch(attempt, name, server, q.Query, rate, func(s wire.Series) {
				inside = append(inside, wire.Position{After: s.Labels, AfterTime: new(pick(r, s.Samples).Time)})
				take(s)
			})
			c.requireServed(attempt, name, server, began, o)
			return o
		})
		hangUp()
		switch {
		case len(inside) > 0 && r.IntN(3) == 0:
			q.From = pick(r, inside)
		case o.trailer == nil:
			q.From = o.position
		default:
			return
		}
	}
}

// pipedQuery reads `sluice export --query`, which changes roots and resumes by itself.
func (c *checker) pipedQuery(ctx context.Context, r *rand.Rand) {
	const name = "piped export of a query"
	q := c.newQuestion(r, exportSteps)
	flags := slices.Concat(q.Flags(), []string{fmt.Sprint("--parallel=", pick(r, []int{1, 1, 3}))})
	c.evaluated(name, q, func(take func(wire.Series)) outcome { return c.pipe(ctx, r, name, flags, take) })
}

// evaluated judges an export of a query by the oracle.
func (c *checker) evaluated(name string, q question, respond func(take func(wire.Series)) outcome) outcome {
	evaluation := c.record.Evaluate(name, q.expr, q.Query)
	o := respond(evaluation.Add)
	o.position = evaluation.Position()
	if o.trailer != nil {
		c.noteEvaluation(name, q, o, evaluation.End(*o.trailer))
	} else {
		c.noteEvaluation(name, q, o, evaluation.Cut())
	}
	return o
}

func (c *checker) noteEvaluation(name string, q question, o outcome, judged int) {
	c.history.Info("query", "name", name, "query", q.Flags(), "outcome", o.String(), "judged", judged)
	c.tally.Count("queries: "+o.kind(), 1)
	c.tally.Count("points judged in "+q.kind, judged)
	if o.trailer != nil && q.From.After != nil {
		c.tally.Count("queries that were completed by resuming", 1)
	}
}
