package parquet

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// A cursor walks through one column, a decoded page at a time.
type cursor[T any] struct {
	pages   parquet.Pages
	page    parquet.Page
	decoded []T
	rest    []T
}

// fill makes sure that rest is not empty.
func (c *cursor[T]) fill(column parquet.ColumnChunk, name string, decode func([]T, parquet.Page) []T) error {
	if c.pages == nil {
		c.pages = column.Pages()
	}
	for len(c.rest) == 0 {
		parquet.Release(c.page)
		var err error
		switch c.page, err = c.pages.ReadPage(); {
		case errors.Is(err, io.EOF):
			return fmt.Errorf("column %q ends before its row group", name)
		case err != nil:
			return fmt.Errorf("column %q: %w", name, err)
		case c.page.NumNulls() > 0:
			return fmt.Errorf("column %q has a null", name)
		}
		c.decoded = decode(c.decoded[:0], c.page)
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

func decodeNumbers[T any](dst []T, page parquet.Page, numbers func(*pageData) []T) []T {
	data := page.Data()
	if page.Dictionary() == nil {
		return append(dst, numbers(&data)...)
	}
	dictionary := page.Dictionary().Page().Data()
	entries := numbers(&dictionary)
	for _, i := range data.Int32() {
		dst = append(dst, entries[i])
	}
	return dst
}

func decodeBooleans(dst []bool, page parquet.Page) []bool {
	data := page.Data()
	bitmap := data.Boolean()
	dst = append(dst, make([]bool, 8*len(bitmap))...)
	for i, bits := range bitmap {
		for row := 8 * i; bits != 0; row, bits = row+1, bits>>1 {
			dst[row] = bits&1 != 0
		}
	}
	return dst
}
