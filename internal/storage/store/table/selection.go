package table

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Selection evaluates a filter on tables. The cursors of one goroutine share it.
type Selection struct {
	filter    selector.Filter
	span      span
	sieve     sieve
	selectors [][]condition
	listing   *Listing
	sampled   bool

	*evaluation // nil until a file is read
}

// An evaluation is what a Selection needs to read postings. It is large enough to slow a query of a node without any.
type evaluation struct {
	file        *File
	postings    tree.Cursor
	key, target []byte
	met, listed bitmap
	reads       int // of postings, in this evaluation
}

var idleEvaluations reuse.Pool[evaluation]

// release leaves the memory for reading postings to other selections. It accepts nil.
func (s *Selection) release() {
	if s != nil && s.evaluation != nil {
		s.file = nil
		idleEvaluations.Put(s.evaluation)
		s.evaluation = nil
	}
}

// A condition is a matcher in terms of postings. They list only the series that
// have a label, so a matcher that accepts its absence is met by exclusion.
type condition struct {
	*selector.Compiled
	excludes bool
	// values are those whose series are listed. If nil, each value must be tried.
	values []string
}

// NewSelection prepares filter, and listing if not nil. If sampled, cursors may also pass
// over the series without the piece.SampleLabel. It returns nil if every series is picked.
func NewSelection(filter selector.Filter, listing *Listing, sampled bool) *Selection {
	s := &Selection{
		filter: filter, listing: listing, sampled: sampled,
		span: spanOf(filter), sieve: newSieve(filter, sampled),
	}
	for _, matchers := range filter {
		if len(matchers) == 0 && listing == nil && !sampled {
			return nil
		}
		var exact, searched []condition
		for _, m := range matchers {
			c := condition{Compiled: m, excludes: m.Matches("")}
			c.values = m.SetMatches()
			if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
				c.values = []string{m.Value}
			}
			if len(c.values) > 0 && !slices.Contains(c.values, "") {
				exact = append(exact, c)
			} else {
				c.values = nil
				searched = append(searched, c)
			}
		}
		// Exact conditions are cheap, and often leave nothing to search for.
		s.selectors = append(s.selectors, append(exact, searched...))
	}
	return s
}

// BeatsReading reports whether a Selection finds filter's series faster than a look at every key does.
func BeatsReading(filter selector.Filter) bool {
	// A look at a group's keys takes as long as so many lookups of a value, or as a few searches through a label's values.
	const keysCost, searchCost = groupSpan / 16, groupSpan / 128
	cost := 0
	for _, m := range slices.Concat(filter...) {
		if cost += cmp.Or(len(required(m)), searchCost); cost > keysCost {
			return false
		}
	}
	return true
}

// A group is the selected series among those with ordinals from first to last.
type group struct {
	first, last int64
	selected    bitmap
	// patience is how many more series that add nothing to a listing are cheaper to read than a new evaluation.
	patience int
}

const minPatience = 32

// next returns the first selected ordinal from the given one on, or one beyond last.
func (g *group) next(ordinal int64) int64 { return g.first + g.selected.next(ordinal-g.first) }

// evaluate fills g for the group of the series with the given ordinal.
func (s *Selection) evaluate(file *File, ordinal int64, g *group) error {
	if s.evaluation == nil {
		s.evaluation = idleEvaluations.Take()
	}
	if s.file != file {
		s.file = file
		s.postings.Reset(file.Disk, file.Postings, 0)
		s.postings.Shared = file.Shared
	}
	s.target, s.reads = be.AppendUint64(s.target[:0], uint64(ordinal)), 0
	found, err := s.read(s.postings.Seek(s.target), nil)
	if err != nil {
		return err
	}
	if !found || len(s.key) != groupNameBytes || len(s.postings.Value()) != 8 {
		return s.malformed()
	}
	*g = group{first: int64(le.Uint64(s.postings.Value())), last: int64(be.Uint64(s.key))}
	if g.first < 0 || g.first > ordinal || g.last < ordinal {
		return s.malformed()
	}
	s.target = append(s.target[:0], s.key...)
	for _, conditions := range s.selectors {
		if err := s.meet(conditions); err != nil {
			return err
		}
		for i, word := range &s.met {
			g.selected[i] |= word
		}
	}
	if s.sampled {
		if err := s.keepSample(g); err != nil {
			return err
		}
	}
	if s.listing == nil || g.next(g.first) > g.last {
		return nil
	}
	err = s.listLacking(s.listing, &g.selected)
	g.selected.intersect(&s.listed)
	g.patience = minPatience + s.reads
	return err
}

// keepSample narrows g to its sample. A group need not list one, and then stays as it is.
func (s *Selection) keepSample(g *group) error {
	s.target = append(s.target[:groupNameBytes], piece.SampleLabel...)
	found, err := s.read(s.postings.Seek(s.target), s.target)
	if !found {
		return err
	}
	if s.listed = (bitmap{}); !s.listed.addList(s.postings.Value()) {
		return s.malformed()
	}
	g.selected.intersect(&s.listed)
	return nil
}

// meet sets s.met to the series that meet all conditions.
func (s *Selection) meet(conditions []condition) error {
	for i := range s.met {
		s.met[i] = ^uint64(0)
	}
	for _, c := range conditions {
		if !c.MayRead() {
			break // the scan confirms each series that is left
		}
		if err := s.list(c); err != nil {
			return err
		}
		var flip, left uint64
		if c.excludes {
			flip = ^flip
		}
		for i, word := range &s.listed {
			s.met[i] &= word ^ flip
			left |= s.met[i]
		}
		if left == 0 {
			break
		}
	}
	return nil
}

// list sets s.listed to the series that c includes or excludes.
func (s *Selection) list(c condition) error {
	s.listed = bitmap{}
	s.target = series.AppendField(s.target[:groupNameBytes], c.Name)
	name := len(s.target)
	for _, value := range c.values {
		s.target = series.AppendField(s.target[:name], value)
		found, err := s.read(s.postings.Seek(s.target), s.target)
		if err != nil {
			return err
		}
		if found && !s.listed.addList(s.postings.Value()) {
			return s.malformed()
		}
	}
	if c.values != nil {
		return nil
	}
	if c.Type == labels.MatchRegexp && !c.excludes {
		s.target = series.AppendField(s.target, c.Prefix())
		s.target = s.target[:len(s.target)-1] // without the field's end
	}
	found, err := s.read(s.postings.Seek(s.target), s.target)
	for ; found; found, err = s.read(s.postings.Next(), s.target) {
		// A matcher does not keep its argument, so the value needs no copy.
		value, _ := series.Key(s.key[name:]).CutField()
		matches := c.Matches(unsafe.String(unsafe.SliceData(value), len(value)))
		if matches != c.excludes && !s.listed.addList(s.postings.Value()) {
			return s.malformed()
		}
	}
	return err
}

// read takes the outcome of a move, and reports whether it led to a key with the prefix.
func (s *Selection) read(moved error, prefix []byte) (bool, error) {
	if moved != nil || !s.postings.Valid() {
		return false, moved
	}
	s.reads++
	s.key = s.postings.AppendKey(s.key[:0])
	return bytes.HasPrefix(s.key, prefix), nil
}

func (s *Selection) malformed() error { return disk.Corrupt(s.file.Disk.Path, "malformed postings") }
