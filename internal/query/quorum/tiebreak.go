package quorum

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Reads go on without a third replica. So a Group waits for third replicas for thirdPatience plus half of its time,
// and for maxThirdWait on end. One that is behind is asked maxCatchUps times, after pauses that double.
const (
	thirdPatience = 500 * time.Millisecond
	maxThirdWait  = 2 * time.Second
	catchUpPause  = 4 * time.Millisecond
	maxCatchUps   = 7
	// A replica that could not decide is left alone for minRest, plus restPerWait times the wait for it.
	minRest     = time.Second
	restPerWait = 20
)

// A tiebreaker is the third replica of a shard. It decides on a sample which only one of the other two has. Mostly that is a new write.
// But a bug or bad memory may have given it to the one, or taken it from the other.
//
// If the third has the sample too, it stays. Otherwise it is left out, provided that both replicas which lack it have applied
// every entry that was saved before the query. One of them is sound, so that sample was never saved, or was written or deleted
// during the query. If the third is away or either stays behind, the two must come to agree (recheck.go).
// Two that do not agree cannot tell an extra sample from a lost one. The read then waits for the third, or fails.
// So a sample that only one replica keeps is never shown, and is never left out without a vote.
//
// A Name counts as a sample at the end of its series.
type tiebreaker struct {
	lookup
	// saved is an index of the log that covers every write from before the query, or 0 until it is needed.
	saved     uint64
	catchUps  int
	waited    time.Duration // since it last decided
	restUntil time.Time
}

// A discrepancy is a sample that one of the two inputs lacks.
type discrepancy struct {
	at     int64
	lacker int // 0 for the data input, 1 for the second
}

// mustAgree reports whether a difference in this series needs a reason. Generated series differ on purpose.
func (q *Reader) mustAgree(key series.Key) bool { return q.isLabels() || !key.Generated() }

func (q *Reader) isLabels() bool {
	return q.req.Content == stream.LabelNames || q.req.Content == stream.LabelValues
}

// judge returns those of the discrepancies, which are in order, whose samples are to be left out. Unless it has
// reopened the inputs instead, the caller must move the cursor past them all.
func (q *Reader) judge(key series.Key, discrepancies []discrepancy, decoder *chunk.Decoder) (out []discrepancy, reopened bool, _ error) {
	defer func() {
		if !reopened {
			q.recheck.waitsSince = time.Time{}
		}
	}()
	patience := q.group.patienceForThird()
	if q.recheck.waitsIn(key) {
		patience, q.third.restUntil = maxThirdWait, time.Time{}
	}
	if !time.Now().Before(q.third.restUntil) {
		if out, reopened, decided := q.outvote(key, discrepancies, decoder, patience, false); decided {
			return out, reopened, nil
		}
	}
	open, isLasting := q.findOpen(key, discrepancies, decoder)
	if open == nil {
		return nil, false, nil
	}
	if !isLasting {
		return nil, true, q.awaitAgreement(key, *open)
	}
	patience = q.group.ShardWait + maxThirdWait
	if out, reopened, decided := q.outvote(key, discrepancies, decoder, patience, true); decided {
		return out, reopened, nil
	}
	return nil, false, fault.New(fault.Internal, "%s, and no third replica can say which is right; "+
		"see the runbook for SluiceReplicasDiffer", q.describe(key, *open))
}

func (q *Reader) describe(key series.Key, d discrepancy) string {
	nodes, what := [...]*topology.Node{q.data.Node(), q.second().Node()}, fmt.Sprintf("a sample of %s at %d", key, d.at)
	if q.isLabels() {
		what = "a label"
	} else if d.at == series.EndOfSeries {
		what = fmt.Sprint("the series ", key)
	}
	return fmt.Sprintf("%s has %s that %s lacks", nodes[1-d.lacker].Name, what, nodes[d.lacker].Name)
}

