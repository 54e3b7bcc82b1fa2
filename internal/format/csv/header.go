package csv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// headBytes is how far into a file its header may lie.
	headBytes  = 64 << 10
	metricName = "__name__"
)

func (d Dialect) decoder() (transform.Transformer, error) {
	if d.Encoding == "" {
		return unicode.BOMOverride(transform.Nop), nil
	}
	encoding, err := htmlindex.Get(d.Encoding)
	if err != nil {
		return nil, fmt.Errorf("--encoding %q is unknown; try windows-1252 or utf-16le", d.Encoding)
	}
	return unicode.BOMOverride(encoding.NewDecoder()), nil
}

// openText returns the file as UTF-8 with line feeds, and its first bytes.
func openText(file io.Reader, d Dialect) (text *bufio.Reader, head []byte, err error) {
	decoder, err := d.decoder()
	if err != nil {
		return nil, nil, err
	}
	for {
		text = bufio.NewReaderSize(transform.NewReader(file, decoder), headBytes)
		if head, err = text.Peek(headBytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, nil, err
		}
		if bytes.IndexByte(head, '\n') >= 0 || bytes.IndexByte(head, '\r') < 0 {
			return text, head, nil
		}
		// Excel for the Mac ends lines with a carriage return alone.
		file, decoder = text, runes.If(runes.Predicate(func(r rune) bool { return r == '\r' }), runes.Map(func(rune) rune { return '\n' }), nil)
	}
}

// A header says which cell of a row holds what. Absent columns are -1.
type header struct {
	line      int // counted from 1
	bytes     int // up to the end of its line
	delimiter rune
	names     []string

	labels, date, time, value, stale int
	// others are the columns without a meaning of their own: the labels, unless
	// there is a labels column.
	others []int
}

// findHeader looks for the first line that names a time and a value column, with
// any usual delimiter. What precedes it is a title.
func findHeader(head []byte, d Dialect) (header, error) {
	h := header{}
	for line := range bytes.Lines(head) {
		h.line, h.bytes = h.line+1, h.bytes+len(line)
		for _, h.delimiter = range ",;\t|" {
			cells := csv.NewReader(bytes.NewReader(line))
			cells.Comma, cells.TrimLeadingSpace = h.delimiter, h.delimiter != '\t'
			if h.names, _ = cells.Read(); h.assign(d) {
				return h, h.check()
			}
		}
	}
	if len(bytes.TrimSpace(head)) == 0 {
		return h, errors.New("the file is empty")
	}
	if bytes.IndexByte(head, 0) >= 0 {
		return h, errors.New("this is neither an export nor CSV text; save a workbook as CSV, and name UTF-16 without a byte-order mark with --encoding utf-16le")
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(head), []byte("\n"))
	return h, fmt.Errorf("no header names the columns %q and %q (the file starts with %.80q); add one, or name others with --time-column and --value-column",
		cmp.Or(d.TimeColumn, table.Timestamp), cmp.Or(d.ValueColumn, table.Value), bytes.TrimSpace(first))
}

// assign reports whether h.names are a header.
func (h *header) assign(d Dialect) bool {
	for i, name := range h.names {
		if h.names[i] = unmark(strings.TrimSpace(name)); strings.EqualFold(h.names[i], metricName) {
			h.names[i] = metricName
		}
	}
	find := func(names ...string) int {
		for _, name := range names {
			if i := slices.IndexFunc(h.names, func(cell string) bool { return strings.EqualFold(cell, name) }); i >= 0 {
				return i
			}
		}
		return -1
	}
	h.labels, h.stale, h.value = find(table.Labels), find(table.Stale), find(cmp.Or(d.ValueColumn, table.Value))
	h.date, h.time = -1, find(cmp.Or(d.TimeColumn, table.Timestamp))
	if h.time < 0 && d.TimeColumn == "" {
		if h.time = find("datetime", "time", "date"); h.time == find("time") {
			h.date = find("date")
		}
	}
	known := []int{h.labels, h.date, h.time, h.value, h.stale, find(table.SeriesID)}
	h.others = nil
	for i := range h.names {
		if !slices.Contains(known, i) {
			h.others = append(h.others, i)
		}
	}
	return h.time >= 0 && h.value >= 0 && h.time != h.value
}

func (h *header) check() error {
	for _, i := range h.others {
		name := h.names[i]
		for j, earlier := range h.names[:i] {
			if name != "" && (name == earlier || !slices.Contains(h.others, j) && strings.EqualFold(name, earlier)) {
				return fmt.Errorf("line %d: two columns are named %q", h.line, name)
			}
		}
	}
	return nil
}

// unmark undoes the guard against formulas.
func unmark(text string) string {
	if len(text) > 1 && text[0] == textMark && strings.IndexByte(formulaStarts, text[1]) >= 0 {
		return text[1:]
	}
	return text
}
