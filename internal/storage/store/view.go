package store

import (
	"errors"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/wal"
)

// A view is the store's state between two changes of its manifest. It is immutable.
type view struct {
	meta    []byte
	horizon int64
	layers
}

// layers are oldest first, and every head is newer than every segment.
//
// Two layers hold a sample for the same series and time only if Overwrite
// replaced it. Then the newer is marked as one that overrides, and its digests
// are a difference. So the store's digests are always the sum of its layers'.
type layers struct {
	segments []*sealed
	heads    []*fresh // the last takes the writes, and the others wait to be sealed
}

// sealed is a layer on disk.
type sealed struct {
	*segment.Segment
	number    int64
	overrides bool
	users     atomic.Int32 // the store while it lists the segment, and readers
	merging   bool         // under Store.mu
	probe     probe        // under Store.writing
}

// fresh is a layer in memory.
type fresh struct {
	*head.Head
	log      *wal.Log
	number   int64
	promised atomic.Int64 // the log's size when an Import last returned

	// These change under Store.writing, while the head takes writes.
	overrides  bool
	replayCost int64
}

func (s *Store) openSealed(record segmentRecord) (*sealed, error) {
	file, err := segment.Open(s.fs, s.segmentPath(record.Number), record.Info)
	if err != nil {
		return nil, err
	}
	layer := &sealed{Segment: file, number: record.Number, overrides: record.Overrides}
	layer.users.Store(1)
	return layer, nil
}

func (l *sealed) release() {
	if l.users.Add(-1) == 0 {
		l.Close()
	}
}

// acquire returns the current view, whose files stay open until its release.
func (s *Store) acquire() (*view, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.err(); err != nil {
		return nil, err
	}
	v := s.view.Load()
	for _, layer := range v.segments {
		layer.users.Add(1)
	}
	return v, nil
}

func (l layers) release() {
	for _, layer := range l.segments {
		layer.release()
	}
}

// close gives up the store's own use of the layers.
func (l layers) close() (err error) {
	l.release()
	for _, h := range l.heads {
		err = errors.Join(err, h.log.Close())
	}
	return err
}

// commit durably replaces the view with a changed copy.
func (s *Store) commit(change func(*view)) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	if err := s.err(); err != nil {
		return err
	}
	v := *s.view.Load()
	v.segments, v.heads = slices.Clone(v.segments), slices.Clone(v.heads)
	change(&v)
	m := manifest{Identity: s.id, Meta: v.meta, Horizon: v.horizon}
	for _, layer := range v.segments {
		m.Segments = append(m.Segments, segmentRecord{layer.number, layer.overrides, layer.Info})
	}
	for _, h := range v.heads {
		m.Logs = append(m.Logs, h.number)
	}
	if err := s.writeManifest(&m); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view.Store(&v)
	return nil
}

// active returns the head that takes writes, or nil before the first write.
func (l layers) active() *fresh {
	if len(l.heads) == 0 {
		return nil
	}
	return l.heads[len(l.heads)-1]
}

func (l layers) headBytes() (bytes int64) {
	for _, h := range l.heads {
		bytes += h.Bytes()
	}
	return bytes
}

// within returns the layers that may hold samples from start to end.
func (l layers) within(start, end int64) (some layers) {
	for _, layer := range l.segments {
		if layer.Overlaps(start, end) {
			some.segments = append(some.segments, layer)
		}
	}
	for _, h := range l.heads {
		if h.Overlaps(start, end) {
			some.heads = append(some.heads, h)
		}
	}
	return some
}

// readAheadBytes is shared by the cursors of one scan or job.
const readAheadBytes = 384 << 10

// cursors returns a cursor for each layer, over the series that filter picks.
// They may leave out those outside values and, if sampled, those without the piece.SampleLabel.
func (l layers) cursors(filter selector.Filter, values *segment.ValueRange, sampled bool) []piece.Cursor {
	var cursors []piece.Cursor
	if n := int64(len(l.segments)); n > 0 {
		selection := segment.NewSelection(filter, values, sampled)
		for _, layer := range l.segments {
			cursors = append(cursors, layer.Cursor(selection, readAheadBytes/max(n, 3)))
		}
	}
	for _, h := range l.heads {
		cursors = append(cursors, h.Cursor(filter, sampled))
	}
	return cursors
}

func (l layers) digests() []digest.Source {
	var sources []digest.Source
	for _, layer := range l.segments {
		sources = append(sources, layer.Cells())
	}
	for _, h := range l.heads {
		sources = append(sources, h)
	}
	return sources
}
