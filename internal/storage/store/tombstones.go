package store

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A tombstone hides the samples that a deletion has taken, until every older segment has been purged of them.
type tombstone struct {
	Index, Generation uint64
	Command           []byte

	// These are set by measure.
	times piece.Range
	bytes int64             // that it holds once it is compiled
	cut   *command.Division // nil unless it narrows the filter, which then picks all series
	// These are set by compile.
	filter  selector.Filter
	filings [][]filing // for each selector
	work    int        // see measureWork
}

// decode sets t.cut.
func (t *tombstone) decode() (_ command.Deletion, err error) {
	if command.KindOf(t.Command) != command.Cut {
		return command.DecodeDeletion(t.Command)
	}
	t.cut, err = command.DecodeDivision(t.Command)
	return command.Deletion{Selectors: []selector.Selector{nil}, Start: series.MinTime, End: series.MaxTime}, err
}

func (t *tombstone) measure() error {
	d, err := t.decode()
	if err != nil {
		return err
	}
	t.times = piece.Range{Start: max(d.Start, series.MinTime), End: min(d.End, series.MaxTime)}
	held, _ := selector.HeldBytes(d.Selectors, math.MaxInt64) // the leader has checked them
	t.bytes = held + tombstoneOverhead(t.Command, d.Selectors)
	return nil
}

// tombstoneOverhead bounds what a deletion holds beside its selectors' expressions.
func tombstoneOverhead(cmd []byte, selectors []selector.Selector) int64 {
	const (
		fixedBytes   = 1 << 10 // the tombstone, and the memtable that it has frozen
		matcherBytes = 512
	)
	bytes := fixedBytes + len(cmd)*(1+manifestCopies)
	for _, m := range slices.Concat(selectors...) {
		clues := 1 + strings.Count(m.Value, "|") // of a list; any other expression is charged far more than it has
		bytes += matcherBytes + clues*clueBytes
	}
	return int64(bytes)
}

func (t *tombstone) compile() error {
	d, err := t.decode()
	if err != nil {
		return err
	}
	t.filter, err = selector.Compile(d.Selectors)
	t.filings = make([][]filing, len(t.filter))
	for i, matchers := range t.filter {
		t.filings[i] = filingsOf(matchers)
		t.work += measureWork(matchers, t.filings[i])
	}
	return err
}

// hides reports whether f may still hold samples that t has deleted.
func (t *tombstone) hides(f *segmentFile) bool {
	return t.Index > f.Deleted && t.times.Overlaps(f.Times)
}

// A tombstoneSet is compiled tombstones, the oldest first. It is immutable, and all its readers share one index.
type tombstoneSet struct {
	all    []*tombstone
	bytes  int64
	work   int
	index  func() *tombstoneIndex // builds it at the first call
	spared atomic.Pointer[sparedSeries]
}

func newTombstoneSet(all []*tombstone) *tombstoneSet {
	s := &tombstoneSet{all: all, index: sync.OnceValue(func() *tombstoneIndex { return newTombstoneIndex(all) })}
	for _, t := range all {
		s.bytes, s.work = s.bytes+t.bytes, s.work+t.work
	}
	return s
}

// timesAfter bounds the times of the tombstones after an index.
func (s *tombstoneSet) timesAfter(index uint64) piece.Range {
	times := noTimes
	for _, t := range s.all {
		if t.Index > index {
			times = times.Hull(t.times)
		}
	}
	return times
}

// pick returns a finder of the tombstones that keep accepts, or nil if there are none.
func (s *tombstoneSet) pick(keep func(*tombstone) bool) *tombstoneFinder {
	if !slices.ContainsFunc(s.all, keep) {
		return nil
	}
	f := &tombstoneFinder{set: s, picked: make([]bool, len(s.all))}
	for i, t := range s.all {
		f.picked[i] = keep(t)
	}
	return f
}

func (s *tombstoneSet) pickAll() *tombstoneFinder {
	return s.pick(func(*tombstone) bool { return true })
}

// A tombstoneFinder matches one reader's series with some tombstones of a set. A nil one has none.
type tombstoneFinder struct {
	set    *tombstoneSet
	picked []bool

	index      *tombstoneIndex // nil until the first series
	unfiled    []int32         // those of the index that are picked
	candidates []int32         // of the last series
	prefix     series.Key      // if not empty, all keys that start with it have those candidates
}

// all yields the picked tombstones, the oldest first.
func (f *tombstoneFinder) all(yield func(*tombstone) bool) {
	for i := 0; f != nil && i < len(f.picked); i++ {
		if f.picked[i] && !yield(f.set.all[i]) {
			return
		}
	}
}

// appendMatches appends the tombstones whose selectors pick a series, the oldest first.
func (f *tombstoneFinder) appendMatches(dst []*tombstone, key series.Key) []*tombstone {
	if f == nil {
		return dst
	}
	if len(f.prefix) == 0 || !bytes.HasPrefix(key, f.prefix) {
		f.findCandidates(key)
	}
	for _, i := range f.candidates {
		if t := f.set.all[i]; f.picked[i] && t.filter.Matches(key) && (t.cut == nil || t.cut.Drops(key)) {
			dst = append(dst, t)
		}
	}
	return dst
}

func (f *tombstoneFinder) findCandidates(key series.Key) {
	if f.index == nil {
		f.index = f.set.index()
		f.unfiled = where(f.index.unfiled, func(i int32) bool { return f.picked[i] })
	}
	found, prefix := f.index.appendFiled(append(f.candidates[:0], f.unfiled...), key)
	if len(found) > max(len(f.unfiled), 1) {
		slices.Sort(found)
		found = slices.Compact(found)
	}
	f.candidates, f.prefix = found, append(f.prefix[:0], prefix...)
}

// tried returns about how much work the last series took.
func (f *tombstoneFinder) tried() (work int) {
	for i := 0; f != nil && i < len(f.candidates); i++ {
		work += 1 + f.set.all[f.candidates[i]].work
	}
	return work
}