// outvote is judge by the third replica alone. If it is needed, the read waits for it as for a shard.
func (q *Reader) outvote(key series.Key, discrepancies []discrepancy, decoder *chunk.Decoder, patience time.Duration, isNeeded bool) (_ []discrepancy, reopened, decided bool) {
	t, began := &q.third, time.Now()
	var lone []discrepancy
	answered := q.turnToThird(isNeeded)
	if answered {
		lone, answered = t.lacks(key, discrepancies, decoder, patience)
		q.countWait(began)
	}
	mayVote := answered && q.mayVote()
	if mayVote && (len(lone) == 0 || q.areCurrent(lone)) {
		if t.waited, t.restUntil = 0, (time.Time{}); len(lone) > 0 {
			t.catchUps = 0
		}
		return lone, false, true
	}
	if (mayVote || answered && isNeeded) && q.awaitCatchUp(patience-time.Since(began)) {
		q.req.KnownEdit = stream.NoEditKnown
		q.openInputs()
		return nil, true, true
	}
	t.close()
	*t = tiebreaker{saved: t.saved, restUntil: restAfter(t.waited)}
	return nil, false, false
}

// turnToThird puts the input on the replica that the two records at hand are not from, unless that is known to be away.
func (q *Reader) turnToThird(isNeeded bool) bool {
	i := slices.IndexFunc(q.route.Nodes, func(node *topology.Node) bool { return !node.Is(q.data.Node()) && !node.Is(q.second().Node()) })
	if i < 0 {
		return false
	}
	node, req := q.route.Nodes[i], q.req
	if q.third.saved == 0 {
		req.MinEdit = 0 // it adds nothing, so it need not fetch an edit only to confirm a sample
	}
	switch {
	case isNeeded:
		q.third.open(q, req, node, q.group.ShardWait)
	case q.third.isOn(node):
	case q.group.Server.Health.IsSilent(time.Now(), node):
		return false
	default:
		q.third.open(q, req, node, 0)
	}
	return true
}

// applied returns how far the data input's, the second and the third replica had come when their streams opened.
// It is nil unless all three have said so.
func (q *Reader) applied() []uint64 {
	a, b, c := q.data.Standing(), q.second().Standing(), q.third.in.Standing()
	if a == nil || b == nil || c == nil {
		return nil
	}
	return []uint64{a.Applied, b.Applied, c.Applied}
}

// mayVote reports whether the third could be paired with each of the two.
func (q *Reader) mayVote() bool {
	return !slices.ContainsFunc([]Input{q.data, q.second()}, func(in Input) bool {
		stale, _ := findStale(q.shard, q.member(in), q.member(q.third.in))
		return stale != nil
	})
}

// areCurrent reports whether the replicas that lack these samples had every saved write when their streams opened.
func (q *Reader) areCurrent(lone []discrepancy) bool {
	t, applied := &q.third, q.applied()
	if applied == nil {
		return false
	}
	if t.saved == 0 {
		t.saved = slices.Max(applied)
	}
	return applied[2] >= t.saved && !slices.ContainsFunc(lone, func(d discrepancy) bool { return applied[d.lacker] < t.saved })
}

// awaitCatchUp gives the replicas a moment, also to hear of a new voter, and reports whether to ask them again.
func (q *Reader) awaitCatchUp(patience time.Duration) bool {
	t, applied := &q.third, q.applied()
	pause := catchUpPause << t.catchUps
	switch {
	case applied == nil && q.req.KnownEdit == q.expected.Token():
		return true
	case t.catchUps == maxCatchUps || pause > patience:
		return false
	}
	t.catchUps++
	defer q.countWait(time.Now())
	return q.group.Run.Pause(pause)
}

func restAfter(waited time.Duration) time.Time { return time.Now().Add(minRest + restPerWait*waited) }

func (q *Reader) countWait(began time.Time) {
	waited := time.Since(began)
	q.third.waited += waited
	q.group.waitedForThirds += waited
}

func (g *Group) patienceForThird() time.Duration {
	return min(thirdPatience+time.Since(g.Began)/2-g.waitedForThirds, maxThirdWait)
}
