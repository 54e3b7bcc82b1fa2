package scan

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A scan moves to each new view of the store, so that a long one keeps neither
// sealed memtables in memory nor merged segments on disk.
type scan struct {
	scanner *Scanner
	req     stream.Scan
	filter  *selector.Prefilter
	shared  *tree.SharedPages
	// listing, if set, passes over the series that would add nothing to a list of labels.
	listing *table.Listing
	// narrow, if set, hears of each view that the scan takes. It returns the numbers whose tables must be read.
	narrow func(*scan) version.NumberRange
	// listsEmpty makes it the scan of Scanner.Empty.
	listsEmpty bool
	// readsThrough has a scout read one series' chunks up to a time, though it wants only digests.
	readsThrough series.Cursor

	outdated atomic.Bool // the store has a newer view
	mu       sync.Mutex  // against unpin
	view     *version.View
	reader   *read.Reader
	walk     *read.Walk
	census   read.Census
	recorded int // the bytes of keys that its matchesRecorders have taken

	span     piece.Range
	from     int64 // where the current series goes on
	focused  bool  // the reader is at the current series
	finished bool  // with the current series
	effort   int   // since the last record
	record   stream.Record
	evidence piece.Evidence // for the last Name record
	isSieved bool           // a census has let it pass over series
	err      error
}

func newScan(s *Scanner, req stream.Scan, filter selector.Filter) *scan {
	return &scan{scanner: s, req: req, filter: selector.NewPrefilter(filter)}
}

// sharePages lets a query's scan use the cache. One of a range of keys is a part of a large job, whose many scans would flush that.
// They share only the pages by which each finds its start in each file, which would otherwise be a third of a short range's cost.
func (s *scan) sharePages() {
	if s.scanner.pages != nil {
		s.shared = &tree.SharedPages{Cache: s.scanner.pages, IndexOnly: !s.req.After.IsZero() || len(s.req.Through) > 0}
	}
}

func (s *scan) start() error {
	s.mu.Lock()
	s.scanner.scans.Store(s, nil)
	err := s.open()
	for version.IsExcerptDamage(s.scanner.versions.Notice(err)) {
		err = s.open()
	}
	s.mu.Unlock()
	s.unpin()
	if err != nil {
		s.Close()
	}
	return err
}

// open takes the current view, and goes to what follows the last record.
func (s *scan) open() (err error) {
	s.release()
	applied := s.scanner.host.Applied() // before the view, which then shows as much
	s.view, err = s.scanner.versions.Acquire()
	if err != nil {
		return err
	}
	if applied < s.view.Mended {
		return repair.ErrOutOfStep
	}
	if err := s.view.RefuseForBacklog(); err != nil {
		return err
	}
	earliest := s.view.Latest.Cutoff
	switch former := s.view.Latest.FormerCutoff; {
	case s.req.NeverExpired && former != 0 && earliest <= s.req.Start && s.req.Start < former:
		return fault.Expired(former).Because(fault.FormerCutoff)
	case s.req.Hidden:
		earliest = s.view.Latest.Purged
	case s.req.Grace:
		earliest = max(s.view.Latest.Purged, earliest-chunk.Window)
	}
	if !s.req.Hidden && s.req.Content != stream.Keys && max(s.req.Start, series.MinTime) < earliest {
		return fault.Expired(s.view.Latest.Cutoff)
	}
	s.span = piece.Range{Start: max(s.req.Start, earliest), End: min(s.req.End, series.MaxTime)}
	files := s.standIns()
	s.reader = read.OfViewWith(s.view, files.SegmentsIn(s.view.Segments, s.span, s.req.Content), s.span, version.ReadAheadBytes)
	if s.req.Archive != nil {
		s.reader.Cursors.Archive = s.req.Archive
	}
	s.reader.Cursors.Shared = s.shared
	s.reader.Widen(&s.req)

	after := s.req.After
	if s.record != nil {
		after = s.record.Position()
	}
	s.census = read.Census{Reader: s.reader}
	s.walk = read.NewWalk(s.reader, &s.req)
	s.walk.IsStepwise = s.listing.IsShort()
	if err := s.walk.Seek(s.tableCursors(files), after.Key, s.req.Through); err != nil {
		return err
	}
	if err := files.PrepareDense(s.walk); err != nil {
		return err
	}
	s.from, s.focused, s.finished = s.span.Start, false, false
	if !after.IsZero() && bytes.Equal(s.walk.Row.Key, after.Key) {
		switch {
		case after.Time == series.EndOfSeries:
			s.finished = true
		case s.req.Content != stream.Keys: // a Name lies at the end of its series
			s.from = max(s.from, after.Time+1)
		}
	}
	return nil
}

func (s *scan) tableCursors(files excerpt.StandIns) []table.Cursor {
	var fresh []*table.Fresh
	for m := range s.view.Memtables {
		if m.Series.Len() > 0 {
			fresh = append(fresh, m.Series)
		}
	}
	if len(fresh)+len(files.Tables) == 0 {
		return nil // and no selection is worth preparing
	}
	numbers := s.reader.Numbers
	if s.listsEmpty {
		numbers = version.AllNumbers
	} else if s.narrow != nil {
		numbers = s.narrow(s)
	}
	selection := table.NewSelection(s.filter.Filter, s.listing, piece.WithinSample(&s.req.Request))
	var unfiltered *table.Selection
	if files.Exact != nil {
		unfiltered = table.NewSelection(everything, s.listing, piece.WithinSample(&s.req.Request))
	}
	return append(files.TableCursors(numbers, selection, unfiltered), read.TableCursors(nil, fresh, numbers, selection)...)
}

