package scan

import (
	"errors"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	// archiveWait is how long a scan waits for the archive before it returns a Progress record.
	archiveWait = 20 * time.Millisecond
	// A scout takes so many steps between two records of its scan, and at most so many in all.
	scoutTurn, maxScoutSteps = 512, 1 << 17
	// maxScoutedFieldBytes bounds what the scout of a list of labels remembers.
	maxScoutedFieldBytes = 256 << 10
)

// An archiveScan is a scan that fetches the chunks of stubs in batches.
//
// When the scan meets a chunk that its batch lacks, it gives up its memory to a scout. That is the same scan once more,
// but it passes over each such chunk, and the batch notes it. So exactly those are fetched that the scan will
// read, whether it wants them as they are, cuts them, or has to unite them with late samples.
type archiveScan struct {
	*scan
	batch    *remote.Batch
	scout    *scout // nil while the scan runs
	progress stream.Record
}

// source returns s, which has started, as its request wants it.
func (s *scan) source() stream.Source {
	if s.req.Archive == nil {
		return s
	}
	return &archiveScan{scan: s, batch: s.req.Archive}
}

// Next implements stream.Source. While it plans or waits, it returns Progress records without a position.
// For as long as the batch IsWaiting after such a record, the scan holds no memory.
func (c *archiveScan) Next() (stream.Record, error) {
	if c.scout != nil {
		return c.plan()
	}
	record, missed, err := c.nextOrMissed()
	switch {
	case missed == nil:
		return record, err
	case c.batch.IsWanting():
		c.parkAt(missed.End.Key)
		if err := c.startScout(missed.Block); err != nil {
			return nil, err
		}
		return c.plan()
	}
	if c.batch.Wait(archiveWait); c.batch.IsWaiting() {
		c.parkAt(missed.End.Key)
	}
	return c.working()
}

// parkAt frees the scan's memory. It opens again where it is, in the series with that key.
func (c *archiveScan) parkAt(key series.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.req.After, c.record = series.Cursor{Key: key, Time: c.from - 1}, nil
	c.release()
}

func (c *archiveScan) plan() (stream.Record, error) {
	more, err := c.scout.advance()
	if !more && err == nil {
		c.closeScout()
		err = c.batch.Fetch()
	}
	if err != nil {
		return nil, err
	}
	return c.working()
}

func (c *archiveScan) working() (stream.Record, error) {
	c.progress = stream.AppendProgress(c.progress[:0], nil)
	return c.progress, nil
}

// nextOrMissed is Next, or else names a fragment that has not been fetched. The scan can go on after either.
func (s *scan) nextOrMissed() (_ stream.Record, missed *segment.UnfetchedError, _ error) {
	record, err := s.Next()
	unfetched, ok := errors.AsType[*segment.UnfetchedError](err)
	switch {
	case !ok:
		return record, nil, err
	case s.filter.Confirm(unfetched.End.Key):
		return nil, unfetched, nil
	}
	s.req.Archive.Forgo(unfetched.Block)
	s.record, s.finished = stream.AppendProgress(nil, unfetched.End.Key), true
	return s.record, nil, nil
}

func (c *archiveScan) startScout(missed remote.Block) error {
	c.batch.Plan()
	_, _ = c.batch.Read(missed) // so the scan gets further, whatever has changed by the time that the scout starts

	req := c.req
	req.End = min(req.End, version.WholeDays(version.TimesOf(version.Where(c.scanner.versions.Current().Segments, (*version.SegmentFile).IsStub))).End)
	c.scout = &scout{scan: &scan{scanner: c.scanner, req: req, filter: c.filter}, batch: c.batch}
	if c.listing != nil {
		listing, seen := *c.listing, make(map[string]bool)
		listing.Lacks = func(field series.Key) bool { return !seen[string(field)] && c.listing.Lacks(field) }
		c.scout.listing, c.scout.seen = &listing, seen
	}
	return c.scout.start()
}

func (c *archiveScan) closeScout() {
	if c.scout != nil {
		c.scout.Close()
		c.scout = nil
	}
}

// Close implements stream.Source. The batch stays as it is, for the scan that may follow.
func (c *archiveScan) Close() {
	c.closeScout()
	c.scan.Close()
}

type scout struct {
	*scan
	batch *remote.Batch
	steps int
	// A list of labels reads about one series for each field. seen has those for which the scout has met one.
	seen      map[string]bool
	seenBytes int
}

// advance reports whether the plan goes on.
func (s *scout) advance() (more bool, _ error) {
	for end := s.steps + scoutTurn; s.steps < end && s.mayGoOn(); s.steps++ {
		switch record, missed, err := s.nextOrMissed(); {
		case errors.Is(err, io.EOF):
			return false, nil
		case err != nil:
			return false, err
		case missed != nil:
			s.passOver(missed.End)
		case record.Kind() == stream.Progress:
			s.steps = end
		default:
			s.see(record.Key())
		}
	}
	return s.mayGoOn(), nil
}

func (s *scout) mayGoOn() bool {
	return !s.batch.IsFull() && s.steps < maxScoutSteps && s.seenBytes < maxScoutedFieldBytes
}

func (s *scout) passOver(end series.Cursor) {
	if s.see(end.Key); s.req.Content == stream.Keys {
		s.record, s.finished = stream.AppendName(s.record[:0], end.Key), true
		return
	}
	s.record = stream.AppendDigest(s.record[:0], end.Key, chunk.Summary{MinTime: end.Time, MaxTime: end.Time})
	s.from = end.Time + 1
	// The scan's piece need not end with that chunk. The day's later ones then cut each chunk, and no summary serves.
	s.readsThrough = series.Cursor{Key: end.Key, Time: chunk.WindowStart(end.Time) + chunk.Window - 1}
}

func (s *scout) see(key series.Key) {
	const entryBytes = 48
	if s.listing == nil {
		return
	}
	s.listing.Fields(key, func(field series.Key) bool {
		if !s.seen[string(field)] {
			s.seen[string(field)], s.seenBytes = true, s.seenBytes+entryBytes+len(field)
		}
		return true
	})
}
