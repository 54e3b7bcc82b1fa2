package store

import (
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// What steps add to a memtable's replayCost, in live samples.
const (
	keyCost        = 20
	runCost        = 10
	savedCost      = 10  // to read what memtables hold
	fileCost       = 100 // to read what a segment holds
	samplesPerCost = 8   // in a run
	bytesPerCost   = 16  // to read the log
)

// A writer applies one Write or Replace.
//
// Applying a command again changes nothing, and meets the same refusals. So a writer
// that fails midway, because a file cannot be read, need not undo anything.
type writer struct {
	store   *Store
	view    *view
	active  *memtable
	replace bool
	item    int
	result  Result

	// sealed bounds the times of all segments, and uncovered those that machine.newest leaves out.
	sealed, uncovered piece.Range
	// These are made when the first sample has to be compared with saved ones.
	saved   *reader
	finders []*table.Finder

	*writerScratch
}

type writerScratch struct {
	commands command.Reader
	items    [head.WarmSeries]command.Item
	numbers  [head.WarmSeries]uint64
	ids      []series.ID
	runs     batch.Decoder
	head     head.Scratch
	one, new chunk.Samples
}

var writerScratches = sync.Pool{New: func() any { return new(writerScratch) }}

func (s *Store) newWriter() (*writer, error) {
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	s.touch()
	w := &writer{store: s, view: v, active: v.active, writerScratch: writerScratches.Get().(*writerScratch)}
	w.measureSegments()
	return w, nil
}

func (w *writer) measureSegments() {
	w.sealed, w.uncovered = noTimes, noTimes
	for _, f := range w.view.Segments {
		w.sealed = w.sealed.Hull(f.Times)
		if !f.covered.Load() {
			w.uncovered = w.uncovered.Hull(f.Times)
		}
	}
}

func (w *writer) close() {
	w.active.bytes.Store(w.active.samples.Bytes() + w.active.series.Bytes())
	w.view.release()
	writerScratches.Put(w.writerScratch)
}

func (w *writer) apply(index uint64, cmd []byte) (Result, error) {
	state := &w.store.machine.state
	w.replace = command.KindOf(cmd) == command.Replace
	w.active.replayCost += 1 + int64(len(cmd))/bytesPerCost
	if err := w.commands.Reset(cmd); err != nil {
		return Result{}, err
	}
	w.result.Stale = w.commands.Generation != state.Generation
	if !w.result.Stale {
		if err := w.numberKeys(); err != nil {
			return Result{}, err
		}
	}

	w.active.mu.Lock()
	defer w.active.mu.Unlock()
	if !w.result.Stale {
		if err := w.addItems(); err != nil {
			return Result{}, err
		}
	}
	if w.replace {
		state.LastEdit, w.active.edit, w.active.overrides = index, index, index
	}
	return w.result, nil
}

// numberKeys gives the command's keys their numbers: the next free one, unless the series has one by now.
func (w *writer) numberKeys() error {
	s, keys := w.store, w.commands.Keys
	if len(keys) == 0 {
		return nil
	}
	w.ids = w.ids[:0]
	for _, key := range keys {
		w.ids = append(w.ids, s.hasher.ID(key))
	}
	numbers := slices.Grow(w.commands.Numbers, len(keys))[:len(keys)]
	if err := s.findNumbers(w.view, w.ids, numbers); err != nil {
		return err
	}
	var added []int
	for i, key := range keys {
		if numbers[i] == 0 {
			numbers[i] = w.addSeries(w.ids[i], key)
			added = append(added, i)
		}
	}
	s.cache.put(s.machine.state.Generation, w.ids, numbers, added, s.budget.cache())
	w.commands.Numbers = numbers
	return nil
}

func (w *writer) addSeries(id series.ID, key series.Key) (number uint64) {
	number = w.active.series.Add(id, key)
	w.store.machine.state.NextNumber = number + 1
	w.active.replayCost += keyCost
	return number
}

// addItems runs with the active memtable locked. Scans get a turn now and then, unless this is
// a replacement, which they must see whole or not at all.
func (w *writer) addItems() error {
	for {
		items, err := w.commands.Read(w.items[:])
		if err != nil || len(items) == 0 {
			return err
		}
		for i := range items {
			w.numbers[i] = items[i].Number
		}
		w.active.samples.Warm(w.numbers[:len(items)], false)
		for i := range items {
			if err := w.addItem(&items[i]); err != nil {
				return err
			}
			w.item++
		}
		if !w.replace && w.item%1024 == 0 {
			w.active.mu.Unlock()
			w.active.mu.Lock() //nolint:staticcheck // waiting readers go first
		}
	}
}

func (w *writer) addItem(item *command.Item) error {
	state := &w.store.machine.state
	if state.Marked.Bitmap != nil {
		state.Marked.Remove(item.Number)
	}
	if item.Value == nil {
		samples, err := w.runs.Decode(item.Run)
		if err != nil {
			return err
		}
		w.active.replayCost += runCost + int64(samples.Len())/samplesPerCost
		if !item.Run.Encoded {
			return w.addRun(item.Number, samples, nil)
		}
		return w.addRun(item.Number, samples, item.Run.Data)
	}

	w.active.replayCost++
	instant := piece.Range{Start: item.Time, End: item.Time}
	if item.Time >= state.Cutoff && (w.replace || !w.memoryMayHold(item.Number, instant) && !w.sealedMayHold(item.Number, instant)) {
		w.count(item.Time, 1)
		return w.active.samples.Add(item.Number, item.Time, item.Value, &w.head)
	}
	v, _ := value.Read(item.Value)
	w.one.Reset()
	w.one.Append(item.Time, v)
	return w.addRun(item.Number, w.one, nil)
}

func (w *writer) count(t int64, samples int) {
	w.active.days.add(t, int64(samples))
	w.store.machine.recent.add(t, int64(samples))
}

// addRun adds those of the samples that are neither expired nor saved already. Their chunk may be given.
func (w *writer) addRun(number uint64, all chunk.Samples, encoded []byte) (err error) {
	samples := all.Between(w.store.machine.state.Cutoff, series.MaxTime)
	if expired := all.Len() - samples.Len(); expired > 0 {
		w.refuse(batch.Expired, all.Times[0], expired)
	}
	if !w.replace && samples.Len() > 0 {
		// Only this goroutine changes the memtable, so the answer still holds afterwards.
		w.active.mu.Unlock()
		samples, err = w.dropSaved(number, samples)
		w.active.mu.Lock()
	}
	if err != nil || samples.Len() == 0 {
		return err
	}
	if samples.Len() < all.Len() {
		encoded = nil
	}
	w.count(samples.Times[0], samples.Len())
	return w.active.samples.AddRun(number, samples, encoded, &w.head)
}

func (w *writer) refuse(reason batch.Reason, t int64, count int) {
	refusals := w.result.Refusals
	if n := len(refusals); n > 0 && refusals[n-1].Item == w.item && refusals[n-1].Reason == reason {
		refusals[n-1].Count += count
		return
	}
	w.result.Refusals = append(refusals, batch.Refusal{Item: w.item, Reason: reason, Count: count, Time: t})
}

// dropSaved returns the samples whose times are free, and refuses those that differ from the saved value.
func (w *writer) dropSaved(number uint64, samples chunk.Samples) (chunk.Samples, error) {
	span := piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]}
	if found, err := w.focus(number, span); err != nil || !found {
		return samples, err
	}
	w.new.Reset()
	var saved chunk.Samples
	exhausted := false
	for i, t := range samples.Times {
		saved = saved.Between(t, span.End)
		if saved.Len() == 0 && !exhausted {
			var err error
			saved, err = w.saved.Samples(t, span.End)
			if err != nil {
				return chunk.Samples{}, err
			}
			exhausted = saved.Len() < chunk.MaxSamples
		}
		switch {
		case saved.Len() == 0 || saved.Times[0] != t:
			w.new.Append(t, samples.Values[i])
		case math.Float64bits(saved.Values[0]) != math.Float64bits(samples.Values[i]):
			w.refuse(batch.Conflict, t, 1)
		}
	}
	return w.new, nil
}

