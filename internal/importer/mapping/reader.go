package mapping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// headBlocks is how many blocks are checked at once, so that one question covers all columns: about 2 MB of CSV.
	headBlocks = 8
	// maxAhead bounds the blocks in memory, and so the cores in use.
	maxAhead = 16
)

// A Reader maps a table's blocks on several cores, and returns their samples in order.
//
// Any cell may teach it the decimal mark or the order of dates. Each block is mapped
// with what was known when it was read, and again if that has proved too little.
type Reader struct {
	// Reopen, if set, opens the table once more, so that a cell far ahead can settle an ambiguous one.
	Reopen func() (_ table.Source, closeTable func(), _ error)

	source table.Source
	// Jobs share the layout and the keyCache.
	layout   *layout
	keyCache keyCache
	parser   cell.Parser
	ahead    []*blockJob
	ended    bool
	counts   Counts
	// firstUntimed says where the first row without a time is, and why.
	firstUntimed error
	// unproven has the presumed readings that no row so far has borne out.
	unproven []variety
	// heading is the first skipped row that follows one with a time, and so may say whose the next ones are.
	heading      *skippedRow
	hasTimedRows bool
	// footer has the rows from heading on that may say whose the readings are.
	footer   []string
	body     bodyWatch
	longDays longDays
	ranges   cell.RangeOffsets
}

// A blockJob maps one block.
type blockJob struct {
	done  chan struct{}
	batch *table.Batch // nil if the block can't be read

	before, after cell.Dialect
	samples       *Samples
	err           error
}

// ErrNoRows is wrapped by the error for a table whose columns get no roles, because it has only their names.
var ErrNoRows = errors.New("the table has no rows")

// NewReader reads the first rows, and gives each column its role.
func NewReader(source table.Source, o Options) (*Reader, error) {
	r := &Reader{source: source}
	schema := source.Schema()
	if err := o.checkHiddenIndex(schema); err != nil {
		return nil, err
	}
	r.parser = cell.Parser{Told: o.Dialect, Known: o.Dialect}
	r.parser.PreferPoint = prefersPoint(schema)
	first, ended, err := readHead(source)
	if err != nil {
		return nil, err
	}
	r.ended = ended
	if r.layout, err = newLayout(schema, first, ended, o); err != nil {
		if r.ended && !first.hasRows() && len(schema.Names)-schema.Partitions > 1 {
			return nil, fmt.Errorf("%w: %w", ErrNoRows, err)
		}
		return nil, err
	}
	for _, v := range r.layout.unproven {
		r.unproven = append(r.unproven, variety{column: v.column})
	}
	for _, batch := range first {
		r.start(func() (*table.Batch, error) { return batch, nil })
	}
	return r, nil
}

// checkHiddenIndex refuses a table whose rows may be told apart by an index that is not among its columns.
func (o Options) checkHiddenIndex(schema table.Schema) error {
	name := schema.HiddenIndex
	if name == "" || o.drops(name) || slices.Contains(schema.Names, name) {
		return nil
	}
	return &Question{
		Reason:  fmt.Sprintf("pandas has written the index %.60q not as a column, and it may say whose the readings are", name),
		Choices: []Choice{{Meaning: "without that index", Flags: []string{"--drop-label", name}}},
		Hint:    "To keep it, call reset_index() before writing the file.",
	}
}

// prefersPoint reports whether 1.234 is a fraction unless a cell shows otherwise.
func prefersPoint(schema table.Schema) bool { return schema.Delimiter == ',' || schema.Delimiter == 0 }

// readHead returns the first rows, and whether they are all.
func readHead(source table.Source) (first head, ended bool, _ error) {
	for len(first) < headBlocks {
		batch, err := nextBatch(source)
		if errors.Is(err, io.EOF) {
			return first, true, nil
		} else if err != nil {
			return nil, false, err
		}
		first = append(first, batch)
	}
	return first, false, nil
}

func nextBatch(source table.Source) (*table.Batch, error) {
	block, err := source.Next()
	if err != nil {
		return nil, err
	}
	return block()
}

func (r *Reader) start(block table.Block) {
	j, parser := &blockJob{done: make(chan struct{})}, r.parser
	r.ahead = append(r.ahead, j)
	go func() {
		defer close(j.done)
		if j.batch, j.err = block(); j.err == nil {
			j.run(r, parser)
		}
	}()
}

func (j *blockJob) run(r *Reader, parser cell.Parser) {
	j.before = parser.Known
	j.samples, j.after, j.err = r.mapBatch(j.batch, parser)
}

