package check

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

const (
	// An edited series has a slot every two hours, so it spans several days, as a query must whose result is to be remembered.
	editedSlots = 40
	// A request in doubt allows one more value for ever, so an editor soon moves on to a new series.
	maxDoubts, maxRequests = 2, 40
	// A fault may void a ticket, but no edit meets maxTickets faults. A further 428 breaks a promise.
	maxTickets = 10
)

// An editor writes, replaces and deletes samples of its own series, and reads each change back.
// The other clients' series have another run label, so that no edit touches them.
type editor struct {
	*checker
	name             string
	byCommand        bool             // it edits with `sluice delete` and `sluice import --replace`
	withdrawer       *withdrawer      // if it withdraws the requests that get no final answer
	series           []*record.Edited // mostly the last one is edited
	requests, doubts int              // since that one was begun
	sent             int              // requests in all, which numbers their values
}

func (e *editor) query(matchers ...wire.Matcher) wire.Query {
	matchers = append(matchers, wire.Is("run", e.run+"-"+e.name), wire.Is("group", e.name))
	return wire.Query{Match: []wire.Selector{matchers}, Start: earliest, End: e.now + century}
}

func (e *editor) nextSeries() {
	times := make([]int64, editedSlots)
	for i := range times {
		times[i] = e.now - int64(editedSlots-i)*2*hour
	}
	labels := wire.FromMap(map[string]string{"run": e.run + "-" + e.name, "id": fmt.Sprint(len(e.series)), "group": e.name})
	e.series = append(e.series, record.NewEdited(e.tally, labels, times))
	e.requests, e.doubts = 0, 0
}

// step is the editor's client.
func (e *editor) step(ctx context.Context, r *rand.Rand) {
	if len(e.series) == 0 || e.doubts == maxDoubts || e.requests == maxRequests {
		e.nextSeries()
	}
	s := e.series[len(e.series)-1]
	if r.IntN(4) == 0 { // its samples have had time to move from memory into files
		s = pick(r, e.series)
	}
	first := r.IntN(editedSlots)
	end := first + 1 + r.IntN(editedSlots-first)
	if r.IntN(4) == 0 {
		first, end = 0, editedSlots
	}
	if r.IntN(3) == 0 { // the second answer may be remembered, and the third must not be
		root, from := pick(r, e.roots), r.IntN(editedSlots-3)
		until := from + r.IntN(4)
		for range 2 {
			e.refresh(ctx, root, s, from, until)
		}
		defer e.refresh(ctx, root, s, from, until)
	}
	e.change(ctx, r, s, first, end)
	if e.withdrawer != nil {
		e.withdrawer.deliverLate(ctx, r)
		if r.IntN(40) == 0 {
			e.withdrawer.crowd(ctx, r)
		}
	}

	short, cancel := context.WithTimeout(ctx, 2*time.Second) // so that edits go on while reads wait
	defer cancel()
	q := e.query(wire.Is("id", s.Labels.Get("id")))
	if r.IntN(3) == 0 {
		q = e.points(s)
	}
	e.read(short, pick(r, e.servers), q, s)
}

// refresh asks as a dashboard does: for all of a series' points, and whether it is among a label's values in some slots.
func (e *editor) refresh(ctx context.Context, server string, s *record.Edited, first, end int) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	name, id := "an editor's dashboard on "+server, s.Labels.Get("id")
	shown, o := e.postRangeQuery(ctx, server, e.points(s))
	if o.trailer != nil {
		var points []wire.Sample
		for _, line := range shown {
			points = append(points, line.Samples...)
		}
		s.Judge(name, points)
	}
	var ids []string
	q := e.query()
	q.Start, q.End = s.Times[first]-hour, s.Times[end]-1
	err := e.api.postListing(ctx, server+"/api/v1/label/id/values", q, &ids)
	if err == nil {
		s.JudgeListed(name, first, end, slices.Contains(ids, id))
		e.tally.Count("editors' dashboards", 1)
	}
	e.history.Info("editor's dashboard", "server", server, "series", s.Labels, "outcome", o.String(), "ids", ids, "error", err)
}

// points returns a query with a step on each slot, whose look-back reaches no other.
func (e *editor) points(s *record.Edited) wire.Query {
	selector := e.query(wire.Is("id", s.Labels.Get("id"))).Match[0]
	return wire.Query{PromQL: selector.String(), Start: s.Times[0], End: s.Times[editedSlots-1], Step: 2 * hour}
}

