package promql

import (
	"errors"
	"maps"

	"github.com/prometheus/prometheus/util/annotations"
)

func (p *Plan) note(note error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.notes) < maxNotes {
		p.notes.Add(note)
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
