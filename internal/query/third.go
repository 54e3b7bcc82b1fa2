package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Reads go on without a third replica. So a run waits for third replicas for thirdPatience plus half of its time,
// and for maxThirdWait on end. One that is behind is asked maxCatchUps times, after pauses that double.
const (
	thirdPatience = 500 * time.Millisecond
	maxThirdWait  = 2 * time.Second
	catchUpPause  = 4 * time.Millisecond
	maxCatchUps   = 7
	// A third replica that could not decide is left alone for minRest, plus restPerWait times the wait for it.
	minRest     = time.Second
	restPerWait = 20
	// Its stream stays open for idlePerOpening times as long as opening it took, so that openings cannot use up the patience.
	idlePerOpening = 4
)

// A third is the replica that decides on a sample which only one of a quorum's two has. Mostly that is a new write.
// But a bug or bad memory may have given it to the one, or taken it from the other.
//
// If the third has the sample too, it stays. Otherwise it is left out, provided that both replicas which lack it have applied
// every entry that was saved before the query. One of them is sound, so that sample was never saved, or was written or deleted
// during the query. If the third is away or either stays behind, nothing tells it from a saved sample, and it stays.
//
// A Name counts as a sample at the end of its series.
type third struct {
	in     *input // open while the two differ often
	unused int    // records in which they have agreed since they last differed
	// used is when in last answered, and opening how long its first answer took.
	used    time.Time
	opening time.Duration
	// saved is an index of the log that covers every write from before the query, or 0 until it is needed.
	saved     uint64
	catchUps  int
	waited    time.Duration // since it last decided
	restUntil time.Time
}

// A doubt is the time of a sample that one of the two inputs lacks.
type doubt struct {
	at     int64
	lacker int // 0 for the data input, 1 for the second
}

var errThirdIsSlow = errors.New("the third replica is slow")

// asksThird reports whether a difference in this series goes to the third replica. Generated series differ on purpose.
func (q *quorum) asksThird(key series.Key) bool {
	isLabel := q.req.Content == stream.LabelNames || q.req.Content == stream.LabelValues
	return (isLabel || !key.Generated()) && !time.Now().Before(q.third.restUntil)
}

// noteAgreement closes the third's stream once reading on would cost more than opening it again.
// That is measured, since a long link or a listing of labels makes it dear.
func (t *third) noteAgreement() {
	if t.unused++; t.in != nil && t.unused%fetchCost == 0 && time.Since(t.used) > idlePerOpening*t.opening {
		t.close()
	}
}

func (t *third) close() {
	t.in.Close()
	t.in, t.opening = nil, 0
}

// outvote returns those of the doubts, which are in order, whose samples are to be left out. Unless it has
// reopened the inputs instead, the caller must move the cursor past them all.
func (q *quorum) outvote(key series.Key, doubts []doubt, decoder *chunk.Decoder) (_ []doubt, reopened bool) {
	t := &q.third
	t.unused = 0
	lone, answered := q.lackedByThird(key, doubts, decoder)
	if answered && (len(lone) == 0 || q.areCurrent(lone)) {
		if t.waited = 0; len(lone) > 0 {
			t.catchUps = 0
		}
		return lone, false
	}
	if answered && q.awaitCatchUp() {
		q.req.KnownEdit = ^q.expected.Token() // so that each replica says how far it is
		q.openInputs()
		return nil, true
	}
	t.close()
	*t = third{saved: t.saved, restUntil: time.Now().Add(minRest + restPerWait*t.waited)}
	return nil, false
}

