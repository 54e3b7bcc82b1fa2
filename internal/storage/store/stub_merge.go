package store

import (
	"bytes"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// stubFanIn is how many stubs of a day are merged although more may follow.
const stubFanIn = 8

// stubMerges offers a merge of the stubs that have the same source.
func (l *layout) stubMerges(yield func(fileJob) bool) bool {
	bySource := make(map[string][]*version.SegmentFile)
	for _, f := range l.Segments {
		if f.IsStub() && f.Available() && f.Provisional <= l.State.Index {
			bySource[f.Stub.Source] = append(bySource[f.Stub.Source], f)
		}
	}
	maps.DeleteFunc(bySource, func(_ string, stubs []*version.SegmentFile) bool {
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
func joinedKeys(stubs ...*version.SegmentFile) *version.KeyRange {
	for i, f := range stubs {
		if f.Keys == nil || i > 0 && bytes.Compare(stubs[i-1].Keys.Last, f.Keys.First) >= 0 {
			return nil
		}
	}
	return &version.KeyRange{First: stubs[0].Keys.First, Last: stubs[len(stubs)-1].Keys.Last}
}

// joinable returns the joinedKeys of a job's inputs, if it would change none of their rows.
func (l *layout) joinable(j fileJob) *version.KeyRange {
	mayChange := func(f *version.SegmentFile) bool {
		return l.removals.Hide(f) || len(l.Replacers(f)) > 0 || f.Times.Start < l.removals.Purged
	}
	keys := joinedKeys(j.segments...)
	if keys == nil || j.kind != lastMerge || slices.ContainsFunc(j.segments, mayChange) {
		return nil
	}
	return keys
}