// Next returns the samples of the next rows, or io.EOF.
func (r *Reader) Next(ctx context.Context) (*Samples, error) {
	for !r.ended && len(r.ahead) < min(2*runtime.GOMAXPROCS(0), maxAhead) {
		block, err := r.source.Next()
		if err != nil {
			r.ended, block = true, func() (*table.Batch, error) { return nil, err }
		}
		r.start(block)
	}
	if len(r.ahead) == 0 {
		return nil, r.end(io.EOF)
	}
	j := r.ahead[0]
	r.ahead[0], r.ahead = nil, r.ahead[1:]
	<-j.done
	if j.batch == nil {
		return nil, r.end(j.err)
	}
	if j.before != r.parser.Known && (j.err != nil || j.after != r.parser.Known) {
		j.run(r, r.parser)
	}
	for r.parser.Known = j.after; cell.IsAmbiguity(j.err); r.parser.Known = j.after {
		doubt, _ := errors.AsType[cell.Ambiguity](j.err)
		if err := r.lookAhead(ctx, doubt); err != nil {
			return nil, err
		}
		if !doubt.SettledBy(r.parser.Known) {
			break
		}
		j.run(r, r.parser)
	}
	if j.err != nil {
		return nil, r.locate(j.batch, r.counts.Rows, j.err)
	}
	if r.firstUntimed == nil && j.samples.Untimed > 0 {
		r.firstUntimed = r.locate(j.batch, r.counts.Rows, j.samples.firstUntimed)
	}
	if at := r.body.add(j.samples); at != nil {
		return nil, at.errorIn(r)
	}
	if r.ranges.Add(j.samples.ranges); r.ranges.HasMoved && r.ranges.HasOtherOffset {
		return nil, askAboutFixedOffset(r.layout.Zone, r.ranges.Offset)
	}
	if err := r.checkHeadings(j.samples); err != nil {
		return nil, err
	}
	for i := range r.unproven {
		r.unproven[i].add(j.batch)
	}
	for day, periods := range j.samples.longDays {
		r.longDays.add(day, periods)
	}
	r.counts.Add(j.samples.Counts)
	return j.samples, nil
}

// end returns the source's last error, unless that is io.EOF and the table as a whole is at fault.
func (r *Reader) end(err error) error {
	if !errors.Is(err, io.EOF) {
		return err
	}
	if r.counts.Untimed > 0 && r.counts.Untimed == r.counts.Rows {
		return fmt.Errorf("no row has a time: %w", r.firstUntimed)
	}
	if at := r.body.end(); at != nil {
		return at.errorIn(r)
	}
	if doubts := r.layout.unprovenDoubts(r.unproven); doubts != nil {
		return r.layout.askAboutRoles(doubts)
	}
	return cmp.Or(r.longDays.check(r.layout.Options), err)
}

// lookAhead learns from later rows until one settles the doubt. In a pipe it sees only those in memory.
// It leaves it to Next to report what is wrong with them.
func (r *Reader) lookAhead(ctx context.Context, doubt cell.Ambiguity) error {
	for _, j := range r.ahead {
		<-j.done
		if j.batch != nil && !doubt.SettledBy(r.parser.Known) {
			_, r.parser.Known, _ = r.mapBatch(j.batch, r.parser)
		}
	}
	if r.Reopen == nil || r.ended || doubt.SettledBy(r.parser.Known) {
		return nil
	}
	source, closeTable, err := r.Reopen()
	if err != nil {
		return err
	}
	defer closeTable()
	for ctx.Err() == nil && !doubt.SettledBy(r.parser.Known) {
		batch, err := nextBatch(source)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		_, r.parser.Known, _ = r.mapBatch(batch, r.parser)
	}
	return context.Cause(ctx)
}

func (r *Reader) locate(batch *table.Batch, rowsBefore int64, err error) error {
	at, _ := errors.AsType[rowError](err)
	place := Place("", batch.Lines[at.row], r.IsCSV())
	if r.IsCSV() {
		place += fmt.Sprintf(" (data row %d)", rowsBefore+int64(at.row)+1)
	}
	return fmt.Errorf("%s: %w", place, err)
}

// Place names a line of text, or else a row, in a message.
func Place(file string, line int64, isText bool) string {
	place := fmt.Sprint("row ", line)
	if isText {
		place = fmt.Sprint("line ", line)
	}
	if file != "" {
		return file + ", " + place
	}
	return place
}

// IsCSV reports whether the table is text.
func (r *Reader) IsCSV() bool { return r.layout.isCSV() }

// KeepsSomeSeries reports whether Options.Labels have given some series so far no label that it lacked.
func (r *Reader) KeepsSomeSeries() bool { return r.keyCache.keepsSome.Load() }

// HasClocks reports whether each row has a date and a time of day, and neither a Unix time nor a whole day.
func (r *Reader) HasClocks() bool {
	return r.layout.slots == nil && (!r.layout.times.isUnix || r.layout.times.clock != nil)
}

// AssumesUTC reports whether some time so far has no offset, and no zone that a flag, a mapping or its header states.
func (r *Reader) AssumesUTC() bool { return r.counts.LocalTimes > 0 && r.layout.Zone == nil }

// Notes tells what the rows so far were taken to mean, where a person might have meant otherwise.
func (r *Reader) Notes() []string {
	notes := r.layout.describe()
	switch {
	case r.AssumesUTC():
		notes = append(notes, "times without a zone are read as UTC; --tz names another zone")
	case r.counts.LocalTimes == 0 && r.counts.Rows > 0 && r.layout.Zone != nil:
		notes = append(notes, "every time is in a zone of its own, so --tz changes nothing")
	}
	if n := r.counts.NullNaNs; n > 0 {
		notes = append(notes, fmt.Sprintf("nulls are read as NaN (%d of them), since pandas writes NaN as null", n))
	}
	return notes
}
