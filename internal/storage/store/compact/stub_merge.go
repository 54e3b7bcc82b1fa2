package compact

import (
	"bytes"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// StubFanIn is how many stubs of a day are merged although more may follow.
const StubFanIn = 8

// stubMerges offers a merge of the stubs that have the same source.
func (l *Layout) stubMerges(yield func(Job) bool) bool {
	bySource := make(map[string][]*version.SegmentFile)
	for _, f := range l.Segments {
		if f.IsStub() && f.Available() && f.Provisional <= l.State.Index {
			bySource[f.Stub.Source] = append(bySource[f.Stub.Source], f)
		}
	}
	maps.DeleteFunc(bySource, func(_ string, stubs []*version.SegmentFile) bool {
		return len(stubs) < 2 || len(stubs) < StubFanIn && !l.finished[chunk.WindowStart(stubs[0].Times.Start)]
	})
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		if !l.offer(yield, LastMerge, bySource[source]) {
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
func (l *Layout) joinable(j Job) *version.KeyRange {
	mayChange := func(f *version.SegmentFile) bool {
		return l.Removals.Hide(f) || len(l.Replacers(f)) > 0 || f.Times.Start < l.Removals.Purged
	}
	keys := joinedKeys(j.Segments...)
	if keys == nil || j.Kind != LastMerge || slices.ContainsFunc(j.Segments, mayChange) {
		return nil
	}
	return keys
}
