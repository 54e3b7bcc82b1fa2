package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// A history is what clients have asked of a shard and been told. It judges what readers are shown.
// It knows nothing of logs or replicas. Every sample that is sent has a value of its own.
type history struct {
	mu  sync.Mutex
	ops map[point][]*op
	// attempts are those whose withdrawal was confirmed.
	attempts []withdrawal.Attempt
}

// An op is a write, a replacement or a deletion, as it concerns one point.
type op struct {
	kind  wire.Kind
	value float64
	began time.Time
	// ended is when it was answered, and seen when a reader was first shown its value. Either may be zero.
	ended, seen time.Time
	outcome     outcome
	// isForgiven says that an override may have given up what it has met.
	isForgiven bool
}

type outcome int

const (
	unknown outcome = iota // it is under way, or has failed
	saved
	refused
	// expired is a refusal too. But an earlier attempt may have been saved, and shows if the cutoff is taken back.
	expired
	// withdrawn means that it may have taken effect until it ended, but cannot any more.
	withdrawn
)

func (o *op) String() string {
	kind := map[wire.Kind]string{wire.Samples: "write", wire.Replace: "replace", wire.Delete: "delete"}[o.kind]
	const clock = "04:05.000000"
	return fmt.Sprintf("\n\t%s %v from %s to %s: %s", kind, o.value, o.began.Format(clock), o.ended.Format(clock),
		[...]string{"unknown", "saved", "refused", "expired", "withdrawn"}[o.outcome])
}

func (h *history) begin(p point, kind wire.Kind, value float64) *op {
	h.mu.Lock()
	defer h.mu.Unlock()
	o := &op{kind: kind, value: value, began: time.Now()}
	h.ops[p] = append(h.ops[p], o)
	return o
}

func (h *history) end(o *op, how outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	o.ended, o.outcome = time.Now(), how
}

func (h *history) endWithdrawn(o *op, attempt withdrawal.Attempt) {
	h.end(o, withdrawn)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.attempts = append(h.attempts, attempt)
}

func (h *history) withdrawnAttempts() []withdrawal.Attempt {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.attempts)
}

// forgive lets all that began from a time on be lost, as an operator does by an override.
func (h *history) forgive(since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, ops := range h.ops {
		for _, o := range ops {
			if o.outcome == saved && !o.began.Before(since) {
				o.outcome = unknown
			}
			o.isForgiven = o.isForgiven || o.ended.IsZero() || !o.ended.Before(since)
		}
	}
}

// mayBeReplaced reports whether a replacement at p may take effect from the given time on.
func (h *history) mayBeReplaced(p point, from time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.ops[p], func(o *op) bool { return o.kind == wire.Replace && !o.settledBefore(from) })
}

func (o *op) savedBefore(t time.Time) bool { return o.outcome == saved && o.ended.Before(t) }

func (o *op) endedBefore(t time.Time) bool { return !o.ended.IsZero() && o.ended.Before(t) }

// settledBefore reports whether o has had all its effect before a time.
func (o *op) settledBefore(t time.Time) bool {
	return o.savedBefore(t) || o.outcome == withdrawn && o.ended.Before(t)
}

// precedes reports whether o cannot take effect after edit. A write that has failed may still take effect
// later, but not behind an edit that began after the failure. And none takes effect twice.
func (o *op) precedes(edit *op) bool {
	return o.endedBefore(edit.began) || !o.seen.IsZero() && o.seen.Before(edit.began)
}

// judge says what is wrong with a reading of the samples from cutoff on, which began at the given time and ends now.
func (h *history) judge(shown map[point]float64, cutoff int64, began time.Time) error {
	return h.judgeSome(func(p point) bool { return p.time >= cutoff }, shown, began)
}

// judgeSome is judge for a reading of some points.
func (h *history) judgeSome(isRead func(point) bool, shown map[point]float64, began time.Time) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for p := range shown {
		if h.ops[p] == nil && p.series != fillerName {
			return fmt.Errorf("%v was never written", p)
		}
	}
	for p, ops := range h.ops {
		value, held := shown[p]
		if problem := judgePoint(ops, value, held, began); problem != "" && isRead(p) {
			return fmt.Errorf("%v shows %v (held: %t), but %s, after %v", p, value, held, problem, ops)
		}
	}
	return nil
}

func judgePoint(ops []*op, value float64, held bool, began time.Time) (problem string) {
	var source *op
	if held {
		i := slices.IndexFunc(ops, func(o *op) bool { return o.kind != wire.Delete && o.value == value })
		if i < 0 || ops[i].outcome == refused {
			return "that was never sent, or was refused"
		}
		if source = ops[i]; source.seen.IsZero() {
			source.seen = time.Now()
		}
	}
	for _, o := range ops {
		deletes := func(edit *op) bool { return edit.kind == wire.Delete && !edit.endedBefore(o.began) }
		if !held && o.kind == wire.Samples && o.outcome == refused && o.ended.Before(began) && !o.isForgiven && !slices.ContainsFunc(ops, deletes) {
			return fmt.Sprintf("%v was refused for another value", o.value)
		}
		if o == source || !o.savedBefore(began) {
			continue
		}
		if held && o.kind != wire.Samples && source.precedes(o) {
			return "that was deleted or replaced"
		}
		// A saved value gives way only to an edit that had not yet returned, with whatever outcome, when the value was sent.
		// It gives way to nothing only by a deletion.
		undone := slices.ContainsFunc(ops, func(edit *op) bool {
			undoes := edit.kind == wire.Delete || edit.kind == wire.Replace && held
			return undoes && edit != o && edit.outcome != refused && !edit.endedBefore(o.began)
		})
		if o.kind != wire.Delete && !undone {
			return fmt.Sprintf("%v was saved", o.value)
		}
	}
	return ""
}

// Its peers may not have recovered in that history yet, and would take their own disks for old.
func TestAnEmptyLogBringsNoRecoveriesIntoItsStoresHistory(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		empty := raft.NewState(true)
		empty.Joined = s.live(B).session.Load().view.Load().Joined
		s.goOnWithout(C)
		s.settle(A, B)
		s.crash(A, B)
		s.replaceFolder(B, datadir.LogDir, nil)
		s.must(wal.Create(logOptions(s.machines[B].disk, s.topology, s.machines[B].node), empty))
		s.start(B)
		if v := s.live(B).session.Load().view.Load(); v.History.ID.IsFounding() || v.Joined != [raft.Size]uint64{} {
			s.t.Errorf("in the history %x, it tells of recoveries in the terms %v", v.History.ID, v.Joined)
		}
	})
}
