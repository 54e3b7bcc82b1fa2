package verdict

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Sheet is one pass over a verdict's command. Next yields the items. One that may meet
// a saved sample is opened, compared, and then settled or deferred. The others stay.
type Sheet struct {
	verdict *Verdict
	items   itemReader
	fates   []fate            // of the items so far
	rests   map[int]batch.Run // of those that are cut
	// growth bounds what those add to the command.
	growth    int
	isChanged bool
	refusals  []batch.Refusal // by the command's items

	open    Case
	encoder batch.Encoder
	scratch []byte
}

// A fate is what a sheet does to an item.
type fate uint8

const (
	stays fate = iota
	cut
	dropped
	deferred
)

var sheets = sync.Pool{New: func() any { return &Sheet{rests: make(map[int]batch.Run)} }}

func (v *Verdict) newSheet() (*Sheet, error) {
	s := sheets.Get().(*Sheet)
	s.verdict, s.fates, s.growth, s.isChanged, s.refusals = v, s.fates[:0], 0, false, s.refusals[:0]
	return s, s.items.ResetUnnumbered(v.command)
}

// revise makes a further pass over the verdict's items.
func (v *Verdict) revise(visit func(sheet *Sheet, index int, item *command.Item) error) error {
	sheet, err := v.newSheet()
	if err != nil {
		return err
	}
	for {
		items, first, err := sheet.Next()
		if err != nil || len(items) == 0 {
			return errors.Join(err, sheet.Finish())
		}
		for i := range items {
			if err := visit(sheet, first+i, &items[i]); err != nil {
				return err
			}
		}
	}
}

// GroupItems is the most that Next returns.
const GroupItems = head.WarmSeries

// An itemReader reads a command a group at a time.
type itemReader struct {
	command.Reader
	group [GroupItems]command.Item
}

// each calls visit for all items of a command.
func (r *itemReader) each(cmd []byte, visit func(index int, item *command.Item) error) error {
	if err := r.ResetUnnumbered(cmd); err != nil {
		return err
	}
	for index := 0; ; {
		items, err := r.Read(r.group[:])
		if err != nil || len(items) == 0 {
			return err
		}
		for i := range items {
			if err := visit(index, &items[i]); err != nil {
				return err
			}
			index++
		}
	}
}

// Next returns the next items, which are valid until the next call, and the index of the first. They are none at the end.
// In a verdict's first pass, each run and each sample before the cutoff must be opened.
func (s *Sheet) Next() (items []command.Item, first int, err error) {
	items, err = s.items.Read(s.items.group[:])
	v, first := s.verdict, len(s.fates)
	if err != nil || first+len(items) > len(v.claims) {
		return nil, 0, command.ErrMalformed
	}
	times, claims := v.times, v.claims[first:][:len(items)]
	for i := range items {
		if t := items[i].Time; items[i].Value != nil {
			claims[i].setTimes(t, t)
			times.Start, times.End = min(times.Start, t), max(times.End, t)
		}
	}
	v.times, s.fates = times, append(s.fates, make([]fate, len(items))...)
	return items, first, nil
}

// Open returns the case of an item, which is valid until the next call. Its expired samples are settled already.
func (s *Sheet) Open(index int, item *command.Item) (*Case, error) {
	c, v := &s.open, s.verdict
	span, err := c.load(index, item, v.Cutoff)
	if err != nil {
		return nil, err
	}
	if item.Value == nil {
		v.claims[index].setTimes(span.Start, span.End)
		v.times = v.times.Hull(span)
	}
	if c.expired.Count > 0 { // any new cutoff may be an earlier one
		v.times = v.times.Hull(piece.Range{Start: series.MinTime, End: span.Start})
	}
	return c, nil
}

