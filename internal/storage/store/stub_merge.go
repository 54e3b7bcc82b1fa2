package store

import (
	"bytes"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Each seal cuts a day that is being attached, so a full shard's comes as dozens of stubs. Merging them row by row
// would take longer than attaching does. But their keys follow one another, so their pages are only put end to end.

// A keyRange bounds the series of an attached stub. The manifest does not keep it.
type keyRange struct{ first, last series.Key }

// stubFanIn is how many stubs of a day are merged although more may follow.
const stubFanIn = 8

// stubMerges offers a merge of the stubs that have the same source.
func (l *layout) stubMerges(yield func(fileJob) bool) bool {
	bySource := make(map[string][]*segmentFile)
	for _, f := range l.Segments {
		if f.isStub() && f.available() && f.Provisional <= l.State.Index {
			bySource[f.Stub.Source] = append(bySource[f.Stub.Source], f)
		}
	}
	maps.DeleteFunc(bySource, func(_ string, stubs []*segmentFile) bool {
		return len(stubs) < 2 || len(stubs) < stubFanIn && !l.finished[chunk.WindowStart(stubs[0].Times.Start)]
	})
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		if !l.offer(yield, lastMerge, bySource[source]) {
			return false
		}
	}
	return true
}

// joinedKeys returns the range of keys of some attached stubs, or nil unless each lies wholly after the one before.
func joinedKeys(stubs ...*segmentFile) *keyRange {
	for i, f := range stubs {
		if f.keys == nil || i > 0 && bytes.Compare(stubs[i-1].keys.last, f.keys.first) >= 0 {
			return nil
		}
	}
	return &keyRange{stubs[0].keys.first, stubs[len(stubs)-1].keys.last}
}

// joinable returns the joinedKeys of a job's inputs, if it would change none of their rows.
func (l *layout) joinable(j fileJob) *keyRange {
	mayChange := func(f *segmentFile) bool {
		return l.removals.hide(f) || len(l.replacers(f)) > 0 || f.Times.Start < l.removals.purged
	}
	keys := joinedKeys(j.segments...)
	if keys == nil || j.kind != lastMerge || slices.ContainsFunc(j.segments, mayChange) {
		return nil
	}
	return keys
}

// join adds the pages of stubs that have joinedKeys.
func (w *segmentWriter) join(stubs []*segmentFile) error {
	for _, f := range stubs {
		out, err := w.writerAt(f.Times.Start, int(f.Size))
		if err == nil {
			err = out.AddPages(f.open())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
