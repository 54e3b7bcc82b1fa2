package parquet

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// A cursor walks through one column, a decoded page at a time.
type cursor[T any] struct {
	name    string
	decode  func(dst []T, page parquet.Page) []T
	pages   parquet.Pages
	page    parquet.Page
	decoded []T
	rest    []T
}

// fill makes sure that rest is not empty.
func (c *cursor[T]) fill() error {
	for len(c.rest) == 0 {
		parquet.Release(c.page)
		var err error
		switch c.page, err = c.pages.ReadPage(); {
		case errors.Is(err, io.EOF):
			return fmt.Errorf("column %q ends before its row group", c.name)
		case err != nil:
			return fmt.Errorf("column %q: %w", c.name, err)
		case c.page.NumNulls() > 0:
			return fmt.Errorf("column %q has a null", c.name)
		}
		c.decoded = c.decode(c.decoded[:0], c.page)
		// Bit-packed pages are padded.
		c.rest = c.decoded[:min(len(c.decoded), int(c.page.NumValues()))]
	}
	return nil
}

func (c *cursor[T]) take(n int) (taken []T) {
	taken, c.rest = c.rest[:n], c.rest[n:]
	return taken
}

func (c *cursor[T]) close() {
	if c.pages != nil {
		parquet.Release(c.page)
		c.pages.Close()
	}
	*c = cursor[T]{}
}

type pageData = encoding.Values

// numberDecoder returns a cursor's decode function. It copies only from a dictionary.
func numberDecoder[T any](numbers func(*pageData) []T) func([]T, parquet.Page) []T {
	var looked []T
	return func(_ []T, page parquet.Page) []T {
		data := page.Data()
		if page.Dictionary() == nil {
			return numbers(&data)
		}
		dictionary := page.Dictionary().Page().Data()
		entries, indices := numbers(&dictionary), data.Int32()
		dst := slices.Grow(looked[:0], len(indices))[:len(indices)]
		for row, i := range indices {
			dst[row] = entries[i]
		}
		looked = dst
		return dst
	}
}

// decodeBooleans returns runs of 0 and 1.
func decodeBooleans(dst []runLength, page parquet.Page) []runLength {
	data, runs := page.Data(), runLengths(dst)
	bitmap, rows := data.Boolean(), int(page.NumValues())
	for row := 0; row < rows; {
		n := 1
		if row%64 == 0 && row+64 <= rows && le.Uint64(bitmap[row/8:]) == 0 {
			n = 64
		}
		runs.add(uint32(bitmap[row/8]>>(row%8)&1), n)
		row += n
	}
	return runs
}
