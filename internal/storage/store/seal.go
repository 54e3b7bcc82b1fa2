package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// nextSeal returns the frozen memtables that the next seal takes. Each deletion freezes one,
// so those go with the one before them, and a burst of deletions makes few files.
func nextSeal(waiting []*frozen) []*frozen {
	n := 1
	// A series that was dropped may come back under another number, which must be in another table.
	for n < len(waiting) && waiting[n].removes && waiting[n-1].dropped.Bitmap == nil && !waiting[n-1].isCostly() {
		n++
	}
	return waiting[:n]
}

// isCostly reports whether f ends with a deletion whose expressions could slow a seal,
// and so the writes. The seal leaves such a one to a purge.
func (f *frozen) isCostly() bool { return f.tombstone != nil && f.tombstone.filter.Costly() }

// leisure returns how long f's seal, and the merges that follow, may take. They must
// keep up with a burst, and free the disk at once after an edit.
func (f *frozen) leisure() time.Duration {
	filled := time.Since(f.changed)
	if f.removes || f.replacements.LastReplacement > 0 || filled < time.Minute {
		return 0
	}
	return min(filled/2, maxLeisure)
}

// seal writes some frozen memtables to new files, and makes their last command the durable one.
func (s *Store) seal(c *contents, batch []*frozen) error {
	var (
		fresh      []*table.Fresh
		tombstones []*tombstone
		days       dayCounts
		replacing  replacements
	)
	for _, f := range batch {
		fresh, replacing = append(fresh, f.series), replacing.with(f.replacements)
		days.addAll(&f.days)
		if f.tombstone != nil {
			tombstones = append(tombstones, f.tombstone)
		}
	}
	last := batch[len(batch)-1]
	s.jobs.leisureEnds.Store(new(time.Now().Add(last.leisure())))
	pace := s.newThrottle(seal)
	deleted := last.end.Index
	if last.isCostly() {
		deleted = last.tombstone.Index - 1
	}
	r := newReader(nil, newTombstoneSet(tombstones).pick(func(t *tombstone) bool { return t.Index <= deleted }), 0)
	for _, f := range batch {
		r.addMemtable(f.memtable, false)
		if err := s.sealed.cover(f, s.budget.newest(), pace.rest); err != nil {
			return err
		}
	}
	var (
		keys    []*tableFile
		keysErr error
		writing sync.WaitGroup
	)
	// A burst of new series waits for this, so the two kinds of file are written side by side.
	writing.Go(func() { keys, keysErr = s.writeTable(s.rowsOf(tableCursors(nil, fresh, allNumbers, nil))) })
	segments, err := s.writeSegments(sealCuts(&days), func(w *segmentWriter) error {
		w.pause = pace.rest
		return w.copy(c.Tables, fresh, r, allTimes)
	})
	writing.Wait()
	stubs, stubsErr := s.sealAttached(last.end.Index)
	added := slices.Concat(filesOf(keys), filesOf(stubs), filesOf(segments))
	if err := cmp.Or(keysErr, stubsErr, err); err != nil {
		s.discardAll(added)
		return err
	}
	err = s.commit(added, batch, func(c *contents) {
		for _, out := range segments {
			out.Deleted, out.Replaced, out.replacements = deleted, last.end.Index, replacing.within(out.Times)
			out.Since = last.end.Index
			out.covered.Store(true)
		}
		c.State, c.Dropped = last.end, c.Dropped.with(last.dropped)
		c.Tables, c.Segments = append(c.Tables, keys...), slices.Concat(c.Segments, stubs, segments)
		c.Tombstones = append(c.Tombstones, tombstones...)
	})
	if err == nil && s.opts.OnDurable != nil {
		s.opts.OnDurable()
	}
	return err
}

// sealCuts returns the times at which the segments of a memtable with these days start, apart
// from the first. A day with over an eighth of the samples gets a segment of its own.
func sealCuts(days *dayCounts) (cuts []int64) {
	for _, day := range days.above(8) {
		cuts = append(cuts, day, day+chunk.Window)
	}
	return slices.Compact(cuts)
}

func filesOf[F interface{ file() file }](some []F) (files []file) {
	for _, f := range some {
		files = append(files, f.file())
	}
	return files
}
