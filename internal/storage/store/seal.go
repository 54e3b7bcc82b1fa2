package store

import (
	"cmp"
	"sync"

	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// seal writes a frozen memtable to new files, and makes its last command the durable one.
func (s *Store) seal(c *contents, f *frozen) error {
	fresh := []*table.Fresh{f.series}
	var (
		keys    []*tableFile
		keysErr error
		writing sync.WaitGroup
	)
	// A burst of new series waits for this, so the two kinds of file are written side by side.
	writing.Go(func() { keys, keysErr = s.writeTable(s.rowsOf(tableCursors(nil, fresh, allNumbers, nil))) })
	r := newReader(nil, nil, 0)
	r.addMemtable(f.memtable, false)
	segments, err := s.writeSegments(sealCuts(&f.days), func(w *segmentWriter) error {
		return w.copy(c.Tables, fresh, r, allTimes)
	})
	writing.Wait()
	added := append(filesOf(keys), filesOf(segments)...)
	if err := cmp.Or(keysErr, err); err != nil {
		s.discardAll(added)
		return err
	}
	err = s.commit(added, f, func(c *contents) {
		for _, out := range segments {
			out.Deleted, out.Replaced, out.Overrides = f.began, f.began, f.overrides
			out.covered.Store(true)
		}
		c.State, c.Dropped = f.end, c.Dropped.with(f.dropped)
		c.Tables, c.Segments = append(c.Tables, keys...), append(c.Segments, segments...)
		if f.tombstone != nil {
			c.Tombstones = append(c.Tombstones, f.tombstone)
		}
	})
	if err == nil && s.opts.OnDurable != nil {
		s.opts.OnDurable()
	}
	return err
}

func filesOf[F interface{ file() file }](some []F) (files []file) {
	for _, f := range some {
		files = append(files, f.file())
	}
	return files
}
