package admission

import (
	"context"
	"hash/maphash"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxTrials is how many waiting queries of each lane are tried as small ones at once. The work on a large one is lost.
const maxTrials = 2

// trials lets small queries pass those that wait for the cores.
//
// Dashboards repeat their queries. So an expression has one trial at a time, and after a failure none for a while.
// And a query that resembles one which was small has a lane of its own, where it never waits behind large queries' trials.
type trials struct {
	usual, promising *semaphore.Weighted
	// turns maps the trialKey of each expression that is on trial, or has just failed, to a channel that is closed after that.
	turns sync.Map
	// small has the shapes whose last query was small. A shape may displace another.
	small [1024]atomic.Uint64
}

// A trialKey stands for an expression, and the length of its range.
type trialKey struct {
	expression uint64
	span       int64
}

var trialSeed = maphash.MakeSeed()

func newTrials() *trials {
	return &trials{usual: semaphore.NewWeighted(maxTrials), promising: semaphore.NewWeighted(maxTrials)}
}

func keyOf(expression string, query Query) trialKey {
	return trialKey{maphash.String(trialSeed, expression), query.Request.End - query.Request.Start}
}

var quoted = regexp.MustCompile(`"[^"]*"`)

// shapeOf is the same for the queries of one panel, whichever feeder or device it shows.
func shapeOf(query Query) uint64 {
	return maphash.Comparable(trialSeed, keyOf(quoted.ReplaceAllLiteralString(query.PromQL, ""), query))
}

func (t *trials) note(shape uint64, isSmall bool) {
	if slot := &t.small[shape%uint64(len(t.small))]; isSmall {
		slot.Store(shape)
	} else {
		slot.CompareAndSwap(shape, 0)
	}
}

// try waits for a query's turn until ctx ends, and reports whether the query has ended in its trial.
func (t *trials) try(ctx context.Context, query Query, shape uint64) (ended bool) {
	key, over := keyOf(query.PromQL, query), make(chan struct{})
	for {
		earlier, isTaken := t.turns.LoadOrStore(key, over)
		if !isTaken {
			break
		}
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			return false
		}
	}
	passTurn := func() {
		t.turns.Delete(key)
		close(over)
	}
	lane := t.usual
	if t.small[shape%uint64(len(t.small))].Load() == shape {
		lane = t.promising
	}
	if lane.Acquire(ctx, 1) != nil {
		passTurn()
		return false
	}
	defer lane.Release(1)
	if ended = query.RunIfSmall(ctx); ended || ctx.Err() != nil {
		passTurn()
	} else {
		t.note(shape, false)
		time.AfterFunc(answerWait, passTurn)
	}
	return ended
}
