package query

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A recheck asks a quorum's two replicas again about a sample that only one has, when the third cannot decide.
// Sound replicas are alike at any one index of their log. Beside writes they never stand at one, so they are read
// in turn, and a look counts only if its replica has applied as much as the one before it had:
//
//	look:     lacker   holder   lacker   holder   lacker ...
//	applied:  40       42       43       43       45
//	sample:   -        yes      -        yes      -
//
// A write ends that by reaching the lacker, and a deletion or an expiry by reaching the holder. Either way the sample was saved
// at some time during the query, and it stays. If the two still differ after maxLooks, one of them is not sound.
//
// A replica that fails or does not catch up proves nothing, and the sample stays.
type recheck struct {
	lookups   [2]lookup // for what the data input lacks, and the second
	restUntil time.Time
}

// maxLooks is so many that a sample which is deleted and written again and again all but never looks like a difference that stays.
const maxLooks = 2 * maxTries

// findLasting returns a doubt in which the two inputs' replicas differ for good, if it finds one.
func (q *quorum) findLasting(key series.Key, doubts []doubt, decoder *chunk.Decoder) (_ doubt, found bool) {
	if q.isLabels() && q.run.req.topology.Synthetic.Series > 0 { // the label may be that of a generated series
		return doubt{}, false
	}
	members := [...]member{q.member(q.data), q.member(q.second())}
	for lacker := range members {
		own := slices.DeleteFunc(slices.Clone(doubts), func(d doubt) bool { return d.lacker != lacker })
		if len(own) == 0 || time.Now().Before(q.recheck.restUntil) {
			continue
		}
		l, began := &q.recheck.lookups[lacker], time.Now()
		lasting, isKnown := q.lookInTurn(l, members[lacker], members[1-lacker], key, own, decoder)
		if !isKnown {
			l.close()
			q.recheck.restUntil = restAfter(time.Since(began))
		} else if len(lasting) > 0 {
			return lasting[0], true
		}
	}
	return doubt{}, false
}

// lookInTurn returns those of the doubts that outlast maxLooks.
func (q *quorum) lookInTurn(l *lookup, lacker, holder member,
	key series.Key, doubts []doubt, decoder *chunk.Decoder,
) (_ []doubt, isKnown bool) {
	// The last look has seen all that the holder's stream had read ahead by then. So beside writes, most series need no new one.
	if l.isOn(lacker.node) {
		if lacked, answered := l.lacks(key, doubts, decoder, maxThirdWait); answered {
			doubts = lacked
		}
	}
	var applied uint64
	for looks, catchUps := 0, 0; looks < maxLooks && len(doubts) > 0; {
		next := [...]member{lacker, holder}[looks%2]
		req := q.req
		req.KnownEdit = stream.NoEditKnown
		l.open(q, req, next.node, 0)
		lacked, answered := l.lacks(key, doubts, decoder, maxThirdWait)
		if !answered || l.in.standing == nil || l.in.standing.History != next.History {
			return nil, false
		}
		if looks%2 == 0 {
			doubts = lacked
		} else {
			doubts = slices.DeleteFunc(doubts, func(d doubt) bool { return slices.Contains(lacked, d) })
		}
		switch now := l.in.standing.Applied; {
		case now >= applied || len(doubts) == 0:
			applied, looks, catchUps = now, looks+1, 0
		case catchUps < maxCatchUps && q.run.pause(catchUpPause<<catchUps):
			catchUps++
		default:
			return nil, false
		}
	}
	return doubts, true
}
