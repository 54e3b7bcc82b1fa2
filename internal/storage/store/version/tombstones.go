package version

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

// A Tombstone hides the samples that a deletion has taken, until every older segment has been purged of them.
type Tombstone struct {
	Index, Generation uint64
	Command           []byte

	// These are set by measure.
	Times piece.Range       `json:"-"`
	Bytes int64             `json:"-"` // that it holds once it is compiled
	Cut   *command.Division `json:"-"` // nil unless it narrows the filter, which then picks all series
	// These are set by compile.
	Filter  selector.Filter `json:"-"`
	filings [][]filing      // for each selector
	Work    int             `json:"-"` // see measureWork
}

// decode sets t.cut.
func (t *Tombstone) decode() (_ command.Deletion, err error) {
	if command.KindOf(t.Command) != command.Cut {
		return command.DecodeDeletion(t.Command)
	}
	t.Cut, err = command.DecodeDivision(t.Command)
	return command.Deletion{Selectors: []selector.Selector{nil}, Start: series.MinTime, End: series.MaxTime}, err
}

// Measure decodes the command, and sets the times and the bytes.
func (t *Tombstone) Measure() error {
	d, err := t.decode()
	if err != nil {
		return err
	}
	t.Times = piece.Range{Start: max(d.Start, series.MinTime), End: min(d.End, series.MaxTime)}
	held, _ := selector.HeldBytes(d.Selectors, math.MaxInt64) // the leader has checked them
	t.Bytes = held + TombstoneOverhead(t.Command, d.Selectors)
	return nil
}

// TombstoneOverhead bounds what a deletion holds beside its selectors' expressions.
func TombstoneOverhead(cmd []byte, selectors []selector.Selector) int64 {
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

// Compile compiles the command's selectors.
func (t *Tombstone) Compile() error {
	d, err := t.decode()
	if err != nil {
		return err
	}
	t.Filter, err = selector.Compile(d.Selectors)
	t.filings = make([][]filing, len(t.Filter))
	for i, matchers := range t.Filter {
		t.filings[i] = filingsOf(matchers)
		t.Work += measureWork(matchers, t.filings[i])
	}
	return err
}

// Hides reports whether f may still hold samples that t has deleted.
func (t *Tombstone) Hides(f *SegmentFile) bool {
	return t.Index > f.Deleted && t.Times.Overlaps(f.Times)
}

// A TombstoneSet is compiled tombstones, the oldest first. It is immutable, and all its readers share one index.
type TombstoneSet struct {
	All    []*Tombstone
	Bytes  int64
	Work   int
	Index  func() *tombstoneIndex // builds it at the first call
	Spared atomic.Pointer[SparedSeries]
}

// NewTombstoneSet returns the set of some compiled tombstones, which come oldest first.
func NewTombstoneSet(all []*Tombstone) *TombstoneSet {
	s := &TombstoneSet{All: all, Index: sync.OnceValue(func() *tombstoneIndex { return newTombstoneIndex(all) })}
	for _, t := range all {
		s.Bytes, s.Work = s.Bytes+t.Bytes, s.Work+t.Work
	}
	return s
}

// TimesAfter bounds the times of the tombstones after an index.
func (s *TombstoneSet) TimesAfter(index uint64) piece.Range {
	times := NoTimes
	for _, t := range s.All {
		if t.Index > index {
			times = times.Hull(t.Times)
		}
	}
	return times
}

// Pick returns a finder of the tombstones that keep accepts, or nil if there are none.
func (s *TombstoneSet) Pick(keep func(*Tombstone) bool) *TombstoneFinder {
	if !slices.ContainsFunc(s.All, keep) {
		return nil
	}
	f := &TombstoneFinder{set: s, picked: make([]bool, len(s.All))}
	for i, t := range s.All {
		f.picked[i] = keep(t)
	}
	return f
}

// PickAll returns a finder of all tombstones, or nil if there are none.
func (s *TombstoneSet) PickAll() *TombstoneFinder {
	return s.Pick(func(*Tombstone) bool { return true })
}

// A TombstoneFinder matches one reader's series with some tombstones of a set. A nil one has none.
type TombstoneFinder struct {
	set    *TombstoneSet
	picked []bool

	index      *tombstoneIndex // nil until the first series
	unfiled    []int32         // those of the index that are picked
	candidates []int32         // of the last series
	prefix     series.Key      // if not empty, all keys that start with it have those candidates
}

// All yields the picked tombstones, the oldest first.
func (f *TombstoneFinder) All(yield func(*Tombstone) bool) {
	for i := 0; f != nil && i < len(f.picked); i++ {
		if f.picked[i] && !yield(f.set.All[i]) {
			return
		}
	}
}

// AppendMatches appends the tombstones whose selectors pick a series, the oldest first.
func (f *TombstoneFinder) AppendMatches(dst []*Tombstone, key series.Key) []*Tombstone {
	if f == nil {
		return dst
	}
	if len(f.prefix) == 0 || !bytes.HasPrefix(key, f.prefix) {
		f.findCandidates(key)
	}
	for _, i := range f.candidates {
		if t := f.set.All[i]; f.picked[i] && t.Filter.Matches(key) && (t.Cut == nil || t.Cut.Drops(key)) {
			dst = append(dst, t)
		}
	}
	return dst
}

func (f *TombstoneFinder) findCandidates(key series.Key) {
	if f.index == nil {
		f.index = f.set.Index()
		f.unfiled = Where(f.index.unfiled, func(i int32) bool { return f.picked[i] })
	}
	found, prefix := f.index.appendFiled(append(f.candidates[:0], f.unfiled...), key)
	if len(found) > max(len(f.unfiled), 1) {
		slices.Sort(found)
		found = slices.Compact(found)
	}
	f.candidates, f.prefix = found, append(f.prefix[:0], prefix...)
}

// Tried returns about how much work the last series took.
func (f *TombstoneFinder) Tried() (work int) {
	for i := 0; f != nil && i < len(f.candidates); i++ {
		work += 1 + f.set.All[f.candidates[i]].Work
	}
	return work
}