// Settle accepts the samples that are left of the open case. It defers the item if those would make
// the command too large. The first run may always grow, or a full batch might never get anywhere.
func (s *Sheet) Settle() {
	c := &s.open
	switch {
	case c.samples.Len() == c.count:
		return
	case c.samples.Len() == 0:
		s.fates[c.index] = dropped
	default:
		rest := s.encoder.Run(c.samples)
		growth := max(len(rest.Data)+lengthBytes-c.runBytes, 0)
		if growth > 0 && s.growth > 0 && len(s.verdict.command)+s.growth+growth > s.verdict.maxBytes {
			s.Defer(c.index)
			return
		}
		rest.Data = bytes.Clone(rest.Data)
		s.fates[c.index], s.rests[c.index], s.growth = cut, rest, s.growth+growth
	}
	s.isChanged = true
	if c.expired.Count > 0 {
		s.refusals = append(s.refusals, c.expired)
	}
	if c.conflicts.Count > 0 {
		s.refusals = append(s.refusals, c.conflicts)
	}
}

// lengthBytes is what the length of a run may grow by.
const lengthBytes = 2

// Defer leaves an item undecided.
func (s *Sheet) Defer(index int) { s.fates[index], s.isChanged = deferred, true }

// Finish changes the verdict. The sheet may not be used afterwards.
func (s *Sheet) Finish() (err error) {
	if s.isChanged {
		s.deferOvertakers()
		s.noteRefusals()
		err = s.rewrite()
	}
	s.verdict.isCompared.Store(true)
	s.verdict = nil
	clear(s.rests)
	sheets.Put(s)
	return err
}

// deferOvertakers defers the items that could take the place of an earlier, deferred one.
func (s *Sheet) deferOvertakers() {
	first := slices.Index(s.fates, deferred)
	if first < 0 || !slices.ContainsFunc(s.fates[first:], func(f fate) bool { return f <= cut }) {
		return
	}
	var undecided marks
	defer undecided.release()
	undecided.reserve(len(s.fates) - first)
	for i := first; i < len(s.fates); i++ {
		if c := &s.verdict.claims[i]; s.fates[i] == deferred || s.fates[i] <= cut && undecided.overlap(c) {
			s.fates[i] = deferred
			undecided.add(c)
		}
	}
}

// noteRefusals joins the sheet's refusals to the verdict's.
func (s *Sheet) noteRefusals() {
	v := s.verdict
	all := slices.DeleteFunc(v.Refusals, func(r batch.Refusal) bool { return s.defers(r.Item) }) // it will be refused again
	for _, r := range s.refusals {
		if s.fates[r.Item] != deferred {
			r.Item = int(v.claims[r.Item].item)
			all = append(all, r)
		}
	}
	for i, f := range s.fates {
		if f == deferred {
			all = batch.AppendDeferred(all, int(v.claims[i].item))
			v.Deferred++
		}
	}
	slices.SortStableFunc(all, func(a, b batch.Refusal) int { return cmp.Compare(a.Item, b.Item) })
	v.Refusals = all[:0]
	for _, r := range all {
		if n := len(v.Refusals) - 1; n >= 0 && v.Refusals[n].Item == r.Item && v.Refusals[n].Reason == r.Reason {
			v.Refusals[n].Count, v.Refusals[n].Time = v.Refusals[n].Count+r.Count, min(v.Refusals[n].Time, r.Time)
		} else {
			v.Refusals = append(v.Refusals, r)
		}
	}
}

// defers reports whether the sheet defers an item of the batch.
func (s *Sheet) defers(item int) bool {
	i, found := slices.BinarySearchFunc(s.verdict.claims, item, func(c itemRange, item int) int { return int(c.item) - item })
	return found && s.fates[i] == deferred
}

// rewrite leaves in the verdict's command and claims only what is accepted.
func (s *Sheet) rewrite() error {
	v := s.verdict
	w := command.NewWriter(s.scratch[:0], command.KindOf(v.command), s.items.Generation, s.items.Keys)
	kept := v.claims[:0]
	err := s.items.each(v.command, func(i int, item *command.Item) error {
		if s.fates[i] > cut {
			return nil
		}
		kept = append(kept, v.claims[i])
		if s.fates[i] == cut {
			item.Run = s.rests[i]
		}
		w.AddUnnumbered(item)
		return nil
	})
	s.scratch = w.Bytes()
	v.command, v.claims = bytes.Clone(s.scratch), kept
	return err
}