// change makes one request for the slots from first up to end, and repeats it only for a ticket.
func (e *editor) change(ctx context.Context, r *rand.Rand, s *record.Edited, first, end int) {
	e.requests++
	e.sent++
	kind, server, value := pick(r, []string{"write", "replace", "delete"}), pick(r, e.servers), float64(e.sent)
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	var answer receipt
	withdrawn := false
	changed, ids := []*record.Edited{s}, []string{s.Labels.Get("id")}
	switch {
	case kind == "delete":
		for r.IntN(4) == 0 { // which may lie in other shards
			other := pick(r, e.series)
			changed, ids = append(changed, other), append(ids, other.Labels.Get("id"))
		}
		q := e.query(wire.Is("id", ids...))
		q.Start, q.End, value = s.Times[first], s.Times[end-1], record.Absent
		if e.byCommand {
			answer = e.runEdit(ctx, r, "", append([]string{"delete", "--yes"}, q.Flags()...))
		} else {
			answer, withdrawn = e.send(ctx, r, server, deletion(q))
		}
	case kind == "replace" && e.byCommand:
		answer = e.runEdit(ctx, r, table(s.Labels, s.Times[first:end], value), []string{"import", "--replace", "-"})
	default:
		sent := wire.Series{Labels: s.Labels}
		for _, t := range s.Times[first:end] {
			sent.Samples = append(sent.Samples, wire.Sample{Time: t, Bits: math.Float64bits(value)})
		}
		header, body := wire.WriteV1([]wire.Series{sent})
		path := map[string]string{"write": "/api/v1/write", "replace": "/api/v1/admin/replace"}[kind]
		answer, withdrawn = e.send(ctx, r, server, request{path, header, body})
	}
	e.history.Info("edit", "kind", kind, "server", server, "series", s.Labels, "ids", ids, "first", first, "last", end-1,
		"value", value, "status", answer.status, "saved", answer.saved, "text", answer.text, "withdrawn", withdrawn)
	e.tally.Count(fmt.Sprintf("editors' %s requests with status %d", kind, answer.status), 1)

	switch {
	case kind == "write" && (answer.status == http.StatusNoContent || answer.status == http.StatusBadRequest):
		s.Write(first, end, value, answer.saved)
	case answer.status == http.StatusNoContent:
		for _, s := range changed {
			s.Edit(first, end, value)
		}
	default:
		mayRetry := answer.status == 0 || answer.status == http.StatusServiceUnavailable ||
			kind == "delete" && answer.status == http.StatusTooManyRequests || answer.lacksEpoch
		e.tally.Require(record.Answered, mayRetry, "a %s of %s got %d: %s", kind, s.Labels, answer.status, answer.text)
		note := (*record.Edited).Withdraw
		if !withdrawn {
			note = (*record.Edited).Doubt
			e.doubts++
		}
		for _, s := range changed {
			note(s, first, end, value)
		}
	}
}

// table returns CSV with one value at several times.
func table(labels wire.Labels, times []int64, value float64) string {
	lines, cell := []string{"labels,timestamp,value"}, strings.ReplaceAll(labels.String(), `"`, `""`)
	for _, t := range times {
		lines = append(lines, fmt.Sprintf(`"%s",%s,%.1f`, cell, time.UnixMilli(t).UTC().Format(time.RFC3339), value))
	}
	return strings.Join(lines, "\n")
}

// runEdit runs a command that may try all query servers. One that exits with 0 must have no later effect, like a 204.
func (c *checker) runEdit(ctx context.Context, r *rand.Rand, stdin string, args []string) receipt {
	cmd := c.command(ctx, append(args, serverFlags(r, c.servers)...)...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	c.tally.Count(fmt.Sprintf("sluice %s with exit status %d", args[0], cmd.ProcessState.ExitCode()), 1)
	if err != nil {
		return receipt{text: fmt.Sprintf("%v: %s", err, output)}
	}
	return receipt{status: http.StatusNoContent, text: string(output)}
}

func deletion(q wire.Query) request {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	return request{"/api/v1/admin/tsdb/delete_series", header, []byte(q.Form().Encode())}
}

func (e *editor) send(ctx context.Context, r *rand.Rand, server string, req request) (answer receipt, withdrawn bool) {
	if e.withdrawer != nil {
		return e.withdrawer.send(ctx, r, server, req)
	}
	answer = e.api.postWrite(ctx, server+req.path, req.header, req.body)
	server = pick(r, e.servers) // which issues any further ticket itself, so that no partition can void it
	for tickets := 0; answer.status == http.StatusPreconditionRequired && answer.ticket != "" && tickets < maxTickets; tickets++ {
		req.header.Set("X-Sluice-Ticket", answer.ticket)
		answer = e.api.postWrite(ctx, server+req.path, req.header, req.body)
	}
	return answer, false
}

// requireAdmin fails if a server refuses the editors' requests for their token. It deletes nothing that exists.
func (c *checker) requireAdmin(ctx context.Context) error {
	req := deletion((&editor{checker: c, name: "none"}).query())
	answer := c.api.postWrite(ctx, c.roots[0]+req.path, req.header, req.body)
	if answer.status == http.StatusUnauthorized || answer.status == http.StatusForbidden {
		return fmt.Errorf("the run deletes its own series, so it needs the admin token: %s", answer.text)
	}
	return nil
}

// read exports q, which selects just the given series, and judges them if the export is complete.
func (e *editor) read(ctx context.Context, server string, q wire.Query, series ...*record.Edited) outcome {
	name, shown := "an editor's export on "+server, map[string][]wire.Sample{}
	o := e.fetch(ctx, name, server, q, 0, func(s wire.Series) {
		shown[s.Labels.String()] = append(shown[s.Labels.String()], s.Samples...)
	})
	e.history.Info("editor's export", "server", server, "query", q.Flags(), "outcome", o.String())
	if o.trailer != nil {
		for _, s := range series {
			s.Judge(name, shown[s.Labels.String()])
		}
	}
	return o
}

// readEdited requires that nothing has come back to any edited series, however long ago its last edit was.
func (c *checker) readEdited(ctx context.Context, r *rand.Rand) error {
	for _, e := range c.editors {
		err := c.persist(ctx, "reading the edited series", func(ctx context.Context) outcome {
			return e.read(ctx, pick(r, c.roots), e.query(), e.series...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
