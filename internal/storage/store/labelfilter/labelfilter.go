// Package labelfilter tells, without reading the disk, for which selectors a store is sure to have no series.
//
// It keeps a Bloom filter of the labels in each part of the table of series. Nothing is stored, and writes do no work
// for it: a file's filter is built from its postings when it is first needed, and a memtable's filter is extended by
// the series that have come since the last question. So a store that is never asked has no filters.
//
// # Invariants
//
//   - An answer covers every series that the store had when it was asked. While a filter lacks some, there is no answer.
//   - A filter belongs to one part, which never loses a series or changes its keys. A seal, a merge or a mend makes a
//     new part, and so a new filter.
//   - The filters hold a fixed share of the store's memory at most. Beyond that they get coarser, and rule out less.
//
// For example, with one file that has kw{device="a"}, and a memtable that has volts{device="b"}:
//
//	kw{device="a"}     may match: the file has both labels
//	kw{device="b"}     cannot match: no part has both
//	{device=~"b|c"}    may match
package labelfilter

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// budgetShare is the filters' part of the store's memory.
	budgetShare = 20
	// updateWait is how long after its start a question waits for an update. That covers the usual few new series.
	updateWait = 20 * time.Millisecond
	// A memtable's filter is sized for freshLabels new labels in each series, and for minFreshSeries at least.
	freshLabels, minFreshSeries = 4, 256
)

// The reasons for which a store cannot tell.
var (
	ErrBuilding = errors.New("the filters of its labels are being built")
	ErrDamaged  = errors.New("its table of series is damaged")
)

// A Set is the filters of one store. It is safe for concurrent use.
type Set struct {
	versions *version.Set
	filters  atomic.Pointer[map[partID]filter] // replaced by each update
	bytes    atomic.Int64

	mu      sync.Mutex
	running *update // nil unless one runs
}

// A partID names a part of the table, without keeping it in memory. One of its fields is set.
type partID struct {
	file  weak.Pointer[version.TableFile]
	fresh weak.Pointer[table.Fresh]
}

// A part is a file or a memtable's series, as of some moment.
type part struct {
	id     partID
	file   *version.TableFile
	fresh  *table.Fresh
	series int64
	labels int64 // that a new filter should have room for
}

// A filter has the labels of a part's first so many series.
type filter struct {
	bloom
	series int64
	labels int64 // that it was made for
}

type update struct {
	began time.Time
	done  chan struct{}
}

// New returns the empty set of a store.
func New(versions *version.Set) *Set {
	s := &Set{versions: versions}
	s.filters.Store(new(map[partID]filter))
	return s
}

// Bytes returns the memory that the filters hold.
func (s *Set) Bytes() int64 { return s.bytes.Load() }

// Match adds to matches the selectors for which the store may have a series. After an error, matches means nothing.
func (s *Set) Match(terms selector.Terms, matches selector.Matches) error {
	v := s.versions.Current()
	for _, f := range v.Tables {
		if f.Damaged.Load() {
			return ErrDamaged
		}
	}
	blooms, err := s.await(partsOf(v))
	if err != nil {
		return err
	}
	for _, b := range blooms {
		if err := terms.Match(matches, b.mayHave); err != nil {
			return err
		}
	}
	return nil
}

func partsOf(v *version.View) (parts []part) {
	for _, f := range v.Tables {
		parts = append(parts, part{id: partID{file: weak.Make(f)}, file: f, series: f.Len(), labels: f.MaxLabels()})
	}
	for m := range v.Memtables {
		if count := int64(m.Series.Len()); count > 0 {
			labels := freshLabels * max(2*count, minFreshSeries)
			parts = append(parts, part{id: partID{fresh: weak.Make(m.Series)}, fresh: m.Series, series: count, labels: labels})
		}
	}
	return parts
}

// await returns a filter for each part. The first update that it meets may have begun before the parts' latest series came.
func (s *Set) await(parts []part) ([]bloom, error) {
	for range 2 {
		if blooms, ok := s.lookUp(parts); ok {
			return blooms, nil
		}
		u := s.startUpdate()
		select {
		case <-u.done:
		case <-time.After(updateWait - time.Since(u.began)):
		}
	}
	if blooms, ok := s.lookUp(parts); ok {
		return blooms, nil
	}
	return nil, ErrBuilding
}

func (s *Set) lookUp(parts []part) (blooms []bloom, ok bool) {
	filters := *s.filters.Load()
	for _, p := range parts {
		f, found := filters[p.id]
		if !found || f.series < p.series {
			return nil, false
		}
		blooms = append(blooms, f.bloom)
	}
	return blooms, true
}

// startUpdate returns the update that runs.
func (s *Set) startUpdate() *update {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == nil {
		u := &update{began: time.Now(), done: make(chan struct{})}
		s.running = u
		go func() {
			_ = s.versions.Notice(s.update()) // a part without a filter makes the next question try again
			s.mu.Lock()
			defer s.mu.Unlock()
			s.running = nil
			close(u.done)
		}()
	}
	return s.running
}

// Wait is for after the store's life has ended. It returns once no file is being read.
func (s *Set) Wait() {
	s.mu.Lock()
	u := s.running
	s.mu.Unlock()
	if u != nil {
		<-u.done
	}
}

// update makes the filters those of the current view. Each part may have memory in proportion to its labels.
func (s *Set) update() error {
	v, err := s.versions.Acquire()
	if err != nil {
		return err
	}
	defer v.Release()
	parts, allLabels := partsOf(v), 1.0
	for _, p := range parts {
		allLabels += float64(p.labels)
	}
	room := func(p part) int64 {
		return int64(float64(s.versions.Budget/budgetShare) * float64(p.labels) / allLabels)
	}

	// First free the filters of the parts that are gone, and those that have outgrown their size.
	old, kept := *s.filters.Load(), make(map[partID]filter, len(parts))
	for _, p := range parts {
		if f, found := old[p.id]; found && p.labels <= 2*f.labels {
			for f.bytes() > room(p) && f.canHalve() {
				f.bloom = f.halved()
			}
			kept[p.id] = f
		}
	}
	s.publish(kept)
	for _, p := range parts {
		f, found := kept[p.id]
		if found && f.series >= p.series {
			continue
		}
		if !found {
			f = filter{bloom: newBloom(min(p.labels*labelBytes, room(p))), labels: p.labels}
			s.bytes.Add(f.bytes())
		}
		if f, err = s.extend(f, p); err == nil {
			kept[p.id] = f
		}
		if s.publish(kept); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) publish(filters map[partID]filter) {
	bytes := int64(0)
	for _, f := range filters {
		bytes += f.bytes()
	}
	s.filters.Store(new(maps.Clone(filters)))
	s.bytes.Store(bytes)
}

// extend returns f with all of the part's series.
func (s *Set) extend(f filter, p part) (filter, error) {
	if p.fresh != nil {
		first, _ := p.fresh.Numbers()
		for ; f.series < p.series; f.series++ {
			for label, rest := p.fresh.Key(first + uint64(f.series)).CutLabel(); len(label) > 0; label, rest = rest.CutLabel() {
				f.add(selector.HashLabel(label))
			}
		}
		return f, nil
	}
	file := table.File{Info: p.file.Info, Disk: p.file.Sequential()}
	err := file.EachLabel(int64(s.versions.Budget.Buffer()), func(label series.Key) error {
		f.add(selector.HashLabel(label))
		return s.versions.Stopped()
	})
	for f.canHalve() && f.isSparse() { // many groups may have the same labels
		f.bloom = f.halved()
	}
	f.series = p.series
	return f, err
}