// focus turns w.saved to a series, unless it returns false because the series has no sample in span.
func (w *writer) focus(number uint64, span piece.Range) (bool, error) {
	inFiles := w.sealedMayHold(number, span)
	if !inFiles && !w.memoryMayHold(number, span) {
		return false, nil
	}
	if w.saved == nil {
		w.saved = newViewReader(w.view, allTimes, 0)
	}
	var key series.Key
	if inFiles || len(w.saved.tombstones) > 0 {
		var err error
		key, err = w.keyOf(number)
		if err != nil {
			return false, err
		}
	}
	w.active.replayCost += savedCost
	if !inFiles || key == nil {
		w.saved.focus(key, number, noTimes)
		return true, nil
	}
	w.saved.rewind()
	w.saved.focus(key, number, span)
	w.active.replayCost += fileCost * int64(len(w.saved.layers))
	return true, w.coverIfWorthwhile(number, span)
}

func (w *writer) memoryMayHold(number uint64, span piece.Range) bool {
	for _, f := range w.view.frozen {
		if f.samples.MayHold(number, span) {
			return true
		}
	}
	return w.active.samples.MayHold(number, span)
}

func (w *writer) sealedMayHold(number uint64, span piece.Range) bool {
	if !w.sealed.Overlaps(span) {
		return false
	}
	late := w.store.machine.newest.before(number, span.Start)
	if late && !w.uncovered.Overlaps(span) {
		return false
	}
	return slices.ContainsFunc(w.view.Segments, func(f *segmentFile) bool {
		return f.Times.Overlaps(span) && f.numbers().has(number) && (!late || !f.covered.Load())
	})
}

// coverIfWorthwhile enters a segment in machine.newest once the reads that this would have
// spared have cost about as much. Only segments from before the last start are not covered.
func (w *writer) coverIfWorthwhile(number uint64, span piece.Range) error {
	m := &w.store.machine
	if !w.uncovered.Overlaps(span) || !m.newest.before(number, span.Start) {
		return nil
	}
	for _, f := range w.view.Segments {
		if f.covered.Load() || f.damaged.Load() || !f.Times.Overlaps(span) {
			continue
		}
		f.probes++
		if f.probes < f.Fragments/1024+8 {
			continue
		}
		m.newest.grow(m.state.NextNumber, w.store.budget.newest())
		if err := f.open().Newest(m.newest.raise); err != nil {
			return err
		}
		f.covered.Store(true)
		w.measureSegments()
	}
	return nil
}

// keyOf returns a series' key, which is valid until the next call.
func (w *writer) keyOf(number uint64) (series.Key, error) {
	for m := range w.view.memtables {
		if key := m.series.Key(number); key != nil {
			return key, nil
		}
	}
	tables := w.view.Tables
	i := slices.IndexFunc(tables, func(f *tableFile) bool { return f.numbers().has(number) })
	if i < 0 {
		return nil, nil
	}
	if w.finders == nil {
		w.finders = make([]*table.Finder, len(tables))
	}
	if w.finders[i] == nil {
		w.finders[i] = tables[i].open().Finder()
	}
	return w.finders[i].Key(number)
}
