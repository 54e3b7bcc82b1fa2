package scan

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// keysPerProgress is how many series a labelPass reads between two records.
const keysPerProgress = 1 << 14

// A labelPass brings one inventory up to date for a range of time. It learns of fields from the postings, and
// reads only the series whose field has shown no sample in the range yet: about one for each.
type labelPass struct {
	*labelScan
	listing table.Listing
	scan    *scan
	source  stream.Source // of scan
	span    piece.Range   // the request's, without what retention hides

	id     inventoryID
	basis  inventoryBasis
	known  *inventory   // from an earlier pass, or else noInventory
	doubts []series.Key // its fields that show no sample in span
	// covered are the series of the tables that the scan reads, in each view that it takes.
	covered version.NumberRange

	least     leastFields // a copy of known, once the scan has met a field
	isCopied  bool
	hasLearnt bool       // evidence
	result    *fieldList // nil until the pass has ended
}

// startPass begins with the least field that is from or greater.
func (l *labelScan) startPass(from series.Key, limit int) (*labelPass, error) {
	p := &labelPass{labelScan: l, span: version.NoTimes, known: noInventory, covered: version.AllNumbers, basis: l.scanner.inventoryBasis()}
	p.listing, p.least.limit = table.Listing{From: from, Lacks: p.lacks, Skip: p.skip}, limit
	if l.req.Content == stream.LabelValues {
		p.listing.Label = series.AppendField(nil, l.req.Label)
	}
	if p.isRemembered() {
		p.id = inventoryID{filterIDOf(l.filter), string(p.listing.Label), string(from)}
		if known, found := l.scanner.inventories.Get(p.id); found && known.basis == p.basis {
			p.known, p.listing.Before = known, known.cutoff
		}
	}
	p.scan = newScan(l.scanner, stream.Scan{Archive: l.req.Archive, Request: stream.Request{Start: l.req.Start, End: l.req.End, Content: stream.Keys}}, l.filter)
	p.scan.listing, p.scan.narrow = &p.listing, p.narrow
	if l.isBySeriesCheaper() {
		p.scan.listing, p.scan.isSieved, l.vain = nil, true, 0
	}
	p.scan.sharePages()
	p.source = p.scan.source()
	return p, p.scan.start()
}

// seriesPerProbe series of the table can be passed over in the time that it takes to find that one field has no sample.
const seriesPerProbe = 32

// isBySeriesCheaper reports whether the next pass should take its fields from the series that have samples, and not from
// the postings. Most values of a label may belong to series that have ended. The scan changes over once probing
// for those has cost as much as a pass over all series would.
func (l *labelScan) isBySeriesCheaper() bool {
	var series int64
	for _, f := range l.scanner.versions.Current().Tables {
		series += f.Len()
	}
	return l.vain > 0 && series > 0 && l.vain*seriesPerProbe > series
}

// isRemembered is false for a part of a list, since no other scan would have the same borders.
func (p *labelPass) isRemembered() bool {
	return p.scanner.inventories != nil && p.req.After.IsZero() && len(p.req.Through) == 0
}

// narrow is the scan's. Without doubts, only the series that the inventory does not know can add to the list.
func (p *labelPass) narrow(s *scan) version.NumberRange {
	if p.span == version.NoTimes {
		p.span, s.req.Start = s.span, s.span.Start // which stays if the cutoff is taken back
		for _, f := range p.known.fields {
			if !f.Shows(p.span) {
				p.doubts = append(p.doubts, p.known.key(f))
			}
		}
	}
	// Evidence tells of whole fragments, so it must also heed the deletions beside the range.
	s.reader.Tombstones = s.view.Deletions.Pick(func(t *version.Tombstone) bool { return t.Times.Overlaps(version.WholeDays(s.span)) })
	wanted, known := s.reader.Numbers, p.known.numbers
	if len(p.doubts) == 0 && known.Has(wanted.First) {
		if wanted.First = known.Last + 1; wanted.First > wanted.Last {
			wanted = version.NoNumbers
		}
	}
	read := s.view.WholeTables(wanted)
	p.covered = version.NumberRange{First: max(p.covered.First, read.First), Last: min(p.covered.Last, read.Last)}
	return wanted
}

func (p *labelPass) lacks(key series.Key) bool {
	f := p.note(key)
	return f != nil && !f.Shows(p.span)
}

func (p *labelPass) skip(key series.Key, first, last uint64) (next series.Key, knows bool) {
	if !p.known.numbers.Covers(version.NumberRange{First: first, Last: last}) {
		return nil, false
	}
	i, found := slices.BinarySearchFunc(p.doubts, key, func(a, b series.Key) int { return bytes.Compare(a, b) })
	if found {
		i++
	}
	if i == len(p.doubts) {
		return nil, true
	}
	return p.doubts[i], true
}

// note returns a field of the pass, or nil if it belongs to another.
func (p *labelPass) note(key series.Key) *field {
	if bytes.Compare(key, p.listing.From) < 0 || p.req.After.Covers(series.Cursor{Key: key, Time: series.EndOfSeries}) ||
		len(p.req.Through) > 0 && bytes.Compare(key, p.req.Through) > 0 {
		return nil
	}
	if !p.isCopied {
		p.least.fieldList, p.isCopied = p.known.clone(), true
	}
	f := p.least.note(key)
	p.listing.Before = p.least.cutoff
	return f
}

// advance goes on with the pass for a while.
func (p *labelPass) advance() error {
	for range keysPerProgress {
		r, err := p.source.Next()
		if errors.Is(err, io.EOF) {
			p.finish()
			return nil
		}
		if err != nil || r.Kind() == stream.Progress {
			return err
		}
		p.listing.Fields(r.Key(), func(key series.Key) bool {
			if f := p.note(key); f != nil {
				f.Evidence, p.hasLearnt = p.scan.evidence.Join(f.Evidence, p.span), true
			}
			return true
		})
	}
	return nil
}

func (p *labelPass) finish() {
	p.source.Close()
	now := &inventory{fieldList: p.known.fieldList, basis: p.basis, numbers: p.known.numbers}
	isChanged := p.hasLearnt || p.isCopied && (len(p.least.fields) != len(now.fields) || !bytes.Equal(p.least.cutoff, now.cutoff))
	if isChanged {
		p.least.sort()
		now.fieldList = p.least.fieldList
	}
	if sawAll := p.span.Start <= p.span.End && !p.scan.isSieved && p.scan.filter.IsExact(); sawAll {
		now.include(p.covered)
	}
	if p.result = &now.fieldList; p.isRemembered() && (isChanged || now.numbers != p.known.numbers) {
		p.scanner.inventories.Put(p.id, now, cap(now.text)+fieldBytes*cap(now.fields)+len(now.cutoff)+len(p.id.label)+len(p.id.from))
	}
}
