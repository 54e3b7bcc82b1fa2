// Package csv writes exports as CSV, and reads CSV as people save it.
//
// Written values parse back to the same bits, apart from the payloads of NaNs, and no written cell runs as a formula in
// a spreadsheet. CSV has no place for a trailer, so only a manifest shows that a file is whole.
//
// An [ExportReader] reads Sluice's own files. A [Table] finds the encoding, the delimiter and the header of any other
// file, and leaves the meaning of its cells to package cell:
//
//	t, err := csv.NewTable(file, options)
//	block, err := t.Next()
package csv

import (
	"math"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/number"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// BlockSamples is the number of samples that makes a good block.
	BlockSamples = 16 << 10
	blockBytes   = 4 << 20

	// A spreadsheet runs a cell that starts with one of formulaStarts, unless
	// textMark precedes it. The mark guards itself too, so that it can be undone.
	formulaStarts = "=+-@\t\r'"
	textMark      = '\''
)

// Header returns the first line of a file.
func Header(columns table.Columns) []byte {
	var line []byte
	for _, name := range columns.Names() {
		line = append(AppendText(line, []byte(name)), ',')
	}
	line[len(line)-1] = '\n'
	return line
}

// BeginsExport reports whether a file's first bytes are those of a Header. Other programs don't quote these names.
func BeginsExport(head string) bool {
	return strings.HasPrefix(head, strings.TrimSuffix(string(Header(nil)), "\n"))
}

// An Encoder makes blocks of whole lines.
type Encoder struct {
	columns table.Columns
	runs    []rowRun
	text    []byte // the text that all rows of a run share
	samples chunk.Samples
	size    int // about how many bytes the block will have
	json    []byte
	clock   clock
}

// A rowRun's rows are text[start:middle], a sample, and text[middle:end].
type rowRun struct{ start, middle, end, rows int }

// NewEncoder returns an Encoder for one goroutine.
func NewEncoder(columns table.Columns) *Encoder { return &Encoder{columns: columns} }

// Add appends samples of a series to the block.
func (e *Encoder) Add(key series.Key, s chunk.Samples) {
	r := rowRun{start: len(e.text), rows: s.Len()}
	e.json = key.AppendJSON(e.json[:0])
	e.text = append(AppendText(e.text, e.json), ',')
	r.middle = len(e.text)
	e.text = strconv.AppendInt(e.text, table.ID(key), 10)
	for _, label := range e.columns {
		e.text = append(e.text, ',')
		if value := key.Get(label); value != nil {
			e.text = AppendText(e.text, value)
		}
	}
	e.text = append(e.text, '\n')
	r.end = len(e.text)

	const sampleBytes = 48
	e.runs, e.size = append(e.runs, r), e.size+r.rows*(r.end-r.start+sampleBytes)
	e.samples.Times = append(e.samples.Times, s.Times...)
	e.samples.Values = append(e.samples.Values, s.Values...)
}

// Full reports whether the block must be flushed before more is added.
func (e *Encoder) Full() bool { return e.size >= blockBytes }

// Flush appends the block to dst, and begins the next.
func (e *Encoder) Flush(dst []byte) []byte {
	row := 0
	for _, r := range e.runs {
		before, after := e.text[r.start:r.middle], e.text[r.middle:r.end]
		for end := row + r.rows; row < end; row++ {
			dst = append(e.clock.append(append(dst, before...), e.samples.Times[row]), ',')
			v := e.samples.Values[row]
			dst = AppendValue(dst, v)
			if series.IsStale(v) {
				dst = append(dst, ",true,"...)
			} else {
				dst = append(dst, ",false,"...)
			}
			dst = append(dst, after...)
		}
	}
	e.runs, e.text, e.size = e.runs[:0], e.text[:0], 0
	e.samples.Reset()
	return dst
}

// AppendText appends a cell that no spreadsheet runs as a formula. It always quotes, because readers guess the dialect from the first rows.
func AppendText(dst, text []byte) []byte {
	dst = append(dst, '"')
	if len(text) > 0 && strings.IndexByte(formulaStarts, text[0]) >= 0 {
		dst = append(dst, textMark)
	}
	for _, c := range text {
		dst = append(dst, c)
		if c == '"' {
			dst = append(dst, c)
		}
	}
	return append(dst, '"')
}

// AppendValue gives whole numbers a fraction, or a reader that saw only those in
// its first rows would take the column for integers.
func AppendValue(dst []byte, v float64) []byte {
	if math.IsInf(v, 1) {
		return append(dst, "Inf"...) // a spreadsheet would take +Inf for a formula
	}
	// Larger numbers have an exponent, and negative zero has a fraction.
	dst = number.AppendFloat(dst, v)
	if math.Abs(v) < 1e15 && v == float64(int64(v)) && (v != 0 || !math.Signbit(v)) {
		dst = append(dst, ".0"...)
	}
	return dst
}

// A clock writes RFC 3339 times. It keeps the text of the date, which is the
// costly part and seldom changes.
type clock struct {
	midnight int64
	date     []byte
}

func (c *clock) append(dst []byte, t int64) []byte {
	const day = 24 * 60 * 60 * 1000
	if c.date == nil || t < c.midnight || t >= c.midnight+day {
		c.midnight = t - (t%day+day)%day
		c.date = time.UnixMilli(t).UTC().AppendFormat(c.date[:0], "2006-01-02T")
	}
	ms := uint32(t - c.midnight)
	hour, minute, second, milli := byte(ms/3600000), byte(ms/60000%60), byte(ms/1000%60), ms%1000
	return append(append(dst, c.date...),
		'0'+hour/10, '0'+hour%10, ':', '0'+minute/10, '0'+minute%10, ':', '0'+second/10, '0'+second%10,
		'.', '0'+byte(milli/100), '0'+byte(milli/10%10), '0'+byte(milli%10), 'Z')
}
