package store

import (
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// What steps add to a memtable's ReplayCost, in live samples.
const (
	keyCost        = 80
	runCost        = 20
	samplesPerCost = 4  // in a run, or moved for a late one
	bytesPerCost   = 16 // to read the log
)

// A writer applies one command with samples. For a command.Accepted it checks nothing, and reads no file.
// Any other may fail on a file, but only before it has added a sample.
type writer struct {
	store   *Store
	view    *version.View
	active  *version.Memtable
	index   uint64
	replace bool
	edit    pastEdit // of a replacement
	result  Result
	// dropped is set for ApplyComparable, which reads nothing but what each sample needs.
	dropped *incomparable

	*writerScratch
}

type writerScratch struct {
	commands command.Reader
	items    [head.WarmSeries]command.Item
	numbers  [head.WarmSeries]uint64
	ids      []series.ID
	runs     batch.Decoder
	head     head.Scratch
	numbered []byte // a command without keys
}

var writerScratches = sync.Pool{New: func() any { return new(writerScratch) }}

func (s *Store) newWriter() (*writer, error) {
	v, err := s.versions.Acquire()
	if err != nil {
		return nil, err
	}
	s.touch()
	w := &writer{store: s, view: v, active: v.Active, writerScratch: writerScratches.Get().(*writerScratch)}
	return w, nil
}

func (w *writer) close() {
	w.active.Bytes.Store(w.active.Samples.Bytes() + w.active.Series.Bytes() + w.active.StubBytes)
	w.active.SpareBytes.Store(w.active.Samples.SpareBytes())
	w.active.SeriesWithSamples.Store(int64(w.active.Samples.Len()))
	w.view.Release()
	writerScratches.Put(w.writerScratch)
}

func (w *writer) apply(index uint64, cmd []byte) (Result, error) {
	state := &w.store.machine.state
	kind := command.KindOf(cmd)
	w.index, w.replace = index, kind == command.Replace
	w.active.ReplayCost += 1 + int64(len(cmd))/bytesPerCost
	if err := w.commands.Reset(cmd); err != nil {
		return Result{}, err
	}
	w.result.Stale = w.commands.Generation != w.view.Generation()
	if !w.result.Stale {
		err := w.numberKeys(kind == command.Accepted)
		if err == nil && kind != command.Accepted {
			err = w.judge(kind)
		}
		if err != nil {
			return Result{}, err
		}
	}

	if w.replace { // scans must see it whole or not at all
		w.active.Mu.Lock()
		defer w.active.Mu.Unlock()
		w.edit = pastReplacement(index)
	}
	if !w.result.Stale {
		if err := w.addItems(); err != nil {
			return Result{}, err
		}
	}
	if w.replace {
		state.LastEdit, w.active.Edit = index, index
		w.store.recentEdits.add(w.edit)
	}
	return w.result, nil
}

// numberKeys gives the command's keys their numbers: the next free one, unless the series has one by now.
func (w *writer) numberKeys(areNew bool) error {
	s, keys := w.store, w.commands.Keys
	if len(keys) == 0 {
		return nil
	}
	w.ids = w.ids[:0]
	for _, key := range keys {
		w.ids = append(w.ids, s.versions.Hasher.ID(key))
	}
	numbers := slices.Grow(w.commands.Numbers, len(keys))[:len(keys)]
	if areNew {
		clear(numbers)
	} else if err := s.findNumbers(w.view, w.ids, numbers); err != nil {
		return err
	}
	var added []int
	for i, key := range keys {
		if numbers[i] == 0 {
			numbers[i] = w.addSeries(w.ids[i], key)
			added = append(added, i)
		}
	}
	s.cache.put(w.view.Generation(), w.ids, numbers, added, true)
	w.commands.Numbers = numbers
	return nil
}

func (w *writer) addSeries(id series.ID, key series.Key) (number uint64) {
	number = w.active.Series.Add(id, key)
	w.store.machine.state.NextNumber = number + 1
	w.active.ReplayCost += keyCost
	return number
}

// addItems takes its cache misses before it locks the memtable, which nobody else changes. Scans and comparisons run meanwhile.
func (w *writer) addItems() error {
	for {
		items, err := w.commands.Read(w.items[:])
		if err != nil || len(items) == 0 {
			return err
		}
		if marked := w.store.machine.state.Marked; marked.Bitmap != nil {
			for i := range items {
				marked.Remove(items[i].Number)
			}
		}
		w.warm(items)
		if err := w.addWarm(items); err != nil {
			return err
		}
	}
}

// warm loads the series of up to head.WarmSeries items into the processor's cache.
func (w *writer) warm(items []command.Item) {
	for i := range items {
		w.numbers[i] = items[i].Number
	}
	w.active.Samples.Warm(w.numbers[:len(items)], false)
}

func (w *writer) addWarm(items []command.Item) (err error) {
	if !w.replace {
		w.active.Mu.Lock()
		defer w.active.Mu.Unlock()
	}
	for len(items) > 0 && err == nil {
		items, err = w.addFirst(items)
	}
	return err
}

// addFirst adds a run, or else all single samples up to the next run or other day.
func (w *writer) addFirst(items []command.Item) (rest []command.Item, _ error) {
	if items[0].Value == nil {
		return items[1:], w.addRunItem(items[0].Number, items[0].Run)
	}
	day, n, times := chunk.WindowStart(items[0].Time), 1, piece.Range{Start: items[0].Time, End: items[0].Time}
	for n < len(items) && items[n].Value != nil && uint64(items[n].Time-day) < uint64(chunk.Window) {
		times.Start, times.End = min(times.Start, items[n].Time), max(times.End, items[n].Time)
		n++
	}
	w.active.ReplayCost += int64(n)
	w.count(times, n)
	for i := 0; w.replace && i < n; i++ {
		w.edit.include(items[i].Number, items[i].Time, items[i].Time)
	}
	return items[n:], w.active.Samples.AddSamples(items[:n], &w.head)
}

func (w *writer) addRunItem(number uint64, run batch.Run) error {
	samples, err := w.runs.Decode(run)
	if err != nil {
		return err
	}
	w.active.ReplayCost += runCost + int64(samples.Len())/samplesPerCost
	return w.addRun(number, samples, run.Chunk())
}

// addRun adds samples that fit one chunk. encoded is that chunk, or nil.
func (w *writer) addRun(number uint64, samples chunk.Samples, encoded []byte) error {
	w.count(piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]}, samples.Len())
	if w.replace {
		w.edit.include(number, samples.Times[0], samples.Times[samples.Len()-1])
	}
	return w.active.Samples.AddRun(number, samples, encoded, &w.head)
}

// count notes so many samples, whose times lie within one day.
func (w *writer) count(times piece.Range, samples int) {
	t := times.Start
	w.store.machine.changes.noteSamples(w.index, times)
	w.active.Days.Add(t, int64(samples))
	w.store.machine.recent.Add(t, int64(samples))
	if w.replace {
		w.active.Replacements.Add(w.index, t)
	}
}
