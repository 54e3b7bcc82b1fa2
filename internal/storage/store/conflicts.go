package store

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A lookup is a sample that has to be compared with what is saved. That costs some microseconds for each
// segment, so lookups are gathered, and resolved in the order of the files: a series and a page are
// then read once for all the lookups that they hold.
type lookup struct {
	number  uint64
	time    int64
	value   float64
	item    int32
	refused bool
}

func (l lookup) sharesDay(other lookup) bool {
	return l.number == other.number && chunk.WindowStart(l.time) == chunk.WindowStart(other.time)
}

// maxLookups bounds the memory of those that wait.
const maxLookups = 8 << 10

// lookUp has a sample of the current item compared.
func (w *writer) lookUp(number uint64, t int64, v float64) {
	w.lookups = append(w.lookups, lookup{number: number, time: t, value: v, item: int32(w.item)})
}

// resolve adds the samples of the lookups whose times are free, and refuses
// those that differ from the value that came first.
func (w *writer) resolve() error {
	slices.SortFunc(w.lookups, func(a, b lookup) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.time, b.time), cmp.Compare(a.item, b.item))
	})
	w.prefetched = 0
	for rest := w.lookups; len(rest) > 0; {
		number := rest[0].number
		n := sort.Search(len(rest), func(i int) bool {
			return rest[i].number > number || w.dropped != nil && rest[i].time > rest[0].time
		})
		// Only this goroutine changes the memtable, so the answer still holds afterwards.
		w.active.mu.Unlock()
		err := w.compare(len(w.lookups)-len(rest), n)
		w.active.mu.Lock()
		if err := w.dropIncomparable(rest[:n], err); err != nil {
			return err
		}
		for free := w.free; free.Len() > 0; {
			var run chunk.Samples
			run, free = free.Cut()
			if err := w.addRun(number, run, nil); err != nil {
				return err
			}
		}
		rest = rest[n:]
	}
	refused := slices.DeleteFunc(w.lookups, func(l lookup) bool { return !l.refused })
	slices.SortStableFunc(refused, func(a, b lookup) int { return cmp.Compare(a.item, b.item) })
	for _, l := range refused {
		w.refuse(int(l.item), batch.Conflict, l.time, 1)
	}
	w.lookups = w.lookups[:0]
	return nil
}

// openSaved makes w.saved reach the times of all lookups.
func (w *writer) openSaved() {
	span := noTimes
	for _, l := range w.lookups {
		span = span.Hull(piece.Range{Start: l.time, End: l.time})
	}
	switch {
	case w.saved == nil:
		w.saved = newViewReader(w.view, wholeDays(span))
	case w.saved.span.Hull(span) != w.saved.span:
		w.saved = newViewReader(w.view, allTimes)
	}
}

// compare marks the refused among the n lookups of one series, from an index on.
// It sets w.free to the samples that are new.
func (w *writer) compare(from, n int) error {
	if from == 0 {
		w.openSaved()
	}
	lookups := w.lookups[from:][:n]
	span := piece.Range{Start: lookups[0].time, End: lookups[len(lookups)-1].time}
	if err := w.focus(lookups[0].number, span); err != nil {
		return err
	}
	w.free.Reset()
	var (
		saved chunk.Samples // all up to the time known
		known = int64(math.MinInt64)
		first float64 // the value that stands at the time of the last lookup
	)
	for i := range lookups {
		l := &lookups[i]
		if l.time > known {
			err := w.prefetchIfCold(from+i, span)
			if err == nil {
				saved, known, err = w.readSaved(lookups[i:])
			}
			if err != nil {
				return err
			}
		}
		for saved.Len() > 0 && saved.Times[0] < l.time {
			saved = saved.Slice(1, saved.Len())
		}
		switch {
		case saved.Len() > 0 && saved.Times[0] == l.time:
			first = saved.Values[0]
		case i == 0 || lookups[i-1].time != l.time:
			first = l.value
			w.free.Append(l.time, l.value)
		}
		l.refused = math.Float64bits(l.value) != math.Float64bits(first)
	}
	return nil
}

// readSaved returns the saved samples from the first lookup's time on, and how far it has read.
// That is at most to the last lookup of the same day.
func (w *writer) readSaved(lookups []lookup) (saved chunk.Samples, through int64, err error) {
	start := lookups[0].time
	midnight := chunk.WindowStart(start) + chunk.Window
	through = lookups[sort.Search(len(lookups), func(i int) bool { return lookups[i].time >= midnight })-1].time
	span := piece.Range{Start: start, End: through}
	inFiles := w.saved.series.key != nil && w.sealedMayHold(lookups[0].number, span)
	saved, err = w.saved.samplesAlone(start, through, inFiles)
	if err == nil && inFiles && saved.Len() == 0 && w.dropped == nil {
		err = w.listIfWorthwhile(span)
	}
	if saved.Len() == chunk.MaxSamples {
		through = saved.Times[chunk.MaxSamples-1]
	}
	w.active.replayCost += layerCost * int64(len(w.saved.layers))
	return saved, through, err
}

