package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// warmEvery keeps a store whose active series do not fit its cache from loading them again and again.
	warmEvery = 6 * time.Hour
	// warmAttempts is how often a load begins, if sweeps keep dropping series meanwhile.
	warmAttempts = 3
	// warmBatch is how many series are added while writes wait for the cache.
	warmBatch = 1024
)

var errDroppedMeanwhile = errors.New("series have been dropped meanwhile")

// A warmer fills the cache of numbers from the tables. A write that has to seek a series there takes a hundred
// times as long for it, and after a start or an election every series is sought within a minute.
//
// It runs when the store opens, after the cache was off, and when new series have pushed many others out. A leader would
// get those back with their next samples, but a follower looks nothing up.
type warmer struct {
	store  *Store
	isCold atomic.Bool

	mu      sync.Mutex
	began   time.Time
	loading sync.WaitGroup
}

// IsWarm is false while a store with Options.KeepWarm loads its numbers after Open. It works meanwhile, but writes cost more.
func (s *Store) IsWarm() bool { return !s.warmer.isCold.Load() }

func (w *warmer) start(s *Store) {
	w.store, s.cache.onCrowded = s, w.warmIfDue
	if len(s.versions.Current().Tables) > 0 {
		w.isCold.Store(true)
		w.warmIfDue()
	}
}

// wait is for after the store's life has ended, and its jobs too.
func (w *warmer) wait() {
	w.mu.Lock()
	w.began = time.Now() // so no further load is due
	w.mu.Unlock()
	w.loading.Wait()
}

func (w *warmer) warmIfDue() { w.warmAfter(warmEvery) }

// warmAfter begins a load, unless the last one began less than pause ago, or the store is not to be kept warm.
func (w *warmer) warmAfter(pause time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.store == nil || time.Since(w.began) < pause {
		return
	}
	w.began = time.Now()
	w.loading.Go(func() {
		defer w.isCold.Store(false)
		// Any other failure only leaves the cache colder. The write or the scrub that meets the damage reports it.
		for range warmAttempts {
			if !errors.Is(w.warm(), errDroppedMeanwhile) {
				return
			}
		}
	})
}

// warm loads all series, or those with the newest samples if not all fit.
func (w *warmer) warm() error {
	s := w.store
	v, err := s.versions.Acquire()
	if err != nil {
		return err
	}
	defer v.Release()
	count, isUnwanted := 0, v.IsDropped
	for _, f := range v.Tables {
		count += int(f.Len())
	}
	if room := s.cache.capacity(); count > room {
		active, err := w.findActive(v, room)
		if err != nil {
			return err
		}
		count = int(active.Len())
		isUnwanted = func(number uint64) bool {
			return number < v.State.NextNumber && !active.Has(number) || v.IsDropped(number)
		}
		s.cache.forget(isUnwanted)
	}
	s.cache.expect(count)
	for _, f := range v.Tables {
		if err := w.load(v.Generation(), f, isUnwanted); err != nil {
			return err
		}
	}
	return nil
}

// findActive returns the series of so many fragments, from the segments that end last.
func (w *warmer) findActive(v *version.View, fragments int) (version.NumberSet, error) {
	active := roaring64.New()
	note := func(number uint64, _ int64) {
		if fragments--; fragments >= 0 {
			active.Add(number)
		}
	}
	newestFirst := func(a, b *version.SegmentFile) int { return cmp.Compare(b.Times.End, a.Times.End) }
	for _, f := range slices.SortedFunc(slices.Values(v.Segments), newestFirst) {
		for pages, more := f.Open().Pages(), true; more && fragments > 0; {
			var err error
			more, err = pages.Next(note)
			if err := cmp.Or(err, w.store.versions.Err()); err != nil {
				return version.NumberSet{}, err
			}
		}
	}
	return version.NumberSet{Bitmap: active}, nil
}

// load adds a table's series to the cache.
func (w *warmer) load(generation uint64, f *version.TableFile, isUnwanted func(number uint64) bool) error {
	s, found := w.store, make([]cacheSlot, 0, warmBatch)
	flush := func() error {
		if !s.cache.load(generation, found) {
			return errDroppedMeanwhile
		}
		found = found[:0]
		return s.versions.Err()
	}
	file := table.File{Info: f.Info, Disk: f.Sequential()}
	err := file.EachID(int64(s.versions.Budget.Buffer()), func(id series.ID, number uint64) error {
		if isUnwanted(number) {
			return nil
		}
		if found = append(found, cacheSlot{id, number}); len(found) < warmBatch {
			return nil
		}
		return flush()
	})
	return cmp.Or(err, flush())
}
