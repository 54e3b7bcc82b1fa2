package table

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Listing lets cursors pass over the series that would add nothing to a list of label names, or of
// one label's values. The list grows while they run. All its texts are encoded as fields of a key.
type Listing struct {
	// Label is nil in a list of names.
	Label series.Key
	// The list takes the fields from From up to, but without, Before. An empty Before is no bound.
	From, Before series.Key
	// Lacks hears of the fields of the selected series, and reports whether the list still wants a series with one. It may lower Before.
	Lacks func(field series.Key) bool
	// Skip may spare a walk through the fields of a file's series, which have the numbers from first to last.
	// If it knows, it returns the least that follows a field and may be lacking, or nil for none.
	Skip func(field series.Key, first, last uint64) (next series.Key, knows bool)
}

// Fields yields those fields of a key that are of the list's kind.
func (l *Listing) Fields(key series.Key, yield func(field series.Key) bool) {
	for len(key) > 0 {
		var name, value series.Key
		name, key = key.CutEncodedField()
		value, key = key.CutEncodedField()
		switch {
		case l.Label == nil && !yield(name):
			return
		case bytes.Equal(name, l.Label):
			yield(value)
			return
		}
	}
}

// gains reports whether a series may add to the list. Without a list, any may.
func (l *Listing) gains(key series.Key) (gains bool) {
	if l == nil {
		return true
	}
	l.Fields(key, func(field series.Key) bool {
		gains = l.Lacks(field) || gains
		return true
	})
	return gains
}

// listLacking sets s.listed to at least those of the selected series that have a field which l lacks.
func (s *Selection) listLacking(l *Listing, selected *bitmap) error {
	s.listed = bitmap{}
	s.target = append(append(s.target[:groupNameBytes], l.Label...), l.From...)
	prefix := len(s.target) - len(l.From)
	found, err := s.read(s.postings.Seek(s.target), s.target[:prefix])
	for walked := 0; found; walked++ {
		if walked%(prefetchPostings/2) == longWalk && s.postings.Cold() {
			s.prefetchPostings()
		}
		field, _ := series.Key(s.key[prefix:]).CutEncodedField()
		if len(l.Before) > 0 && bytes.Compare(field, l.Before) >= 0 {
			break
		}
		lacks := len(field) > 0 && string(s.key[groupNameBytes:]) != piece.SampleLabel &&
			(l.Label == nil || selected.mayMeet(s.postings.Value())) && l.Lacks(field)
		if lacks && !s.listed.addList(s.postings.Value()) {
			return s.malformed()
		}
		var next series.Key
		skips := false
		if !lacks {
			next, skips = l.Skip(field, s.file.FirstNumber, s.file.LastNumber)
		}
		switch {
		case skips && next == nil:
			return nil
		case skips:
			s.target = append(s.target[:prefix], next...)
		case lacks || l.Label != nil || len(field) == 0:
			found, err = s.read(s.postings.Next(), s.target[:prefix])
			continue
		default:
			s.target = append(s.target[:prefix], field...)
			s.target[len(s.target)-1]++ // the field's end, so this is past all values of that name
		}
		found, err = s.read(s.postings.Seek(s.target), s.target[:prefix])
	}
	return err
}

// A walk of longWalk postings that waits for the disk asks it for the next prefetchPostings.
const longWalk, prefetchPostings = 64, 4096

func (s *Selection) prefetchPostings() {
	const mostLeaves = 32
	p, at := tree.Prefetcher{File: s.file.Disk}, s.postings.Ordinal()
	_ = s.postings.PrefetchLeaves(&p, at, at+prefetchPostings, mostLeaves) // the walk meets any damage itself
	p.Flush()
}

// IsShort reports whether l lists metrics or names. One series then stands for thousands, so to look ahead would be a waste.
func (l *Listing) IsShort() bool { return l != nil && l.followsShapes() }
