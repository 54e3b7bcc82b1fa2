package results

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// The viewers of an instant panel do not ask for the same time. But most of a query's cost is finding and reading its
// series, so the queries for neighbouring seconds are batched too, and computed as the steps of one range.

// A timing says which times the queries of a batch may have.
type timing int

const (
	sameTime    timing = iota
	serversTime        // each has left its time to the server, so the latest serves all
	nearSecond         // each asks for a whole second near the present
)

// nearness bounds the steps of such a range.
const second, nearness = 1000, time.Minute

func (q question) timing(isNow bool) timing {
	req, plan := q.req, q.who.Plan
	isStep := (plan.Type == parser.ValueTypeVector || plan.Type == parser.ValueTypeScalar) && !plan.Order.IsPartOfResult()
	switch {
	case isNow:
		return serversTime
	case req.Step == 0 && req.Start%second == 0 && time.Since(time.UnixMilli(req.Start)).Abs() < nearness && isStep && !q.dependsOnItsRange():
		return nearSecond
	default:
		return sameTime
	}
}

// covering returns the range of a batch of nearSecond, given its latest query and its earliest time.
func covering(latest stream.Query, earliest int64) stream.Query {
	if earliest < latest.Start {
		latest.Start, latest.Step = earliest, second
	}
	return latest
}

// mayBeOfOtherSteps reports whether a range's failure or warnings need not be those of each of its instants.
func (o *outcome) mayBeOfOtherSteps() bool {
	if o.err != nil {
		return fault.Is(o.err, fault.BadRequest) || fault.From(o.err).NeverFits()
	}
	return len(o.plan.Notes()) > o.compiledNotes
}