// Next implements stream.Source. Costly regular expressions run here, without the
// lock, so that they keep no sealed memtable in memory.
func (s *scan) Next() (stream.Record, error) {
	s.filter.Renew()
	record, err := s.nextCandidate()
	s.unpin()
	if err != nil || record.Kind() == stream.Progress || s.filter.Confirm(record.Key()) {
		return record, err
	}
	s.record, s.finished = stream.AppendProgress(nil, record.Key()), true
	return s.record, nil
}

func (s *scan) nextCandidate() (stream.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = s.scanner.versions.Stopped()
	}
	if s.err == nil && s.view != s.scanner.versions.Current() {
		s.err = s.open()
	}
	if s.err == nil {
		s.err = s.advance()
	}
	for s.err != nil && version.IsExcerptDamage(s.scanner.versions.Notice(s.err)) {
		if s.err = s.open(); s.err == nil {
			s.err = s.advance()
		}
	}
	if err := s.err; errors.Is(err, remote.ErrNotYet) { // the next call reads the same piece again
		s.err, s.finished = nil, false
		return nil, err
	}
	if s.err != nil {
		s.release()
		return nil, s.err
	}
	return s.record, nil
}

// advance sets s.record to the next one.
func (s *scan) advance() error {
	for s.effort = 0; ; {
		if s.finished {
			if err := s.walk.Next(); err != nil {
				return err
			}
			s.from, s.focused = s.span.Start, false
		}
		row := s.walk.Row
		if row.Key == nil || !s.listsEmpty && s.span.Start > s.span.End {
			return io.EOF
		}
		s.finished = true
		if !row.Selected {
			s.effort += read.StretchEffort
		} else if found, err := s.read(row); found || err != nil {
			return err
		}
		s.effort += read.EmptyEffort * (1 + len(s.reader.Windows)*len(s.reader.Layers) + s.reader.Tombstones.Tried())
		if s.effort > read.MaxEffort {
			s.record = stream.AppendProgress(s.record[:0], row.Key)
			return nil
		}
	}
}

// read makes the current series' next record, if it has one.
func (s *scan) read(row table.Row) (found bool, err error) {
	switch {
	case s.listsEmpty:
		var has bool
		has, err = s.hasSamples(row)
		if found = !has && err == nil && !s.view.IsDropped(row.Number); found {
			number := chunk.Summary{MinTime: series.EndOfSeries, MaxTime: series.EndOfSeries, Sum: row.Number}
			s.record = stream.AppendDigest(s.record[:0], row.Key, number)
		}
		return found, err
	case s.from > s.span.End, !s.focused && !s.req.Wants(row.Key):
		return false, nil
	case s.focused:
		return s.readPiece(row)
	case s.req.Content != stream.Keys:
		found, err = s.readPiece(row)
	default:
		if found, err = s.hasSamples(row); found {
			s.record = stream.AppendName(s.record[:0], row.Key)
		}
	}
	if !found && err == nil {
		s.noteVain()
	}
	return found, err
}

// noteVain follows a series without samples. A census that fails only leaves the scan as slow as it was.
func (s *scan) noteVain() {
	effort, subset, err := s.census.NoteVain()
	if s.effort += effort; s.scanner.versions.Notice(err) == nil && subset != nil {
		s.walk.Rows.Narrow(subset)
		s.isSieved = true
	}
}

func (s *scan) hasSamples(row table.Row) (found bool, err error) {
	s.reader.Focus(row.Key, row.Number, s.span)
	s.evidence, found, err = s.reader.Find(s.span.Start, s.span.End)
	return found, err
}

func (s *scan) readPiece(row table.Row) (found bool, err error) {
	hasTurned, err := s.walk.PrefetchFirst()
	if err != nil {
		return false, err
	}
	if !s.focused || hasTurned {
		s.reader.Focus(row.Key, row.Number, s.span)
		s.focused = true
	}
	form := piece.Joined
	if s.req.Content == stream.Digests {
		form = piece.Summarized
	}
	p, err := s.reader.Piece(s.from, s.span.End, form)
	if err == nil && p.Count > 0 && p.MinTime <= s.readsThrough.Time && bytes.Equal(row.Key, s.readsThrough.Key) {
		p, err = s.reader.Piece(s.from, s.span.End, piece.Joined)
	}
	if err != nil || p.Count == 0 {
		return false, err
	}
	s.from, s.finished = p.MaxTime+1, p.Last
	if form == piece.Summarized {
		s.record = stream.AppendDigest(s.record[:0], row.Key, p.Summary)
	} else {
		s.record = stream.AppendPiece(s.record[:0], row.Key, p.Summary, p.Encoded)
	}
	return true, nil
}

// Visited counts the series that Next has looked for in the current view, so that a test can tell whether it passes over others.
func (s *scan) Visited() uint64 { return s.reader.Series.Turn }

// Close implements stream.Source.
func (s *scan) Close() {
	s.scanner.scans.Delete(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
	s.err = version.ErrClosed
}

// unpin never waits, since a scan holds its lock while it reads the disk. It then calls unpin itself.
func (s *scan) unpin() {
	for s.outdated.Load() && s.mu.TryLock() {
		s.outdated.Store(false)
		if s.view != s.scanner.versions.Current() {
			s.release()
		}
		s.mu.Unlock()
	}
}

func (s *scan) release() {
	if s.walk != nil {
		s.walk.Close()
	}
	if s.view != nil {
		s.view.Release()
		s.view, s.reader, s.walk, s.census = nil, nil, nil, read.Census{}
	}
}
