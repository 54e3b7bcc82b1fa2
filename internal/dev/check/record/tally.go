package record

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// A Promise is something that the manual says always holds.
type Promise string

// The promises that are checked.
const (
	Kept       Promise = "a saved sample is in every later export"
	Unchanged  Promise = "a saved sample keeps its bits"
	Once       Promise = "no sample comes twice"
	Ordered    Promise = "series come in label order, samples in time order"
	Genuine    Promise = "only what was sent and asked for is shown"
	Refused    Promise = "a refused value is never saved or shown"
	Answered   Promise = "a write's answer says what was saved"
	Resampled  Promise = "step and agg give Prometheus's points"
	Evaluated  Promise = "PromQL gives the points that the saved samples make"
	Trailed    Promise = "a trailer's counts and checksum are right"
	Explicit   Promise = "a response ends in a trailer or fails visibly"
	Gaps       Promise = "partial results are opt-in, and name their gaps exactly"
	Resumed    Promise = "a resumed export has no gap or duplicate"
	Reference  Promise = "generated data matches the single-node reference"
	Available  Promise = "exports go on around one bad node of a tier or shard"
	Recovers   Promise = "nodes and exports recover once faults end"
	Budget     Promise = "no node crashes or passes its memory cap"
	Freed      Promise = "cancellation frees every tier in time"
	Fair       Promise = "a refused query keeps its place"
	Listed     Promise = "a listing has every saved series, once and in order"
	Expires    Promise = "what lies before the retention cutoff is refused, and counted"
	Revised    Promise = "a deletion or replacement shows in every later export, and nothing else goes"
	Rewritable Promise = "a deleted range takes writes again, and a saved value refuses them"
	Mended     Promise = "the scrub finds flipped bits, and they are mended"
	Guarded    Promise = "a request without a valid token is refused"
	Published  Promise = "a folder with a manifest holds one whole export, and nothing else"
	Writable   Promise = "writes go on with one replica of each shard away or restarting"
	Restored   Promise = "backups restore to what the last one held"
	Sole       Promise = "a second process of a replica's name is refused"
	Withdrawn  Promise = "a withdrawn request is refused, whenever and wherever it arrives"
	Readable   Promise = "a bucket keeps its manifest, and *.parquet is its files or meets a guard"
	Unready    Promise = "a replica that knows of damage is not ready"
	Grown      Promise = "a split finishes through faults and interruptions"
	Revoked    Promise = "every server takes a new token, and none takes a revoked one"
)

// Promises lists them all.
func Promises() []Promise {
	return []Promise{
		Kept, Unchanged, Once, Ordered, Genuine, Refused, Answered, Resampled, Evaluated, Trailed,
		Explicit, Gaps, Resumed, Reference, Available, Recovers, Budget, Freed, Fair, Listed, Expires,
		Revised, Rewritable, Mended, Guarded, Published, Writable, Restored, Sole, Withdrawn, Readable, Unready,
		Grown, Revoked,
	}
}

// examplesKept is how many violations of a promise are described. The rest are only counted.
const examplesKept = 20

// A Verdict is how one promise has fared.
type Verdict struct {
	Checks, Violations int64
	Examples           []string
}

// A Tally collects verdicts and counts events. It is safe for concurrent use.
type Tally struct {
	history  *slog.Logger
	mu       sync.Mutex
	verdicts map[Promise]*Verdict
	events   map[string]int64
}

// NewTally returns a tally that also writes violations to the history.
func NewTally(history *slog.Logger) *Tally {
	t := &Tally{history: history, verdicts: map[Promise]*Verdict{}, events: map[string]int64{}}
	for _, p := range Promises() {
		t.verdicts[p] = &Verdict{}
	}
	return t
}

// Checked notes that promises were put to the test n times.
func (t *Tally) Checked(n int, promises ...Promise) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range promises {
		t.verdicts[p].Checks += int64(n)
	}
}

// Broken notes a violation.
func (t *Tally) Broken(p Promise, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.verdicts[p]
	if v.Violations++; len(v.Examples) < examplesKept {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
		t.history.Error("violation", "promise", p, "evidence", v.Examples[len(v.Examples)-1])
	}
}

// Require checks a promise once, and notes a violation unless it held.
func (t *Tally) Require(p Promise, held bool, format string, args ...any) {
	t.Checked(1, p)
	if !held {
		t.Broken(p, format, args...)
	}
}

// Verdict returns how a promise has fared so far.
func (t *Tally) Verdict(p Promise) Verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := *t.verdicts[p]
	v.Examples = slices.Clone(v.Examples)
	return v
}

// Count adds n to the count of an event.
func (t *Tally) Count(event string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.events[event] += int64(n)
}

// Events returns the counts so far.
func (t *Tally) Events() map[string]int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.events)
}
