package csv

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// maxRowBytes is above the longest row of an export, and stops a quote that is
// never closed from drawing the whole file into memory.
const maxRowBytes = 4 << 20

// A Reader reads samples from CSV. It skips nothing but titles, empty rows and
// repeats of the header: any other row is a sample or an error.
type Reader struct {
	dialect Dialect
	header  header
	limit   io.LimitedReader
	cells   *csv.Reader
	rows    int

	times     timeParser
	keys      table.KeyParser
	labelText []string // the cells that labelKey was made from
	labelKey  series.Key

	run   chunk.Samples
	ahead row   // the row after run, if its key is not nil
	err   error // what follows run
}

type row struct {
	key   series.Key
	time  int64
	value float64
}

// NewReader reads up to the header.
func NewReader(file io.Reader, d Dialect) (*Reader, error) {
	text, head, err := openText(file, d)
	if err != nil {
		return nil, err
	}
	r := &Reader{dialect: d, limit: io.LimitedReader{R: text}}
	if r.header, err = findHeader(head, d); err != nil {
		return nil, err
	}
	if _, err := text.Discard(r.header.bytes); err != nil {
		return nil, err
	}
	r.times = timeParser{dialect: &r.dialect, told: d}
	r.cells = csv.NewReader(&r.limit)
	r.cells.Comma, r.cells.TrimLeadingSpace = r.header.delimiter, r.header.delimiter != '\t'
	// Where commas don't part the cells, people leave the labels' JSON unquoted.
	r.cells.LazyQuotes = r.header.delimiter != ',' && r.header.labels >= 0
	r.cells.FieldsPerRecord, r.cells.ReuseRecord = -1, true
	return r, nil
}

// Next returns the next rows that have one series, in the file's order of times.
// They are valid until the next call. It returns io.EOF at the end.
func (r *Reader) Next() (series.Key, chunk.Samples, error) {
	if r.ahead.key == nil && r.err == nil {
		r.ahead, r.err = r.readRow()
	}
	key := r.ahead.key
	for r.run.Reset(); r.err == nil && r.run.Len() < chunk.MaxSamples && bytes.Equal(r.ahead.key, key); {
		r.run.Append(r.ahead.time, r.ahead.value)
		r.ahead, r.err = r.readRow()
	}
	if r.run.Len() == 0 {
		return nil, r.run, r.err
	}
	return key, r.run, nil
}

// Survey reads all rows, and returns the Dialect in which a new Reader can read
// the file. Unlike Next, it lets a later row decide what an earlier one means.
func (r *Reader) Survey(ctx context.Context) (Dialect, error) {
	open := make(map[*string]error)
	for {
		_, err := r.readRow()
		if ctx.Err() != nil {
			return r.dialect, context.Cause(ctx)
		}
		if doubt, ok := errors.AsType[ambiguity](err); ok {
			if open[doubt.setting] == nil {
				open[doubt.setting] = err
			}
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return r.dialect, err
		}
	}
	for _, setting := range []*string{&r.dialect.DateOrder, &r.dialect.Decimal} {
		if *setting == "" && open[setting] != nil {
			return r.dialect, open[setting]
		}
	}
	return r.dialect, nil
}

// Notes tells what the rows so far were taken to mean, where a person might have meant otherwise.
func (r *Reader) Notes() []string {
	var notes, others []string
	if r.header.line > 1 {
		notes = append(notes, fmt.Sprintf("the header is line %d; what precedes it is taken for a title", r.header.line))
	}
	if r.times.tookUTC {
		notes = append(notes, "times without a zone are read as UTC; --tz names another zone")
	}
	for _, i := range r.header.others {
		if name := r.header.names[i]; name != "" {
			others = append(others, name)
		}
	}
	if r.header.labels < 0 {
		notes = append(notes, fmt.Sprintf("the columns %q are read as labels; --drop-label leaves one out", others))
	} else if others != nil {
		notes = append(notes, fmt.Sprintf("all labels come from the column %q; the columns %q are not read", table.Labels, others))
	}
	return notes
}

