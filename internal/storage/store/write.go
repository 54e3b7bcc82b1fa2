package store

import (
	"cmp"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// What steps add to a memtable's replayCost, in live samples.
const (
	keyCost        = 40 // to add a key, or to find one
	runCost        = 10
	layerCost      = 60 // to read what one layer holds of a series
	samplesPerCost = 8  // in a run
	bytesPerCost   = 16 // to read the log
)

// A writer applies one Write or Replace.
//
// Applying a command again changes nothing, and meets the same refusals. So a writer
// that fails midway, because a file cannot be read, need not undo anything.
type writer struct {
	store   *Store
	view    *view
	keys    keyFinder
	active  *memtable
	index   uint64
	replace bool
	item    int
	result  Result
	// dropped is set for ApplyComparable, which reads nothing but what each sample needs.
	dropped *incomparable

	// sealed bounds the times of all segments, and uncovered those that machine.newest leaves out.
	sealed, uncovered piece.Range
	near              []*segmentFile // those that overlap nearDays
	nearDays          piece.Range
	// These are made when the first sample has to be compared with saved ones.
	saved      *reader
	cold       bool // a comparison has waited for the disk
	prefetched int  // of the lookups

	*writerScratch
}

type writerScratch struct {
	commands command.Reader
	items    [head.WarmSeries]command.Item
	numbers  [head.WarmSeries]uint64
	ids      []series.ID
	runs     batch.Decoder
	head     head.Scratch
	lookups  []lookup
	free     chunk.Samples
}

var writerScratches = sync.Pool{New: func() any { return new(writerScratch) }}

func (s *Store) newWriter() (*writer, error) {
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	s.touch()
	w := &writer{store: s, view: v, keys: keyFinder{view: v}, active: v.active, writerScratch: writerScratches.Get().(*writerScratch)}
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
	w.lookups = w.lookups[:0]
	writerScratches.Put(w.writerScratch)
}

func (w *writer) apply(index uint64, cmd []byte) (Result, error) {
	state := &w.store.machine.state
	w.index, w.replace = index, command.KindOf(cmd) == command.Replace
	w.active.replayCost += 1 + int64(len(cmd))/bytesPerCost
	if err := w.commands.Reset(cmd); err != nil {
		return Result{}, err
	}
	w.result.Stale = w.commands.Generation != w.view.generation()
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
		state.LastEdit, w.active.edit = index, index
	}
	slices.SortStableFunc(w.result.Refusals, func(a, b batch.Refusal) int { return cmp.Compare(a.Item, b.Item) })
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
	s.cache.put(w.view.generation(), w.ids, numbers, added, s.budget.cache())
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
		if err != nil {
			return err
		}
		if len(items) == 0 {
			return w.resolve()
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
			w.active.mu.Lock() // waiting readers go first
		}
	}
}

func (w *writer) addItem(item *command.Item) error {
	state := &w.store.machine.state
	if state.Marked.Bitmap != nil {
		state.Marked.Remove(item.Number)
	}
	if item.Value == nil {
		return w.addRunItem(item.Number, item.Run)
	}
	w.active.replayCost++
	switch {
	case item.Time < state.Cutoff:
		w.refuse(w.item, batch.Expired, item.Time, 1)
	case w.replace || !w.mayHold(item.Number, piece.Range{Start: item.Time, End: item.Time}):
		w.count(item.Time, 1)
		return w.active.samples.Add(item.Number, item.Time, item.Value, &w.head)
	default:
		v, _ := value.Read(item.Value)
		w.lookUp(item.Number, item.Time, v)
		if len(w.lookups) >= maxLookups {
			return w.resolve()
		}
	}
	return nil
}

func (w *writer) addRunItem(number uint64, run batch.Run) error {
	all, err := w.runs.Decode(run)
	if err != nil {
		return err
	}
	w.active.replayCost += runCost + int64(all.Len())/samplesPerCost
	samples := all.Between(w.store.machine.state.Cutoff, series.MaxTime)
	expired := all.Len() - samples.Len()
	if expired > 0 {
		w.refuse(w.item, batch.Expired, all.Times[0], expired)
	}
	switch {
	case samples.Len() == 0:
		return nil
	case !w.replace && w.mayHold(number, piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]}):
		for i, t := range samples.Times {
			w.lookUp(number, t, samples.Values[i])
		}
		return w.resolve()
	case run.Encoded && expired == 0:
		return w.addRun(number, samples, run.Data)
	default:
		return w.addRun(number, samples, nil)
	}
}

// addRun adds samples that fit one chunk. encoded is that chunk, or nil.
func (w *writer) addRun(number uint64, samples chunk.Samples, encoded []byte) error {
	w.count(samples.Times[0], samples.Len())
	return w.active.samples.AddRun(number, samples, encoded, &w.head)
}

func (w *writer) count(t int64, samples int) {
	w.active.days.add(t, int64(samples))
	w.store.machine.recent.add(t, int64(samples))
	w.store.machine.changes.noteSample(w.index, t)
	if w.replace {
		w.active.overrides.add(w.index, t)
	}
}

func (w *writer) refuse(item int, reason batch.Reason, t int64, count int) {
	refusals := w.result.Refusals
	if n := len(refusals); n > 0 && refusals[n-1].Item == item && refusals[n-1].Reason == reason {
		refusals[n-1].Count += count
		return
	}
	w.result.Refusals = append(w.result.Refusals, batch.Refusal{Item: item, Reason: reason, Count: count, Time: t})
}
