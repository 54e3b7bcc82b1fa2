package store

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A store remembers about 2,000 small edits.
const recentEditsBytes, pastEditBytes = 512 << 10, 192

// A pastEdit bounds what an edit has changed. It has the command of a deletion or a cut, or else the series of a replacement.
type pastEdit struct {
	index, generation uint64
	times             piece.Range
	deletion          []byte
	replaced          *roaring64.Bitmap
	isCut             bool
}

func pastDeletion(t *version.Tombstone) pastEdit {
	return pastEdit{index: t.Index, generation: t.Generation, times: t.Times, deletion: bytes.Clone(t.Command), isCut: t.Cut != nil}
}

func pastReplacement(index uint64) pastEdit {
	return pastEdit{index: index, times: piece.Range{Start: series.MaxTime, End: series.MinTime}, replaced: roaring64.New()}
}

func (e *pastEdit) include(number uint64, start, end int64) {
	e.replaced.Add(number)
	e.times = piece.Range{Start: min(e.times.Start, start), End: max(e.times.End, end)}
}

func (e *pastEdit) bytes() int {
	if e.replaced != nil {
		return pastEditBytes + 2*int(e.replaced.GetSizeInBytes()) // its slices have room to grow
	}
	return pastEditBytes + len(e.deletion)
}

// recentEdits has every edit after an index. It lives in memory, and is safe for concurrent use.
type recentEdits struct {
	mu    sync.Mutex
	after uint64
	edits []pastEdit
	bytes int
}

func (r *recentEdits) add(e pastEdit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.edits, r.bytes = append(r.edits, e), r.bytes+e.bytes()
	for r.bytes > recentEditsBytes {
		r.after, r.bytes = r.edits[0].index, r.bytes-r.edits[0].bytes()
		r.edits[0], r.edits = pastEdit{}, r.edits[1:]
	}
}

// since returns those after an index that overlap some times, and whether none has been forgotten.
func (r *recentEdits) since(index uint64, times piece.Range) (found []pastEdit, isWhole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.edits {
		if e.index > index && e.times.Overlaps(times) {
			found = append(found, e)
		}
	}
	return found, r.after <= index
}

// MayHaveEdited reports whether a deletion or replacement after an index may have been meant for a sample of the
// selected series or of the keys, from start through end. It says so too if the store no longer knows.
func (s *Store) MayHaveEdited(ctx context.Context, after uint64, selectors []selector.Selector, keys []series.Key, start, end int64) (bool, error) {
	edits, isWhole := s.recentEdits.since(after, piece.Range{Start: start, End: end})
	if !isWhole || len(edits) == 0 {
		return !isWhole, nil
	}
	selected, err := s.draftTombstone(selectors, start, end)
	if err != nil {
		return true, err
	}
	v, err := s.versions.Acquire()
	if err != nil {
		return true, err
	}
	defer v.Release()
	set := seriesSet{view: v, filter: selected.Filter, keys: keys, numbers: make([]uint64, len(keys))}
	ids := make([]series.ID, len(keys))
	for i, key := range keys {
		ids[i] = s.versions.Hasher.ID(key)
	}
	if err := s.findNumbers(v, ids, set.numbers); err != nil {
		return true, s.versions.Notice(err)
	}
	for _, e := range edits {
		if isMet, err := set.meets(ctx, e); isMet || err != nil {
			return true, s.versions.Notice(err)
		}
	}
	return false, nil
}

// A seriesSet has the series that a filter picks, and some keys. Those have numbers, or 0 if they are new.
type seriesSet struct {
	view    *version.View
	filter  selector.Filter
	keys    []series.Key
	numbers []uint64
}

func (set seriesSet) meets(ctx context.Context, e pastEdit) (bool, error) {
	if err := ctx.Err(); err != nil {
		return true, err
	}
	if e.replaced != nil {
		return set.meetsNumbers(e.replaced)
	}
	if e.isCut { // it changes no series that stays
		return false, nil
	}
	t := &version.Tombstone{Command: e.deletion}
	if err := t.Compile(); err != nil || slices.ContainsFunc(set.keys, t.Filter.Matches) {
		return true, err
	}
	switch {
	case set.filter.Excludes(t.Filter):
		return false, nil
	case set.filter.Implies(t.Filter), e.generation != set.view.Generation(): // the table may have lost the series since
		return true, nil
	default:
		return set.meetsFilter(t.Filter)
	}
}

// meetsNumbers passes over a series that has left the table. The deletion that emptied it is a later edit.
func (set seriesSet) meetsNumbers(numbers *roaring64.Bitmap) (bool, error) {
	finder := keyFinder{view: set.view}
	for each := numbers.Iterator(); len(set.filter) > 0 && each.HasNext(); {
		if key, err := finder.find(each.Next()); err != nil || key != nil && set.filter.Matches(key) {
			return true, err
		}
	}
	return slices.ContainsFunc(set.numbers, numbers.Contains), nil
}

// meetsFilter reports whether the table has a series that both filters pick.
func (set seriesSet) meetsFilter(other selector.Filter) (bool, error) {
	both := slices.Clone(other)
	if len(set.filter) == 1 { // the index can then leave out the rest
		for i := range both {
			both[i] = slices.Concat(both[i], set.filter[0])
		}
	}
	var fresh []*table.Fresh
	for m := range set.view.Memtables {
		if m.Series.Len() > 0 {
			fresh = append(fresh, m.Series)
		}
	}
	var rows table.Merged
	defer rows.Close()
	err := rows.Seek(read.TableCursors(set.view.Tables, fresh, version.AllNumbers, table.NewSelection(both, nil, false)), nil, nil)
	for ; err == nil && rows.Row().Key != nil; err = rows.Next() {
		if key := rows.Row().Key; other.Matches(key) && set.filter.Matches(key) {
			return true, nil
		}
	}
	return err != nil, err
}
