// Package verdict decides which samples of a write go into the log, so that applying it only adds them.
//
// A leader compares a write with its store on the goroutine of the call, while the log goes on:
//
//	log   ────────────┬─────────────────────┬──▶
//	      compared    base     rechecked    the write's entry
//	      with the store       by Pending
//
// The store had applied all entries through the base when the comparison began. It may also have shown parts of later
// ones, which does no harm: they are committed, and are checked again. An entry after the base matters in three ways.
//
//   - It adds a sample at the time of an accepted one. That one is then a repeat or a conflict, and is taken out.
//   - It deletes, replaces, hides or uncovers samples in the write's times. The verdict is then stale.
//   - It changes which series have numbers. The verdict is stale too, since its command names them.
//
// A verdict may thus rest on entries that are not committed. But its own entry follows them in one term of one leader,
// and is committed only if they are. So no sender may hear of a verdict before that, even if it accepts nothing.
package verdict

import (
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Verdict is a write or a replacement, less the samples that must not be added.
type Verdict struct {
	// Refusals are in the order of the batch's items. They include those that are batch.Deferred.
	Refusals []batch.Refusal
	// Cutoff is the time before which samples are refused.
	Cutoff int64
	// Deferred counts the items that were not compared, of so many Items.
	Deferred, Items int

	command  []byte
	maxBytes int         // of the command
	claims   []itemRange // one for each of its items
	newIDs   []series.ID // of its keys
	// times are those of all samples of the batch, also of the ones that were taken out.
	times piece.Range

	base       uint64
	isCompared atomic.Bool
	// missed bounds the times of the entries after the base that Pending has forgotten, and missedNumbers
	// says whether they have any new series. So a slow comparison of old samples outlasts any number of live writes.
	missed        piece.Range
	missedNumbers bool
}

func (v *Verdict) hasMissed() bool {
	return v.missed.Overlaps(v.times) || v.missedNumbers && len(v.newIDs) > 0
}

// An itemRange is the series and the times of an item.
type itemRange struct {
	id          series.ID
	day         uint32 // from series.MinTime on
	first, last uint32 // milliseconds in that day
	item        int32  // in the batch
}

var (
	noTimes  = piece.Range{Start: series.MaxTime + 1, End: series.MinTime - 1}
	allTimes = piece.Range{Start: series.MinTime, End: series.MaxTime}
)

func (c *itemRange) setTimes(first, last int64) {
	since := uint64(first - series.MinTime)
	c.day, c.first = uint32(since/uint64(chunk.Window)), uint32(since%uint64(chunk.Window))
	c.last = c.first + uint32(last-first)
}

// acceptedTimes bounds those of the command. A live call may have brought old samples, and deferred them.
func (v *Verdict) acceptedTimes() piece.Range {
	if len(v.claims) == v.Items {
		return v.times
	}
	times := noTimes
	for _, c := range v.claims {
		midnight := series.MinTime + int64(c.day)*chunk.Window
		times = times.Hull(piece.Range{Start: midnight + int64(c.first), End: midnight + int64(c.last)})
	}
	return times
}

// A Write is what a verdict is about.
type Write struct {
	// Command is a command.Write or a command.Replace. The verdict may change it.
	Command []byte
	// IDs are those of its items, and NewIDs those of its keys.
	IDs, NewIDs []series.ID
	Cutoff      int64
	// MaxBytes bounds the command, which may grow when a run loses samples. It is math.MaxInt if no log gets it.
	MaxBytes int
}

// Begin returns the sheet on which to compare a write with a store.
func (v *Verdict) Begin(w Write) (*Sheet, error) {
	v.Cutoff, v.Items = w.Cutoff, len(w.IDs)
	v.command, v.maxBytes, v.newIDs, v.times = w.Command, w.MaxBytes, w.NewIDs, noTimes
	v.claims = make([]itemRange, len(w.IDs))
	for i, id := range w.IDs {
		v.claims[i] = itemRange{id: id, item: int32(i)}
	}
	return v.newSheet()
}

// Command returns what to append to a log. Only version 5 has command.Accepted.
// A store compares any other kind again, and then finds nothing to refuse.
func (v *Verdict) Command(isVersion5 bool) []byte {
	if isVersion5 && command.KindOf(v.command) == command.Write {
		v.command[0] = byte(command.Accepted)
	}
	return v.command
}

// Size returns that of the command. It may shrink when the verdict is admitted.
func (v *Verdict) Size() int { return len(v.command) }

func (v *Verdict) replaces() bool { return command.KindOf(v.command) == command.Replace }

// DeferOverlaps defers the runs that an earlier item of the verdict could cut. Those may grow when they are cut,
// which makes the verdict stale. Unlike other causes of that, no entry that the store applies would end it.
func (v *Verdict) DeferOverlaps() error {
	if v.replaces() {
		return nil
	}
	var own marks
	defer own.release()
	own.reserve(len(v.claims))
	return v.revise(func(sheet *Sheet, index int, item *command.Item) error {
		if own.add(&v.claims[index]) && item.Value == nil {
			sheet.Defer(index)
		}
		return nil
	})
}

// SettleAlone compares the items with one another, as Pending.Admit would if no entry followed the base.
func (v *Verdict) SettleAlone() error {
	var own stretch
	defer own.marks.release()
	return new(Pending).takeOutClaimed(v, &own)
}
