package table

import (
	"encoding/binary"
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Subset is some series, by number, and maybe others: numbers share bits if memory is short.
// It lets a seal or a merge of few series pass over the rest of a large table without making their keys.
type Subset []uint64

// NewSubset returns an empty subset, which is exact for so many consecutive numbers if maxBytes allows.
func NewSubset(numbers uint64, maxBytes int64) Subset {
	words := min(uint64(1)<<bits.Len64(numbers/64), uint64(1)<<(bits.Len64(uint64(maxBytes/8)|1)-1))
	return make(Subset, words)
}

// Add adds a series.
func (s Subset) Add(number uint64) { s[number/64&uint64(len(s)-1)] |= 1 << (number % 64) }

func (s Subset) mayHave(number uint64) bool { return s[number/64&uint64(len(s)-1)]>>(number%64)&1 != 0 }

// SubsetCursor is Cursor for the series that may be in a subset.
func (f *File) SubsetCursor(subset Subset, readAhead int64) Cursor {
	c := &subsetCursor{subset: subset}
	c.keys.reset(f, readAhead)
	return c
}

type subsetCursor struct {
	subset  Subset
	keys    keysReader
	ordinal int64
	row     Row
}

// maxPassed is how many series a subsetCursor passes over before it stops at an unselected one.
const maxPassed = 1 << 16

func (c *subsetCursor) Row() *Row { return &c.row }

func (c *subsetCursor) Seek(key series.Key) error {
	ordinal, err := c.keys.search(key, &c.row)
	if err != nil {
		return err
	}
	return c.advance(ordinal)
}

func (c *subsetCursor) Next() error { return c.advance(c.keys.after(c.ordinal)) }

func (c *subsetCursor) advance(ordinal int64) error {
	for passed := 0; ordinal < c.keys.end(); passed++ {
		if err := c.keys.load(ordinal / blockSeries); err != nil {
			return err
		}
		number, _ := binary.Uvarint(c.keys.rows[ordinal%blockSeries])
		if selected := c.subset.mayHave(number); selected || passed == maxPassed {
			_, err := c.keys.read(ordinal, &c.row)
			c.ordinal, c.row.Selected = ordinal, selected
			return err
		}
		ordinal = c.keys.after(ordinal)
	}
	c.row = Row{}
	return nil
}
