package store

import (
	"bytes"
	"io"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// ScanBytes is the most that one open scan holds.
const ScanBytes = 2 << 20

// A scan returns a Progress record when it has made this much effort without a
// result. The unit is about a tenth of a microsecond.
const (
	maxEffort     = 1 << 15
	emptyEffort   = 16   // a selected series with nothing in the range
	stretchEffort = 4096 // the series that a cursor passed over before it stopped at an unselected one
)

// Scan streams the series that filter picks. It shows every write that returned
// before the call, and may show later ones.
//
// If req wants samples or their digests and starts before the Horizon, the scan
// fails with fault.BadRequest, even if the Horizon passes its start midway.
// Lists of series and labels only leave the deleted time out.
func (s *Store) Scan(req stream.Request, filter selector.Filter) (stream.Source, error) {
	req.Start, req.End = max(req.Start, series.MinTime), min(req.End, series.MaxTime)
	req.After, req.Through = req.After.Clone(), bytes.Clone(req.Through)
	if req.Content == stream.LabelNames || req.Content == stream.LabelValues {
		return newLabelScan(s, req, filter)
	}
	return newScan(s, req, filter, nil)
}

func newScan(s *Store, req stream.Request, filter selector.Filter, values *segment.ValueRange) (stream.Source, error) {
	sc := &scan{store: s, req: req, filter: selector.NewPrefilter(filter), values: values}
	sc.mu.Lock()
	s.scans.Store(sc, nil)
	err := sc.open()
	if sc.mu.Unlock(); err != nil {
		sc.Close()
		return nil, s.notice(err)
	}
	return sc, nil
}

// A scan moves to each new view of the store, so that a long one keeps neither
// sealed heads in memory nor merged segments on disk.
type scan struct {
	store  *Store
	req    stream.Request
	filter *selector.Prefilter
	values *segment.ValueRange

	mu    sync.Mutex // against unpinScans
	view  *view
	union piece.Union

	from     int64 // where the current series goes on
	finished bool  // with the current series
	record   stream.Record
	err      error
}

// open takes the current view, and goes to what follows the last record.
func (s *scan) open() (err error) {
	s.release()
	if s.view, err = s.store.acquire(); err != nil {
		return err
	}
	if s.req.Start < s.view.horizon {
		if s.req.Content != stream.Keys {
			return fault.Expired(s.view.horizon)
		}
		s.req.Start = s.view.horizon
	}
	after := s.req.After
	if s.record != nil {
		after = s.record.Position()
	}
	s.from, s.finished = s.req.Start, false
	cursors := s.view.within(s.req.Start, s.req.End).cursors(s.filter.Filter, s.values, piece.WithinSample(&s.req))
	if err := s.union.Seek(cursors, after.Key); err != nil {
		return err
	}
	if !after.IsZero() && bytes.Equal(s.union.Key(), after.Key) {
		switch {
		case after.Time == series.EndOfSeries:
			s.finished = true
		case s.req.Content != stream.Keys: // a Name lies at the end of its series
			s.from = max(s.from, after.Time+1)
		}
	}
	return nil
}

// Next implements stream.Source. Costly regular expressions run here, without the
// lock: sealing waits for that lock, and writes wait for sealing.
func (s *scan) Next() (stream.Record, error) {
	s.filter.Renew()
	record, err := s.nextCandidate()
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
		s.err = s.store.err()
	}
	if s.err == nil && s.view != s.store.view.Load() {
		s.err = s.open()
	}
	if s.err == nil {
		s.err = s.advance()
	}
	if s.err != nil {
		s.release()
		return nil, s.store.notice(s.err)
	}
	return s.record, nil
}

// advance sets s.record to the next one.
func (s *scan) advance() error {
	for effort := 0; ; {
		if s.finished {
			if err := s.union.Next(); err != nil {
				return err
			}
			s.from = s.req.Start
		}
		key := s.union.Key()
		if key == nil || len(s.req.Through) > 0 && bytes.Compare(key, s.req.Through) > 0 {
			return io.EOF
		}
		if s.finished = true; !s.union.Selected() {
			effort += stretchEffort
		} else if found, err := s.read(key); found || err != nil {
			return err
		}
		if effort += emptyEffort; effort > maxEffort {
			s.record = stream.AppendProgress(s.record[:0], key)
			return nil
		}
	}
}

// read makes the current series' next record, if it has one.
func (s *scan) read(key series.Key) (found bool, err error) {
	if s.from > s.req.End {
		return false, nil
	}
	if s.req.Content == stream.Keys {
		if !s.req.Keeps(key) {
			return false, nil
		}
		if found, err = s.union.Has(s.from, s.req.End); found {
			s.record = stream.AppendName(s.record[:0], key)
		}
		return found, err
	}
	form := piece.Joined
	if s.req.Content == stream.Digests {
		form = piece.Summarized
	}
	p, err := s.union.Piece(s.from, s.req.End, form)
	if err != nil || p.Count == 0 {
		return false, err
	}
	if s.from, s.finished = p.MaxTime+1, p.Last; form == piece.Summarized {
		s.record = stream.AppendDigest(s.record[:0], key, p.Summary)
	} else {
		s.record = stream.AppendPiece(s.record[:0], key, p.Summary, p.Encoded)
	}
	return true, nil
}

// Close implements stream.Source.
func (s *scan) Close() {
	s.store.scans.Delete(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
	s.err = ErrClosed
}

// unpinScans takes an old view from the scans that wait for their readers. Each
// could otherwise keep another sealed head in memory.
func (s *Store) unpinScans() {
	for key := range s.scans.Range {
		sc := key.(*scan)
		sc.mu.Lock()
		if sc.view != s.view.Load() {
			sc.release()
		}
		sc.mu.Unlock()
	}
}

func (s *scan) release() {
	if s.view != nil {
		s.view.release()
		s.view, s.union = nil, piece.Union{}
	}
}
