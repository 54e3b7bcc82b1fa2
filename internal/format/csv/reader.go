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

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// headBytes is how far into a file its header may end.
	headBytes = 256 << 10
	readBytes = 256 << 10
	// maxRowBytes is above the longest row of an export, and stops a quote that is
	// never closed from drawing the whole file into memory.
	maxRowBytes = 4 << 20
)

// Options say what a file does not say itself.
type Options struct {
	// Encoding is a name such as windows-1252, for a file that is neither UTF-8
	// nor marked by a byte-order mark.
	Encoding string
	// Header names the columns of a file that has no header.
	Header []string
	// HeaderLine, if set, is the line that names the columns, counted from 1.
	HeaderLine int
	// KnownNames, if set, counts the cells of a line that the caller expects in the header.
	KnownNames func(cells []string) int
}

// Validate reports an impossible value.
func (o Options) Validate() error {
	if o.HeaderLine < 0 || o.HeaderLine > headLines {
		return fmt.Errorf("--header-line must be from 1 to %d", headLines)
	}
	_, err := o.decoder()
	return err
}

func (o Options) decoder() (transform.Transformer, error) {
	encoding, err := htmlindex.Get(cmp.Or(o.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("--encoding %q is unknown; try windows-1252 or utf-16le", o.Encoding)
	} else if encoding == unicode.UTF8 { // whose decoder would make all the letters of another encoding alike
		return unicode.BOMOverride(transform.Nop), nil
	}
	return unicode.BOMOverride(encoding.NewDecoder()), nil
}

// A Table is a CSV file as a table.Source. It skips nothing but titles, empty
// rows, repeats of the header and InfluxDB's annotations.
type Table struct {
	text   io.Reader
	header header
	line   int64  // the lines before rest
	rest   []byte // read, and in no block yet
}

// NewTable reads up to the header.
func NewTable(file io.Reader, o Options) (*Table, error) {
	text, head, err := openText(file, o)
	if err != nil {
		return nil, err
	}
	h, err := findHeader(head, o)
	if err != nil {
		return nil, err
	}
	if h.bytes == headBytes {
		return nil, fmt.Errorf("the header does not end within the first %d KiB", headBytes>>10)
	}
	_, err = text.Discard(h.bytes)
	return &Table{text: text, header: h, line: int64(h.line)}, err
}

// openText returns the file as UTF-8 with line feeds, and its first bytes.
func openText(file io.Reader, o Options) (text *bufio.Reader, head []byte, err error) {
	decoder, err := o.decoder()
	if err != nil {
		return nil, nil, err
	}
	for {
		text = bufio.NewReaderSize(transform.NewReader(file, decoder), headBytes)
		head, err = text.Peek(headBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, nil, err
		}
		if bytes.IndexByte(head, '\n') >= 0 || bytes.IndexByte(head, '\r') < 0 {
			return text, head, nil
		}
		// Excel for the Mac ends lines with a carriage return alone.
		isReturn := runes.Predicate(func(r rune) bool { return r == '\r' })
		file, decoder = text, runes.If(isReturn, runes.Map(func(rune) rune { return '\n' }), nil)
	}
}

// Schema implements table.Source.
func (t *Table) Schema() table.Schema {
	return table.Schema{Names: t.header.names, Delimiter: t.header.delimiter, HeaderLine: t.header.line, Title: t.header.title}
}

// Next implements table.Source. It only finds where a row ends, and leaves the cells to the Block.
func (t *Table) Next() (table.Block, error) {
	text, end := bytes.NewBuffer(slices.Grow(slices.Clip(t.rest), readBytes+bytes.MinRead)), 0
	for end == 0 {
		_, err := io.CopyN(text, t.text, readBytes)
		switch {
		case errors.Is(err, io.EOF) && text.Len() > 0:
			end = text.Len()
		case err != nil:
			return nil, err
		case text.Len() <= maxRowBytes:
			end = endOfRows(text.Bytes())
		default: // a lone quote, as in 5" pipe, opens no cell
			end = bytes.LastIndexByte(text.Bytes(), '\n') + 1
			if end == 0 {
				return nil, fmt.Errorf("line %d: the row is longer than %d MiB", t.line+1, maxRowBytes>>20)
			}
		}
	}
	rows, before := text.Bytes()[:end], t.line
	t.rest = text.Bytes()[end:]
	t.line += int64(bytes.Count(rows, []byte("\n")))
	return func() (*table.Batch, error) {
		rows := withoutMarks(rows)
		batch, err := t.header.split(rows, before, false)
		// Excel's ="007" and unquoted JSON have quotes in cells that are not quoted themselves.
		if errors.Is(err, csv.ErrBareQuote) {
			return t.header.split(rows, before, true)
		}
		return batch, err
	}, nil
}

// withoutMarks removes the byte-order marks that begin lines, as they do where files were joined.
func withoutMarks(lines []byte) []byte {
	mark := []byte("\ufeff")
	if !bytes.Contains(lines, mark) {
		return lines
	}
	return bytes.ReplaceAll(bytes.TrimPrefix(lines, mark), append([]byte("\n"), mark...), []byte("\n"))
}

// endOfRows returns the length of text up to its last line feed outside quotes.
func endOfRows(text []byte) int {
	quotes := bytes.Count(text, []byte(`"`))
	for {
		end := bytes.LastIndexByte(text, '\n') + 1
		quotes -= bytes.Count(text[end:], []byte(`"`))
		if end == 0 || quotes%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}

// split cuts whole rows, which follow so many lines, into cells.
func (h header) split(rows []byte, before int64, lazyQuotes bool) (*table.Batch, error) {
	// The second bound keeps a run of empty lines under a wide header from taking much memory.
	expected := min(bytes.Count(rows, []byte("\n")), len(rows)/len(h.names)) + 1
	batch := &table.Batch{Columns: make([]table.Vector, len(h.names)), Lines: make([]int64, 0, expected)}
	for i := range batch.Columns {
		batch.Columns[i].Texts = make([]string, 0, expected)
	}
	reader := newCellReader(rows, h.delimiter)
	reader.LazyQuotes, reader.ReuseRecord = lazyQuotes, true
	var numbers cutNumbers
	for {
		cells, err := reader.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w; a cell with quotes must be in quotes itself, with its own doubled",
				before+int64(malformed.StartLine), malformed.Err)
		} else if err != nil { // io.EOF, since the text is in memory
			return batch, numbers.err()
		}
		line, _ := reader.FieldPos(0)
		for i, text := range cells {
			if h.holdsRows(cells, i, lazyQuotes) {
				return nil, fmt.Errorf("line %d: a quote is not closed, and its cell runs into the next rows",
					before+int64(line))
			}
			cells[i] = clean(text)
		}
		if blank(cells) || h.annotated && isAnnotation(cells) {
			continue
		} else if slices.EqualFunc(cells, h.names, strings.EqualFold) {
			batch.HeaderLines = append(batch.HeaderLines, before+int64(line))
			continue
		}
		numbers.add(h, cells, before+int64(line))
		if err := h.appendRow(batch, cells, before+int64(line)); err != nil {
			return nil, err
		}
	}
}