// prefetchPages bounds what the page cache of the smallest node has to hold for a prefetch.
const prefetchPages = 256

// prefetchIfCold asks the disk for the pages of the lookups from an index on, once a read of this command has
// waited for it. Then it turns back to the series of that lookup, in span.
func (w *writer) prefetchIfCold(from int, span piece.Range) error {
	if from < w.prefetched || w.dropped != nil {
		return nil
	}
	w.cold = w.cold || w.saved.cold()
	if !w.cold {
		return nil
	}
	w.prefetched = from
	for pages := 0; pages < prefetchPages && w.prefetched < len(w.lookups); w.prefetched++ {
		l := w.lookups[w.prefetched]
		repeats := w.prefetched > from && l.sharesDay(w.lookups[w.prefetched-1])
		if repeats || !w.sealedMayHold(l.number, piece.Range{Start: l.time, End: l.time}) {
			continue
		}
		key, err := w.keys.keyOf(l.number)
		if err != nil {
			return err
		}
		asked, err := w.saved.prefetchAt(key, l.number, l.time)
		if err != nil {
			return err
		}
		pages += asked
	}
	return w.focus(w.lookups[from].number, span)
}

// focus turns w.saved to a series, in those layers that may hold some of span.
func (w *writer) focus(number uint64, span piece.Range) (err error) {
	var key series.Key
	inFiles := w.sealedMayHold(number, span)
	if inFiles || w.saved.tombstones != nil {
		key, err = w.keys.keyOf(number)
		if err != nil {
			return err
		}
	}
	if !inFiles || key == nil {
		w.saved.focus(key, number, noTimes)
		return nil
	}
	w.saved.rewind()
	w.saved.focus(key, number, span)
	w.active.replayCost += keyCost
	return w.coverIfWorthwhile(number, span)
}

// mayHold is false only if the series has no sample in span, and no lookup there that a new
// sample could overtake. It reads no file.
func (w *writer) mayHold(number uint64, span piece.Range) bool {
	for _, f := range w.view.frozen {
		if f.samples.Times.Overlaps(span) && f.samples.MayHold(number, span.Start) {
			return true
		}
	}
	active := w.active.samples
	if (len(w.lookups) > 0 || active.Times.Overlaps(span)) && active.MayHold(number, span.Start) {
		return true
	}
	return w.sealedMayHold(number, span)
}

func (w *writer) sealedMayHold(number uint64, span piece.Range) bool {
	if !w.sealed.Overlaps(span) {
		return false
	}
	late := w.store.machine.newest.before(number, span.Start)
	if late && !w.uncovered.Overlaps(span) {
		return false
	}
	mayHold := func(f *segmentFile) bool {
		return f.Times.Overlaps(span) && f.numbers().has(number) && (!late || !f.covered.Load())
	}
	if p := &w.store.machine.presence; p.isEmpty(number, span) {
		return slices.ContainsFunc(p.unlistedIn(w.view.checkpoint), mayHold)
	}
	return slices.ContainsFunc(w.segmentsNear(span), mayHold)
}

// segmentsNear returns those that overlap the days of span. Most commands ask only for one day.
func (w *writer) segmentsNear(span piece.Range) []*segmentFile {
	if days := wholeDays(span); days != w.nearDays {
		w.near, w.nearDays = w.near[:0], days
		for _, f := range w.view.Segments {
			if f.Times.Overlaps(days) {
				w.near = append(w.near, f)
			}
		}
	}
	return w.near
}

// coverIfWorthwhile adds a segment's newest times to machine.newest, which after a start has none. That takes
// a scan of the segment's index, so it waits until the lookups that it would have spared have cost as much.
func (w *writer) coverIfWorthwhile(number uint64, span piece.Range) error {
	m := &w.store.machine
	if w.dropped != nil || !w.uncovered.Overlaps(span) || !m.newest.before(number, span.Start) {
		return nil
	}
	for _, f := range w.segmentsNear(span) {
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

// A keyFinder finds the keys of a view's series by their numbers.
type keyFinder struct {
	view    *view
	finders []*table.Finder // made when they are needed
}

// keyOf returns a series' key, which is valid until the next call.
func (k *keyFinder) keyOf(number uint64) (series.Key, error) {
	for m := range k.view.memtables {
		if key := m.series.Key(number); key != nil {
			return key, nil
		}
	}
	tables := k.view.Tables
	i := slices.IndexFunc(tables, func(f *tableFile) bool { return f.numbers().has(number) })
	if i < 0 {
		return nil, nil
	}
	if k.finders == nil {
		k.finders = make([]*table.Finder, len(tables))
	}
	if k.finders[i] == nil {
		k.finders[i] = tables[i].open().Finder()
	}
	return k.finders[i].Key(number)
}
