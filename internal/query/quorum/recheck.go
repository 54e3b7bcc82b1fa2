package quorum

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A recheck asks a reader's two replicas again about a sample that only one has, when the third cannot decide.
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
// A replica that fails or does not catch up proves nothing. The read then waits for it or for the third, as for a shard.
type recheck struct {
	lookups [2]lookup // for what the data input lacks, and the second
	// waitsSince is when the read began to wait for the replicas to agree on the series waitsAt. It is zero while it does not wait.
	waitsSince time.Time
	waitsAt    series.Key
}

// maxLooks is so many that a sample which is deleted and written again and again all but never looks like a difference that stays.
const maxLooks = 2 * maxTries

func (r *recheck) waitsIn(key series.Key) bool {
	return !r.waitsSince.IsZero() && bytes.Equal(key, r.waitsAt)
}

// awaitAgreement opens the inputs again, since one of them may have failed or been split, or fails once the shard has been waited for.
func (q *Reader) awaitAgreement(key series.Key, open discrepancy) error {
	r := &q.recheck
	if !r.waitsIn(key) {
		r.waitsSince, r.waitsAt = time.Now(), slices.Clone(key)
	} else if waited := time.Since(r.waitsSince); waited >= q.group.ShardWait {
		message := fmt.Sprintf("waited %v for two replicas of shard %d that agree (%s)", waited.Round(minExclusion), q.shard, q.describe(key, open))
		return &fault.Error{Code: fault.ShardUnavailable, Message: message, Shards: []int{q.shard}}
	} else {
		q.group.Run.Pause(minExclusion)
	}
	q.openInputs()
	return nil
}

// findOpen returns a discrepancy on which the two inputs' replicas do not come to agree, or nil. isLasting says that they differ for good.
func (q *Reader) findOpen(key series.Key, discrepancies []discrepancy, decoder *chunk.Decoder) (_ *discrepancy, isLasting bool) {
	if q.isLabels() && q.group.QueryTopology.Synthetic.Series > 0 { // the label may be that of a generated series
		return nil, false
	}
	members := [...]member{q.member(q.data), q.member(q.second())}
	for lacker := range members {
		own := slices.DeleteFunc(slices.Clone(discrepancies), func(d discrepancy) bool { return d.lacker != lacker })
		if len(own) == 0 {
			continue
		}
		l, first := &q.recheck.lookups[lacker], own[0]
		lasting, isKnown := q.lookInTurn(l, members[lacker], members[1-lacker], key, own, decoder)
		if !isKnown {
			l.close()
			return &first, false
		}
		if len(lasting) > 0 {
			return &lasting[0], true
		}
	}
	return nil, false
}

// lookInTurn returns those of the discrepancies that outlast maxLooks.
func (q *Reader) lookInTurn(l *lookup, lacker, holder member,
	key series.Key, discrepancies []discrepancy, decoder *chunk.Decoder,
) (_ []discrepancy, isKnown bool) {
	// The last look has seen all that the holder's stream had read ahead by then. So beside writes, most series need no new one.
	if l.isOn(lacker.node) {
		if lacked, answered := l.lacks(key, discrepancies, decoder, maxThirdWait); answered {
			discrepancies = lacked
		}
	}
	var applied uint64
	for looks, catchUps := 0, 0; looks < maxLooks && len(discrepancies) > 0; {
		next := [...]member{lacker, holder}[looks%2]
		req := q.req
		req.KnownEdit = stream.NoEditKnown
		l.open(q, req, next.node, 0)
		lacked, answered := l.lacks(key, discrepancies, decoder, maxThirdWait)
		if !answered || l.in.Standing() == nil || l.in.Standing().History != next.History {
			return nil, false
		}
		if looks%2 == 0 {
			discrepancies = lacked
		} else {
			discrepancies = slices.DeleteFunc(discrepancies, func(d discrepancy) bool { return slices.Contains(lacked, d) })
		}
		switch now := l.in.Standing().Applied; {
		case now >= applied || len(discrepancies) == 0:
			applied, looks, catchUps = now, looks+1, 0
		case catchUps < maxCatchUps && q.group.Run.Pause(catchUpPause<<catchUps):
			catchUps++
		default:
			return nil, false
		}
	}
	return discrepancies, true
}
