package table

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A shape numbers the series of one metric that have the same label names. Once one of them adds
// nothing to a list of names or of metrics, none does. In a Fresh table that stands in for postings.
type shape uint16

// noShape is that of the series that came after maxShapes.
const noShape shape = 0

const maxShapes = 4096

// shapes are those of a Fresh table.
type shapes struct {
	of     []shape // by number; only appended to
	byHash map[uint64]shape
	first  []series.Key // the first series of each, from 1 on
}

// extend gives the keys that have none yet their shapes.
func (s *shapes) extend(keys []series.Key) {
	if s.byHash == nil {
		s.byHash = make(map[uint64]shape)
	}
	var text, other []byte
	for _, key := range keys[len(s.of):] {
		text = appendShape(text[:0], key)
		hash := xxhash.Sum64(text)
		found, known := s.byHash[hash]
		if known {
			if other = appendShape(other[:0], s.first[found-1]); !bytes.Equal(text, other) {
				found = noShape
			}
		} else if len(s.first) < maxShapes-1 {
			s.first = append(s.first, key)
			found = shape(len(s.first))
			s.byHash[hash] = found
		}
		s.of = append(s.of, found)
	}
}

func appendShape(dst []byte, key series.Key) []byte {
	for len(key) > 0 {
		var name, value series.Key
		name, key = key.CutEncodedField()
		value, key = key.CutEncodedField()
		if dst = append(dst, name...); bytes.Equal(name, nameField) {
			dst = append(dst, value...)
		}
	}
	return dst
}

// followsShapes reports whether all series of one shape have the same fields for l.
func (l *Listing) followsShapes() bool { return l.Label == nil || bytes.Equal(l.Label, nameField) }