func (r *Reader) readRow() (row, error) {
	for {
		r.limit.N = maxRowBytes
		cells, err := r.cells.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return row{}, fmt.Errorf("line %d (data row %d): %w; a cell with quotes must be in quotes itself, with its own doubled",
				r.header.line+malformed.StartLine, r.rows+1, malformed.Err)
		} else if err != nil {
			return row{}, err
		}
		if r.limit.N > 0 && (blank(cells) || r.repeatsHeader(cells)) {
			continue
		}
		r.rows++
		parsed, err := r.parseRow(cells)
		if err != nil {
			line, _ := r.cells.FieldPos(0)
			return row{}, fmt.Errorf("line %d (data row %d): %w", r.header.line+line, r.rows, err)
		}
		return parsed, nil
	}
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func (r *Reader) repeatsHeader(cells []string) bool {
	return slices.EqualFunc(cells, r.header.names, func(cell, name string) bool {
		return strings.EqualFold(unmark(strings.TrimSpace(cell)), name)
	})
}

func (r *Reader) checkShape(cells []string) error {
	names := r.header.names
	common := min(len(cells), len(names))
	switch {
	case r.limit.N == 0:
		return fmt.Errorf("the row is longer than %d MiB; is a quote not closed?", maxRowBytes>>20)
	case !blank(cells[common:]) || !blank(names[common:]):
		return fmt.Errorf("the row has %d cells, but the header has %d", len(cells), len(names))
	case r.cells.LazyQuotes && slices.ContainsFunc(cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && strings.ContainsRune(cell, r.header.delimiter)
	}):
		return errors.New("a quote is not closed, and its cell runs into the next rows")
	}
	return nil
}

func (r *Reader) parseRow(cells []string) (parsed row, err error) {
	if err := r.checkShape(cells); err != nil {
		return row{}, err
	}
	if parsed.key, err = r.parseKey(cells); errors.Is(err, table.ErrNotUTF8) {
		return row{}, fmt.Errorf("%w; name the file's encoding, as in --encoding windows-1252", err)
	} else if err != nil {
		return row{}, err
	}
	when := strings.TrimSpace(cells[r.header.time])
	if r.header.date >= 0 {
		when = strings.TrimSpace(cells[r.header.date]) + " " + when
	}
	// Both cells are read before either fails, since each may teach the dialect.
	var timeErr error
	parsed.time, timeErr = r.times.parse(when)
	parsed.value, err = r.parseValue(cells)
	if timeErr != nil && (!isAmbiguity(timeErr) || err == nil) {
		return row{}, timeErr
	}
	return parsed, err
}

func (r *Reader) parseValue(cells []string) (float64, error) {
	text, stale := strings.TrimSpace(cells[r.header.value]), false
	if r.header.stale >= 0 {
		switch flag := strings.TrimSpace(cells[r.header.stale]); strings.ToLower(flag) {
		case "", "false", "0":
		case "true", "1":
			stale = true
		default:
			return 0, fmt.Errorf("%s %.40q is neither true nor false", table.Stale, flag)
		}
	}
	if stale && text == "" {
		text = "NaN" // which pandas writes as nothing
	}
	v, err := parseNumber(text, &r.dialect, r.header.delimiter)
	if !stale || err != nil && !isAmbiguity(err) {
		return v, err
	}
	return table.MarkStale(v)
}

func (r *Reader) parseKey(cells []string) (series.Key, error) {
	if r.header.labels >= 0 {
		return r.keys.Parse(cells[r.header.labels])
	}
	text := func(column int) string {
		if column < len(cells) {
			return unmark(strings.TrimSpace(cells[column]))
		}
		return ""
	}
	if r.labelKey != nil && slices.EqualFunc(r.header.others, r.labelText, func(column int, last string) bool { return text(column) == last }) {
		return r.labelKey, nil
	}
	r.labelKey, r.labelText = nil, r.labelText[:0]
	var labels []series.Label
	for _, column := range r.header.others {
		label := series.Label{Name: r.header.names[column], Value: text(column)}
		if label.Name == "" && label.Value != "" {
			return nil, fmt.Errorf("column %d has no name in the header; name it as a label, or remove it", column+1)
		}
		if !utf8.ValidString(label.Name) || !utf8.ValidString(label.Value) {
			return nil, table.ErrNotUTF8
		}
		labels, r.labelText = append(labels, label), append(r.labelText, label.Value)
	}
	if blank(r.labelText) {
		return nil, fmt.Errorf("the row has no labels; add a column %q of JSON, or a column for each label, such as __name__", table.Labels)
	}
	var err error
	r.labelKey, err = series.NewKey(labels...)
	return r.labelKey, err
}
