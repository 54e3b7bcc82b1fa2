package csv

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// maxAhead bounds the blocks in memory, and so the cores in use.
const maxAhead = 16

// An ExportReader reads a CSV export in the order of its rows. It decodes a few blocks ahead, on several cores.
type ExportReader struct {
	text   io.Reader
	source *Table // nil before the first call of Next
	// These are the indices of the export's columns. stale is -1 if the file lacks it.
	labels, timestamp, value, stale int

	ahead []chan decodedBlock
	ended bool
	runs  []sampleRun
}

type sampleRun struct {
	key     series.Key
	samples chunk.Samples
}

type decodedBlock struct {
	runs []sampleRun
	err  error
}

// NewExportReader returns a reader that has read nothing yet.
func NewExportReader(text io.Reader) *ExportReader { return &ExportReader{text: text} }

// Table returns the file by its columns, in place of reading it as an export.
func (r *ExportReader) Table(o Options) (*Table, error) { return NewTable(r.text, o) }

// Next returns the next samples of one series, or io.EOF.
func (r *ExportReader) Next() (series.Key, chunk.Samples, error) {
	if r.source == nil {
		if err := r.readHeader(); err != nil {
			return nil, chunk.Samples{}, err
		}
	}
	for len(r.runs) == 0 {
		r.readAhead()
		if len(r.ahead) == 0 {
			return nil, chunk.Samples{}, io.EOF
		}
		block := <-r.ahead[0]
		if r.ahead, r.runs = r.ahead[1:], block.runs; block.err != nil {
			return nil, chunk.Samples{}, block.err
		}
	}
	run := r.runs[0]
	r.runs = r.runs[1:]
	return run.key, run.samples, nil
}

func (r *ExportReader) readHeader() error {
	indexIn := func(names []string, name string) int {
		return slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
	}
	source, err := r.Table(Options{KnownNames: func(names []string) int { return min(indexIn(names, table.Timestamp)+1, 1) }})
	if err != nil {
		return err
	}
	names := source.header.names
	r.labels, r.timestamp = indexIn(names, table.Labels), indexIn(names, table.Timestamp)
	r.value, r.stale = indexIn(names, table.Value), indexIn(names, table.Stale)
	if min(r.labels, r.timestamp, r.value) < 0 {
		return fmt.Errorf("it is no export, which has the columns %s, %s and %s", table.Labels, table.Timestamp, table.Value)
	}
	r.source = source
	return nil
}

func (r *ExportReader) readAhead() {
	for !r.ended && len(r.ahead) < min(2*runtime.GOMAXPROCS(0), maxAhead) {
		result := make(chan decodedBlock, 1)
		r.ahead = append(r.ahead, result)
		block, err := r.source.Next()
		if err != nil {
			r.ended = true
			result <- decodedBlock{err: err}
			return
		}
		go func() {
			runs, err := r.decode(block)
			result <- decodedBlock{runs, err}
		}()
	}
}

func (r *ExportReader) decode(block table.Block) (runs []sampleRun, _ error) {
	batch, err := block()
	if err != nil {
		return nil, err
	}
	var keys table.KeyParser
	parser := cell.Parser{PreferPoint: r.source.header.delimiter == ','}
	all := chunk.Samples{Times: make([]int64, 0, len(batch.Lines)), Values: make([]float64, 0, len(batch.Lines))}
	labels, start := batch.Columns[r.labels].Texts, 0
	for row, line := range batch.Lines {
		key, keyErr := keys.Parse(labels[row])
		t, timeErr := parser.Time(batch.Columns[r.timestamp].Texts[row])
		v, valueErr := r.sampleValue(&parser, batch, row)
		if err := cmp.Or(batch.Faults[row], keyErr, timeErr, valueErr); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		all.Append(t.Millis, v)
		if end := row + 1; end == len(labels) || labels[end] != labels[row] {
			runs, start = append(runs, sampleRun{key, all.Slice(start, end)}), end
		}
	}
	return runs, nil
}

func (r *ExportReader) sampleValue(parser *cell.Parser, batch *table.Batch, row int) (v float64, err error) {
	v = math.Float64frombits(series.PlainNaN) // pandas writes it as an empty cell
	if text := batch.Columns[r.value].Texts[row]; text != "" {
		v, err = parser.Number(text)
	}
	if err == nil && r.stale >= 0 && strings.EqualFold(batch.Columns[r.stale].Texts[row], "true") {
		return table.MarkStale(v)
	}
	return v, err
}
