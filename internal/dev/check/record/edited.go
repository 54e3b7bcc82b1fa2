package record

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// Absent is the value of a slot that holds no sample. No request sends it.
const Absent = 0

// An Edited series is written, replaced, deleted and read by one client, a request at a time. Every request
// sends a value of its own, so a value that is shown names the request that it came from.
type Edited struct {
	Labels wire.Labels
	Times  []int64 // ascending

	tally *Tally
	slots []editedSlot
}

type editedSlot struct {
	// answered holds what the answers so far may have left in the slot.
	answered []float64
	// doubted holds what requests without an answer would leave. They may take effect at any later time.
	doubted []float64
}

func (s *editedSlot) possible() []float64 { return slices.Concat(s.answered, s.doubted) }

// NewEdited returns a series that holds nothing yet.
func NewEdited(tally *Tally, labels wire.Labels, times []int64) *Edited {
	e := &Edited{Labels: labels, Times: times, tally: tally, slots: make([]editedSlot, len(times))}
	for i := range e.slots {
		e.slots[i].answered = []float64{Absent}
	}
	return e
}

// Doubt notes a request for the slots from first up to end that has no final answer. A deletion's value is Absent.
func (e *Edited) Doubt(first, end int, value float64) {
	for i := first; i < end; i++ {
		e.slots[i].doubted = append(e.slots[i].doubted, value)
	}
}

// Withdraw notes such a request once it is withdrawn. It may have taken effect by now, but cannot later.
func (e *Edited) Withdraw(first, end int, value float64) {
	for i := first; i < end; i++ {
		e.slots[i].answered = append(e.slots[i].answered, value)
	}
}

// Edit notes a replacement or deletion that has succeeded.
func (e *Edited) Edit(first, end int, value float64) {
	for i := first; i < end; i++ {
		e.slots[i].answered = []float64{value}
	}
}

// Write notes an ordinary write that has saved so many of its samples. It must have saved those whose slots were empty.
func (e *Edited) Write(first, end int, value float64, saved int) {
	least, most := 0, 0
	for i := first; i < end; i++ {
		possible := e.slots[i].possible()
		held := slices.DeleteFunc(slices.Clone(possible), func(v float64) bool { return v == Absent })
		if len(held) == 0 {
			least++
		}
		if len(held) < len(possible) {
			most++
		}
		switch {
		case saved == end-first:
			held = []float64{value}
		case saved > 0 && len(held) < len(possible):
			held = append(held, value)
		}
		slices.Sort(held)
		e.slots[i].answered = slices.Compact(held)
	}
	e.tally.Require(Rewritable, least <= saved && saved <= most,
		"%s: a write of %v to slots %d to %d saved %d samples, but %d to %d of them were empty",
		e.Labels, value, first, end-1, saved, least, most)
}

// Judge takes all the samples that a complete export has shown.
func (e *Edited) Judge(name string, shown []wire.Sample) {
	for i, time := range e.Times {
		value := float64(Absent)
		if len(shown) > 0 && shown[0].Time == time {
			value, shown = math.Float64frombits(shown[0].Bits), shown[1:]
		}
		possible := e.slots[i].possible()
		e.tally.Require(Revised, slices.Contains(possible, value),
			"%s: %s has %v in slot %d, where the record allows %v (0 is no sample)", name, e.Labels, value, i, possible)
	}
	if len(shown) > 0 {
		e.tally.Broken(Genuine, "%s: %s has a sample at %d", name, e.Labels, shown[0].Time)
	}
}

// JudgeListed takes whether a list has had the series, for a range that holds just the slots from first up to end.
func (e *Edited) JudgeListed(name string, first, end int, isListed bool) {
	may, must := false, false
	for i := first; i < end; i++ {
		possible := e.slots[i].possible()
		may = may || slices.ContainsFunc(possible, func(v float64) bool { return v != Absent })
		must = must || !slices.Contains(possible, Absent)
	}
	e.tally.Require(Revised, isListed && may || !isListed && !must,
		"%s: for slots %d to %d, %s is listed: %t, but the record has %+v", name, first, end-1, e.Labels, isListed, e.slots[first:end])
}
