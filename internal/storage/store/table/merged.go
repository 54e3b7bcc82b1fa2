package table

import (
	"bytes"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Row is one series. Its Key is nil at the end of a table.
type Row struct {
	Key    series.Key
	Number uint64
	// Selected is false for a series outside the cursor's filter. A cursor stops
	// at one now and then, so that no move takes long.
	Selected bool
}

// A Cursor walks one part of the table in key order.
type Cursor interface {
	// Seek moves to from, or to what follows it. The cursor may end anywhere after through, unless that is empty.
	Seek(from, through series.Key) error
	// Next moves to the next series.
	Next() error
	// Row returns the place where the cursor keeps its current series.
	Row() *Row
	// Narrow lets later moves pass over the series outside a subset.
	Narrow(*Subset)
	// Close leaves the cursor's memory, and so its row, to others. It is optional.
	Close()
}

// Merged walks several parts as one. A key that was dropped and has come back is in two parts,
// and only the later one counts.
type Merged struct {
	all     []Cursor
	parts   []part // those with series left
	current []part
	through series.Key
	// rival is the least of through and the keys of the parts that are not current, or nil if there is none.
	// Most series are in one large part, which stays current until it gets there.
	rival series.Key
}

type part struct {
	Cursor
	row *Row
}

// Seek starts a walk through parts, the oldest first, from one key through another. An empty key is no bound.
func (m *Merged) Seek(parts []Cursor, from, through series.Key) error {
	m.all, m.parts, m.through = parts, m.parts[:0], through
	for _, c := range parts {
		if err := c.Seek(from, through); err != nil {
			return err
		}
		m.parts = append(m.parts, part{c, c.Row()})
	}
	m.findLeast()
	return nil
}

// Next moves to the next series.
func (m *Merged) Next() error {
	for _, p := range m.current {
		if err := p.Next(); err != nil {
			return err
		}
	}
	if len(m.current) == 1 {
		if key := m.current[0].row.Key; key != nil && (m.rival == nil || bytes.Compare(key, m.rival) < 0) {
			return nil
		}
	}
	m.findLeast()
	return nil
}

// Narrow lets later moves pass over the series outside a subset.
func (m *Merged) Narrow(subset *Subset) {
	for _, p := range m.parts {
		p.Narrow(subset)
	}
}

// Close closes all parts.
func (m *Merged) Close() {
	for _, c := range m.all {
		c.Close()
	}
	*m = Merged{}
}

// findLeast looks at every part. Parts are few, so a loser tree would not help.
func (m *Merged) findLeast() {
	m.parts = slices.DeleteFunc(m.parts, func(p part) bool { return p.row.Key == nil })
	m.current, m.rival = m.current[:0], nil
	for _, p := range m.parts {
		if len(m.current) == 0 {
			m.current = append(m.current, p)
			continue
		}
		switch least := m.current[0].row.Key; bytes.Compare(p.row.Key, least) {
		case -1:
			m.current, m.rival = append(m.current[:0], p), least
		case 0:
			m.current = append(m.current, p)
		default:
			m.lowerRival(p.row.Key)
		}
	}
	if len(m.through) > 0 {
		m.lowerRival(m.through)
	}
	if len(m.current) > 0 && len(m.through) > 0 && bytes.Compare(m.current[0].row.Key, m.through) > 0 {
		m.parts, m.current = m.parts[:0], m.current[:0]
	}
}

func (m *Merged) lowerRival(key series.Key) {
	if m.rival == nil || bytes.Compare(key, m.rival) < 0 {
		m.rival = key
	}
}

// Row returns the current series. Its key is valid until Next.
func (m *Merged) Row() Row {
	if len(m.current) == 0 {
		return Row{}
	}
	return *m.current[len(m.current)-1].row
}