// lackedByThird reads the third replica up to the last of the doubts, and returns those that it does not end.
func (q *quorum) lackedByThird(key series.Key, doubts []doubt, decoder *chunk.Decoder) (lone []doubt, answered bool) {
	t, in, began := &q.third, q.openThird(), time.Now()
	if in == nil {
		return nil, false
	}
	defer q.countWait(began)
	in.deadline = began.Add(q.run.patienceForThird())
	last := series.Cursor{Key: key, Time: doubts[len(doubts)-1].at}
	for len(doubts) > 0 {
		record, err := in.peek()
		if err != nil {
			return nil, false
		}
		if record == nil || last.Compare(record.First()) < 0 {
			break
		}
		if record.Kind() != stream.Progress && bytes.Equal(record.Key(), key) {
			held := chunk.Samples{Times: []int64{series.EndOfSeries}}
			if record.Kind() == stream.Piece {
				if held, err = record.Samples(decoder); err != nil {
					return nil, false
				}
			}
			doubts = slices.DeleteFunc(doubts, func(d doubt) bool {
				_, found := slices.BinarySearch(held.Times, d.at)
				return found
			})
		}
		if !last.Covers(record.Position()) {
			break
		}
		in.pop()
	}
	t.used = time.Now()
	t.opening = cmp.Or(t.opening, t.used.Sub(began))
	return doubts, true
}

// openThird returns the input of the replica that the two records at hand are not from, or nil if that is known to be away.
func (q *quorum) openThird() *input {
	t, route := &q.third, q.route
	route.Nodes = slices.DeleteFunc(slices.Clone(route.Nodes), func(node *topology.Node) bool {
		return node.Is(q.data.node) || node.Is(q.second().node)
	})
	if t.in != nil && slices.EqualFunc(t.in.hedge.Route.Nodes, route.Nodes, (*topology.Node).Is) {
		return t.in
	}
	t.close()
	if len(route.Nodes) == 0 || q.run.watch.isAway(route.Nodes[0]) {
		return nil
	}
	req := q.req
	if req.After = q.cursor; t.saved == 0 {
		req.MinEdit = 0 // it adds nothing, so it need not fetch an edit only to confirm a sample
	}
	q.run.racedReplica = true // a spare may go to that replica too, and all three may be opened again
	t.in = q.run.openInput(req, route, thirdRole)
	return t.in
}

// applied returns how far the data input's, the second and the third replica had come when their streams opened.
// It is nil unless all three have said so.
func (q *quorum) applied() []uint64 {
	a, b, c := q.data.standing, q.second().standing, q.third.in.standing
	if a == nil || b == nil || c == nil {
		return nil
	}
	return []uint64{a.Applied, b.Applied, c.Applied}
}

// mayVote reports whether the replicas' indexes count. An older release has none, and a replaced process is no replica any more.
func (q *quorum) mayVote(applied []uint64) bool {
	return !slices.Contains(applied, 0) && q.replaced(q.third.in, q.data) == nil && q.replaced(q.third.in, q.second()) == nil
}

// areCurrent reports whether the replicas that lack these samples had every saved write when their streams opened.
func (q *quorum) areCurrent(lone []doubt) bool {
	t, applied := &q.third, q.applied()
	if applied == nil || !q.mayVote(applied) {
		return false
	}
	if t.saved == 0 {
		t.saved = slices.Max(applied)
	}
	return applied[2] >= t.saved && !slices.ContainsFunc(lone, func(d doubt) bool { return applied[d.lacker] < t.saved })
}

// awaitCatchUp gives the replicas a moment, and reports whether to ask them again.
func (q *quorum) awaitCatchUp() bool {
	t, applied := &q.third, q.applied()
	pause := catchUpPause << t.catchUps
	switch {
	case applied == nil && q.req.KnownEdit == q.expected.Token():
		return true
	case applied != nil && !q.mayVote(applied) || t.catchUps == maxCatchUps || pause > q.run.patienceForThird():
		return false
	}
	t.catchUps++
	defer q.countWait(time.Now())
	q.run.pump.Flush()
	q.run.out.Worked()
	select {
	case <-time.After(pause):
		return true
	case <-q.run.ctx.Done():
		return false
	}
}

func (q *quorum) countWait(began time.Time) {
	waited := time.Since(began)
	q.third.waited += waited
	q.run.waitedForThirds += waited
}

func (r *run) patienceForThird() time.Duration {
	return min(thirdPatience+time.Since(r.began)/2-r.waitedForThirds, maxThirdWait)
}
