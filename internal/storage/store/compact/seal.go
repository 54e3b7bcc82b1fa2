package compact

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// nextSeal returns the frozen memtables that the next seal takes. Each deletion freezes one,
// so those go with the one before them, and a burst of deletions makes few files.
func nextSeal(waiting []*version.Frozen) []*version.Frozen {
	n := 1
	// A series that was dropped may come back under another number, which must be in another table.
	for n < len(waiting) && waiting[n].Removes && waiting[n-1].Dropped.Bitmap == nil && !waiting[n-1].IsCostly() {
		n++
	}
	return waiting[:n]
}

// leisureOf returns how long f's seal, and the merges that follow, may take. They must
// keep up with a burst, and free the disk at once after an edit.
func leisureOf(f *version.Frozen) time.Duration {
	filled := time.Since(f.Changed)
	if f.Removes || f.Replacements.LastReplacement > 0 || filled < time.Minute {
		return 0
	}
	return min(filled/2, maxLeisure)
}

// seal writes some frozen memtables to new files, and makes their last command the durable one.
func (q *Scheduler) seal(c *version.Contents, batch []*version.Frozen) error {
	var (
		fresh             []*table.Fresh
		tombstones        []*version.Tombstone
		days              version.DayCounts
		replacing         version.Replacements
		series, newSeries int
	)
	for _, f := range batch {
		fresh, replacing = append(fresh, f.Series), replacing.With(f.Replacements)
		days.AddAll(&f.Days)
		series, newSeries = series+f.Samples.Len(), newSeries+f.Series.Len()
		if f.Tombstone != nil {
			tombstones = append(tombstones, f.Tombstone)
		}
	}
	progress := q.beginProgress(series + (keyWeight+indexWeight)*newSeries)
	defer q.progress.Store(nil)
	last := batch[len(batch)-1]
	q.leisureEnds.Store(new(time.Now().Add(leisureOf(last))))
	pace := q.NewThrottle(Seal)
	deleted := last.End.Index
	if last.IsCostly() {
		deleted = last.Tombstone.Index - 1
	}
	deletions := version.NewTombstoneSet(tombstones)
	readers := make([]*read.Reader, 1+q.sealWorkers(series))
	pace.cores = max(len(readers)-1, 1)
	for i := range readers {
		readers[i] = read.New(nil, deletions.Pick(func(t *version.Tombstone) bool { return t.Index <= deleted }), 0)
		for _, f := range batch {
			readers[i].AddMemtable(f.Memtable, false)
		}
	}
	var (
		keys              []*version.TableFile
		keysErr, indexErr error
		writing           sync.WaitGroup
	)
	writing.Go(func() {
		rest := q.NewThrottle(Seal).rest
		for i := 0; i < len(batch) && indexErr == nil; i++ {
			indexErr = q.host.IndexSealed(batch[i], rest)
		}
	})
	// A burst of new series waits for this, so the two kinds of file are written side by side.
	writing.Go(func() {
		rows, note := read.RowsOf(q.versions, read.TableCursors(nil, fresh, version.AllNumbers, nil)), progress.counter()
		keys, keysErr = output.WriteTableWithProgress(q.versions, func(add func(table.Row) error) error {
			return rows(func(row table.Row) error {
				note(keyWeight)
				return add(row)
			})
		}, func() { note(indexWeight / table.IndexPasses) })
	})
	// The next seal could report no progress while it sorted its keys, and writes would stop for that long.
	if waiting := q.versions.Current().Frozen; len(waiting) > len(batch) {
		writing.Go(waiting[len(batch)].Series.Sort)
	}
	segments, err := output.WriteSegments(q.versions, sealCuts(&days), func(w *output.SegmentWriter) error {
		if w.Pause, w.OnSeries = pace.rest, progress.counter(); len(readers) > 1 {
			return w.CopyMemtables(c.Tables, fresh, readers)
		}
		return w.Copy(c.Tables, fresh, readers[0], version.AllTimes)
	})
	writing.Wait()
	stubs, stubsErr := q.sealAttached(last.End.Index)
	added := slices.Concat(version.FilesOf(keys), version.FilesOf(stubs), version.FilesOf(segments))
	if err := cmp.Or(keysErr, stubsErr, err, indexErr); err != nil {
		q.versions.DiscardAll(added)
		return err
	}
	err = q.versions.Commit(added, batch, func(c *version.Contents) {
		for _, out := range segments {
			out.Deleted, out.Replaced, out.Replacements = deleted, last.End.Index, replacing.Within(out.Times)
			out.Since = last.End.Index
			out.Covered.Store(true)
		}
		c.State, c.Dropped = last.End, c.Dropped.With(last.Dropped)
		c.Tables, c.Segments = append(c.Tables, keys...), slices.Concat(c.Segments, stubs, segments)
		c.Tombstones = append(c.Tombstones, tombstones...)
	})
	if err == nil && q.host.OnDurable != nil {
		q.host.OnDurable()
	}
	return err
}

// sealCuts returns the times at which the segments of a memtable with these days start, apart
// from the first. A day with over an eighth of the samples gets a segment of its own.
func sealCuts(days *version.DayCounts) (cuts []int64) {
	for _, day := range days.Above(8) {
		cuts = append(cuts, day, day+chunk.Window)
	}
	return slices.Compact(cuts)
}

// seriesPerWorker take a core about a quarter of a second to seal.
const seriesPerWorker, maxSealWorkers = 1 << 17, 8

// sealWorkers returns how many goroutines should encode so many series, or 0 if the seal's own is enough.
func (q *Scheduler) sealWorkers(series int) int {
	workers := min(series/q.seriesPerWorker, runtime.GOMAXPROCS(0)-1, int(q.versions.Budget.Job()/2/output.WorkerBytes), maxSealWorkers)
	if workers < 2 {
		return 0
	}
	return workers
}
