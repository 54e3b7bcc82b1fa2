package store

import (
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
)

// What steps add to a memtable's replayCost, in live samples.
const (
	keyCost        = 40
	runCost        = 10
	samplesPerCost = 8  // in a run
	bytesPerCost   = 16 // to read the log
)

// A writer applies one command with samples. For a command.Accepted it checks nothing, and reads no file.
// Any other may fail on a file, but only before it has added a sample.
type writer struct {
	store   *Store
	view    *view
	active  *memtable
	index   uint64
	replace bool
	item    int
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
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	s.touch()
	w := &writer{store: s, view: v, active: v.active, writerScratch: writerScratches.Get().(*writerScratch)}
	return w, nil
}

func (w *writer) close() {
	w.active.bytes.Store(w.active.samples.Bytes() + w.active.series.Bytes())
	w.view.release()
	writerScratches.Put(w.writerScratch)
}

func (w *writer) apply(index uint64, cmd []byte) (Result, error) {
	state := &w.store.machine.state
	kind := command.KindOf(cmd)
	w.index, w.replace = index, kind == command.Replace
	w.active.replayCost += 1 + int64(len(cmd))/bytesPerCost
	if err := w.commands.Reset(cmd); err != nil {
		return Result{}, err
	}
	w.result.Stale = w.commands.Generation != w.view.generation()
	if !w.result.Stale {
		err := w.numberKeys(kind == command.Accepted)
		if err == nil && kind != command.Accepted {
			err = w.judge(kind)
		}
		if err != nil {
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
		w.ids = append(w.ids, s.hasher.ID(key))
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
	w.count(item.Time, 1)
	return w.active.samples.Add(item.Number, item.Time, item.Value, &w.head)
}

func (w *writer) addRunItem(number uint64, run batch.Run) error {
	samples, err := w.runs.Decode(run)
	if err != nil {
		return err
	}
	w.active.replayCost += runCost + int64(samples.Len())/samplesPerCost
	return w.addRun(number, samples, run.Chunk())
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
