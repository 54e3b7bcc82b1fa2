package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// An excerpt has what one table or segment, its origin, holds of a daily job's series. Those are scattered,
// so the job would read thirty times their size from the origin. It reads the excerpt in the origin's place.
//
// An excerpt is a function of its origin's bytes alone: it has the deleted and replaced samples too. So whatever
// applies to the origin applies to it, and it can never be out of date. It leaves the manifest in the commit
// that takes its origin out. Nothing else depends on it: it is dropped when it is damaged or its room
// is needed, and no merge, mend, snapshot or comparison of replicas reads it.
type excerpt struct {
	Origin  int64  // the file's number
	Subject string // its name
	Form    excerptForm
	// MaxBytes is the room that it was given. With more, it might have had a greater Form.
	MaxBytes int64

	// Series counts those of the subject in a table, whatever the Form.
	Series int64      `json:",omitzero"`
	Table  *tableFile `json:",omitzero"`

	// No fragment of a segment's excerpt has samples both before one of Cuts and from it on.
	Cuts []int64 `json:",omitempty"`
	// Parts hold consecutive stretches of time. There are none if the segment has none of the series.
	Parts []*excerptPart `json:",omitempty"`
}

// An excerptForm says how much an excerpt has. A greater one serves more scans.
type excerptForm int

const (
	// tooLarge has nothing. It only keeps the excerpt from being tried again.
	tooLarge excerptForm = iota
	// summaries has pages without chunks, for series that are too many to copy.
	// A witness or a tally then need not decode the chunks that the job's midnight cuts.
	summaries
	fullCopy
)

type excerptPart struct {
	record
	segment.Info
}

func (e *excerpt) files() (files []file) {
	if e.Table != nil {
		files = append(files, file{&e.Table.record, excerptSuffix, e.Table.Extent, 0, false})
	}
	for _, p := range e.Parts {
		files = append(files, file{&p.record, excerptSuffix, p.Extent, 0, false})
	}
	return files
}

func (e *excerpt) bytes() (bytes int64) {
	for _, f := range e.files() {
		bytes += f.extent.Size
	}
	return bytes
}

func (e *excerpt) isDamaged() bool {
	return slices.ContainsFunc(e.files(), func(f file) bool { return f.damaged.Load() })
}

// excerptOf returns a file's sound excerpt for a subject, or nil.
func (c *contents) excerptOf(origin int64, s *subject) *excerpt {
	for _, e := range c.Excerpts {
		if e.Origin == origin && e.Subject == s.name && !e.isDamaged() {
			return e
		}
	}
	return nil
}

func (c *contents) excerptBytes() (bytes int64) {
	for _, e := range c.Excerpts {
		bytes += e.bytes()
	}
	return bytes
}

// filesAndExcerpts yields all files, and then those of their excerpts.
func (c *contents) filesAndExcerpts(yield func(file) bool) {
	for f := range c.files {
		if !yield(f) {
			return
		}
	}
	for _, e := range c.Excerpts {
		for _, f := range e.files() {
			if !yield(f) {
				return
			}
		}
	}
}

func (c *contents) hasOriginOf(e *excerpt) bool {
	for f := range c.files {
		if f.Number == e.Origin {
			return true
		}
	}
	return false
}
