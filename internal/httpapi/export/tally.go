package export

import (
	"fmt"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// serveTally answers with what an export would be made from now.
func (s *server) serveTally(w http.ResponseWriter, r *http.Request, form *params.Form, q question) error {
	if err := form.RefuseUnread(); err != nil {
		return err
	}
	reads := tallyReads(q.req, q.plan)
	return AnswerJSON(w, r, func() (any, error) {
		answer, err := s.tally(r, q, reads)
		if answer.Input != nil && q.plan != nil {
			answer.Input.Engine = promql.Edition(q.req.PromQL)
		}
		return answer, err
	})
}

// tallyReads returns the queries for the tallies of all that req reads.
func tallyReads(req stream.Query, plan *promql.Plan) (tallies []stream.Query) {
	for _, read := range readsOf(req, plan) {
		read.ShardCount = req.ShardCount
		tallies = append(tallies, backend.TallyOf(read))
	}
	return tallies
}

// readsOf returns the requests for the stored samples behind a query. A query for raw samples has no plan.
func readsOf(req stream.Query, plan *promql.Plan) []stream.Request {
	if plan == nil {
		return []stream.Request{req.Request}
	}
	return plan.Reads(req)
}

func (s *server) tally(r *http.Request, q question, reads []stream.Query) (answer result.TallyAnswer, _ error) {
	input := result.Input{Generator: s.Topology.Snapshot().Synthetic.Name()}
	who := q.client("tally")
	who.Overrides = new(stream.OverrideSet)
	for _, read := range reads {
		all, err := s.open.Tally(r.Context(), read, who)
		answer.Warnings = result.WithOverrides(nil, who.Overrides.All())
		if all.Unconfirmed || fault.ReasonOf(err) == fault.TooNew || fault.Is(err, fault.ShardUnavailable) {
			return result.TallyAnswer{Warnings: answer.Warnings}, nil
		} else if err != nil {
			return answer, err
		}
		input.Tally, answer.Edits = withRead(input.Tally, all.Tally), answer.Edits+all.Edit
	}
	answer.Input = &input
	return answer, nil
}

// withRead adds the tally of a query's next read to that of the ones before.
func withRead(before, read stream.Tally) stream.Tally {
	before.Sum = series.Mix(before.Sum) // or a sample could move from one read to another; zero stays zero
	return before.Plus(read)
}

// A rememberedTrailer is that of a request, for as long as its input stays the same.
type rememberedTrailer struct {
	input  result.Input
	totals series.Totals
	nanSum uint64
}

// rememberingTrailer returns what compute would, but for its warnings. It calls that only for an input that is new to it.
func (s *server) rememberingTrailer(
	r *http.Request, form *params.Form, q question, compute func() (result.Trailer, error),
) (result.Trailer, error) {
	// The end of a time-weighted mean may be the present, which the form does not show.
	key, reads := fmt.Append(nil, q.req.ShardCount, " ", q.req.End, " ", form.Encode(), " ", q.who.Scope), tallyReads(q.req, q.plan)
	before, err := s.tally(r, q, reads)
	if err != nil || before.Input == nil { // compute has its own answer to the cause, such as expired time
		return compute()
	}
	if known, found := s.trailers.Get(key); found && before.Is(&known.input) {
		return result.Trailer{Totals: known.totals, NaNSum: known.nanSum}, nil
	}
	trailer, err := compute()
	if err != nil || trailer.Partial() {
		return trailer, err
	}
	if after, err := s.tally(r, q, reads); err == nil && before.InputUntil(after) != nil {
		s.trailers.Put(key, rememberedTrailer{*before.Input, trailer.Totals, trailer.NaNSum})
	}
	return trailer, nil
}