// holdsRows tells a cell that stray quotes have drawn out over rows from a remark of several lines.
// Where quotes are known to be out of order, it takes less to be sure.
func (h header) holdsRows(cells []string, column int, lazyQuotes bool) bool {
	text := cells[column]
	if !strings.Contains(text, "\n") {
		return false
	}
	delimiters := strings.Count(text, string(h.delimiter))
	if lazyQuotes {
		return delimiters > 0
	}
	// An export's quotes are in order, and its labels may hold anything.
	if delimiters < len(h.names)-1 || slices.Contains(h.names, table.Labels) && slices.Contains(h.names, table.SeriesID) {
		return false
	}
	// If the row fits the header, the closing quote is in the same column of its own row, after the earlier cells.
	lastLine := text[strings.LastIndexByte(text, '\n'):]
	if len(cells) == len(h.names) && strings.Count(lastLine, string(h.delimiter)) < column {
		return false
	}
	pieces := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == h.delimiter })
	lines := strings.Count(text, "\n")
	fillsLines := lines > 1 && delimiters >= lines*(len(h.names)-1) // then the time may be in several columns
	return slices.ContainsFunc(pieces, func(piece string) bool {
		return cell.IsTime(clean(piece)) || fillsLines && cell.IsNumber(clean(piece))
	})
}

func (h header) appendRow(batch *table.Batch, cells []string, line int64) error {
	// A few odd rows may be a footer. More would only fill the memory with empty cells.
	const maxFaults = 200
	common := min(len(cells), len(h.names))
	onlyTime := len(cells) == 1 && cell.IsTime(cells[0]) // as loggers write the times that are yet to come
	if !blank(cells[common:]) || slices.ContainsFunc(h.names[common:], isRequired) && !onlyTime {
		if batch.Faults == nil {
			batch.Faults, batch.Beyond = make(map[int]error), make(map[int][]string)
		}
		fault := fmt.Errorf("the row has %d cells, but the header has %d", len(cells), len(h.names))
		if len(batch.Faults) == maxFaults {
			return fmt.Errorf("line %d: %w, and %d rows before it don't fit either", line, fault, maxFaults)
		}
		batch.Faults[len(batch.Lines)] = fault
		for _, text := range cells[common:] {
			if text = clean(text); text != "" {
				batch.Beyond[len(batch.Lines)] = append(batch.Beyond[len(batch.Lines)], text)
			}
		}
	}
	batch.Lines = append(batch.Lines, line)
	for i := range batch.Columns {
		text := ""
		if i < common {
			text = cells[i]
		}
		batch.Columns[i].Texts = append(batch.Columns[i].Texts, text)
	}
	return nil
}

// isRequired is false for the last columns that programs leave out of a row when they are empty.
func isRequired(name string) bool {
	return !slices.Contains([]string{"", "note", "notes", "comment", "comments"}, strings.ToLower(name))
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(text string) bool { return text != "" })
}

// clean trims a cell, and undoes the guards that keep a spreadsheet from taking it for a formula or a number.
func clean(text string) string {
	text = strings.TrimSpace(text)
	switch {
	case len(text) < 2:
	case text[0] == textMark && strings.IndexByte(formulaStarts, text[1]) >= 0:
		return text[1:]
	case len(text) > 2 && text[:2] == `="` && strings.IndexByte(text[2:], '"') == len(text)-3:
		return text[2 : len(text)-1]
	}
	return text
}
