package promql

import (
	"errors"
	"maps"
	"strings"

	"github.com/prometheus/prometheus/util/annotations"
)

const (
	// maxNotes limits the warnings and remarks that a query collects, and maxNoteBytes the text of each.
	maxNotes, maxNoteBytes = 20, 400
	// MaxNotesBytes limits the text of a plan's Notes, but for the positions and figures that printing adds.
	MaxNotesBytes = maxNotes * maxNoteBytes
)

// shortened cuts the middle out of a note that quotes a long label. Its start says what is wrong, and its end in which metric.
func shortened(note error) error {
	const gap, tail = "...", 100
	text := note.Error()
	if len(text) <= maxNoteBytes {
		return note
	}
	text = text[:maxNoteBytes-len(gap)-tail] + gap + text[len(text)-tail:]
	return finalNote{text: strings.ToValidUTF8(text, ""), isInfo: errors.Is(note, annotations.PromQLInfo)}
}

func (p *Plan) note(note error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.notes) < maxNotes {
		p.notes.Add(shortened(note))
	}
}

// Notes returns the warnings and remarks so far, as Prometheus words them.
func (p *Plan) Notes() annotations.Annotations {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.notes)
}

// TakeNotesOf adds what another plan of the same query has found, which has computed some of p's steps in its place.
// That plan has ended, and several may take its notes at once.
func (p *Plan) TakeNotesOf(other *Plan, query string) {
	p.NoteSparse(other.SparseInterval())
	p.NoteSparseTail(other.SparseTail())
	taken := other.finalNotes(query)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.notes == nil {
		p.notes = make(annotations.Annotations)
	}
	for key, note := range taken {
		if len(p.notes) < maxNotes {
			p.notes[key] = note
		}
	}
}

// finalNotes returns copies of the notes, under the same keys. Prometheus's own cannot be shared: to print one
// writes the query into it, which also changes its text, and so the key under which it would be added again.
func (p *Plan) finalNotes(query string) annotations.Annotations {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notes.AsStrings(query, 0, 0)
	final := make(annotations.Annotations, len(p.notes))
	for key, note := range p.notes {
		final[key] = finalNote{text: note.Error(), isInfo: errors.Is(note, annotations.PromQLInfo)}
	}
	return final
}

// A finalNote is a note as it is printed. It never changes.
type finalNote struct {
	text   string
	isInfo bool
}

func (n finalNote) Error() string { return n.text }

// Unwrap tells Prometheus whether the note is a remark or a warning.
func (n finalNote) Unwrap() error {
	if n.isInfo {
		return annotations.PromQLInfo
	}
	return annotations.PromQLWarning
}
