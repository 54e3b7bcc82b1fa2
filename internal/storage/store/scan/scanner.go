// Package scan streams a store's series, pieces and labels in order, as [stream.Source] values.
//
// A scan walks the table of series for the keys that its filter picks, and takes each through a [read.Reader]. It reads
// excerpts in the place of their origins where those serve (excerpts.go), fetches archived chunks in batches (archive.go),
// and writes plain series straight into its caller's frame (fill.go). Lists of labels are passes of such scans (labels.go).
//
// # Invariants
//
//   - A scan shows every entry that was applied before it began, and may show later ones.
//   - Its whole state is the position of its last record. It moves to each new view of the store, and starts again there
//     after damage in an excerpt, so a slow reader keeps no sealed memtable in memory and no merged segment on disk.
//   - It holds at most budget.ScanBytes and what it borrows, and returns a record at least every few milliseconds of work.
//   - No answer depends on a cache or an excerpt.
//
// For example:
//
//	source, err := scanner.Scan(stream.Scan{Request: stream.Request{Start: start, End: end}}, filter)
//	defer source.Close()
//	record, err := source.Next() // and so on, until io.EOF
package scan

import (
	"bytes"
	"sync"

	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Each cache may have one part in so many of the ledger.
const pagesShare, matchesShare, inventoriesShare = 8, 16, 12

// everything selects every series.
var everything = selector.Filter{nil}

// A Host is the store whose files a Scanner reads.
type Host struct {
	// Applied and LastEdit return the index of the last entry, and of the last edit, that it has applied.
	Applied, LastEdit func() uint64
	// Epoch returns a number that changes whenever samples change without an entry, as by a mend.
	Epoch func() uint64
	// Ledger, if set, lends its idle memory to the caches.
	Ledger *flow.Ledger
}

// A Scanner opens the scans of one store, and keeps the caches that they share. It is safe for concurrent use.
type Scanner struct {
	versions *version.Set
	host     Host

	pages       *tree.PageCache
	matches     *cache.Cache[matchesID, matches]
	inventories *cache.Cache[inventoryID, *inventory]
	scans       sync.Map // the open ones, as keys
}

// New returns a scanner of a store's files. The store must call Unpin after each commit.
func New(versions *version.Set, host Host) *Scanner {
	return &Scanner{
		versions: versions, host: host,
		pages:       cache.New[tree.PageID, any](host.Ledger, pagesShare),
		matches:     cache.New[matchesID, matches](host.Ledger, matchesShare),
		inventories: cache.New[inventoryID, *inventory](host.Ledger, inventoriesShare),
	}
}

// Scan streams the series that filter picks. It shows every entry applied before the call, and may show later ones.
//
// If req wants samples or their digests and starts before the Cutoff, the scan fails with
// fault.Expired unless it asks for Hidden ones, even if the Cutoff passes its start midway. Grace allows a day more.
// Lists of series and labels only leave the hidden time out.
func (s *Scanner) Scan(req stream.Scan, filter selector.Filter) (stream.Source, error) {
	req.After, req.Through = req.After.Clone(), bytes.Clone(req.Through)
	if req.Content == stream.LabelNames || req.Content == stream.LabelValues {
		return newLabelScan(s, req, filter)
	}
	sc := newScan(s, req, filter)
	sc.sharePages()
	if err := sc.start(); err != nil {
		return nil, err
	}
	return sc.source(), nil
}

// Empty streams the series in a range of keys that have no sample at all, hidden ones included.
// Each is a Digest record whose Sum is the series' number.
func (s *Scanner) Empty(after series.Cursor, through series.Key) (stream.Source, error) {
	req := stream.Request{Start: series.MinTime, End: series.MaxTime, After: after, Through: through, Content: stream.Keys, Hidden: true}
	sc := newScan(s, stream.Scan{Request: req}, everything)
	sc.listsEmpty = true
	if err := sc.start(); err != nil {
		return nil, err
	}
	return sc, nil
}

// Unpin takes an old view from the scans that wait for their readers. Each
// could otherwise keep another sealed memtable in memory.
func (s *Scanner) Unpin() {
	for key := range s.scans.Range {
		sc := key.(*scan)
		sc.outdated.Store(true)
		sc.unpin()
	}
}

// IsBusy reports whether any scan is open.
func (s *Scanner) IsBusy() bool {
	for range s.scans.Range {
		return true
	}
	return false
}

// Close frees the caches.
func (s *Scanner) Close() {
	s.pages.Clear()
	s.matches.Clear()
	s.inventories.Clear()
}
