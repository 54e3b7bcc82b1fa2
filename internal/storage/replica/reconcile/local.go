package reconcile

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// MaxPageBytes is the largest page that may be asked for.
	MaxPageBytes = 1 << 20
	// pageSlack is what a page may take beyond its size: a record and a cursor.
	pageSlack = stream.MaxRecordBytes + series.MaxKeyBytes + 16
	// pageRecords ends a walk over the index, so that no call runs long.
	pageRecords = 50_000
)

// ServeBytes is the most memory that Local holds to give an answer of the given size.
func ServeBytes(answer int) int64 { return int64(store.ScanBytes + 2*(answer+pageSlack)) }

// Local is the Source of a store in this process.
type Local struct{ Store *store.Store }

// Cells implements Source.
func (l Local) Cells(_ context.Context, req wire.DigestsRequest) ([]digest.Cell, error) {
	if req.Width != digest.Minute && req.Width != digest.Day {
		return nil, fault.New(fault.BadRequest, "digests are kept by minute and by day")
	}
	cells, err := l.Store.Digests(req.Span.Start, req.Span.End, req.Width)
	return cells[:min(len(cells), wire.MaxCells)], err
}

func bucket(hash uint64, count int) int { return int(hash >> 32 % uint64(count)) }

var errPageFull = errors.New("the page is full")

// Read implements Source.
func (l Local) Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error) {
	whole := stream.Request{Start: req.Span.Start, End: req.Span.End, After: series.Cursor{Key: req.AfterKey, Time: req.AfterTime}}
	if req.Sums {
		return l.sums(ctx, whole, req.Bytes/8)
	}
	var page wire.Page
	add := func(r stream.Record) error {
		if len(page.Records) > req.Bytes/64 {
			page.Records = slices.Grow(page.Records, max(0, req.Bytes+pageSlack-len(page.Records)))
		}
		if page.Records = append(page.Records, r...); len(page.Records) < req.Bytes {
			return nil
		}
		page.Next = r.Position().Clone()
		return errPageFull
	}
	scans := []stream.Request{whole}
	if len(req.Buckets) > 0 {
		var err error
		if scans, page.Next, err = l.pick(ctx, whole, req.Buckets, req.Bytes); err != nil {
			return wire.Page{}, err
		}
	}
	for _, scan := range scans {
		if err := l.scan(ctx, scan, add); errors.Is(err, errPageFull) {
			break
		} else if err != nil {
			return wire.Page{}, err
		}
	}
	return page, nil
}

func (l Local) sums(ctx context.Context, req stream.Request, buckets int) (page wire.Page, err error) {
	if buckets < 1 {
		return page, fault.New(fault.BadRequest, "sums need a bucket")
	}
	page.Records = make([]byte, 8*buckets)
	page.Next, err = l.walk(ctx, req, func(r stream.Record) bool {
		hash := digest.Hash(r.Key())
		sum := page.Records[8*bucket(hash, buckets):]
		binary.LittleEndian.PutUint64(sum, binary.LittleEndian.Uint64(sum)+digest.WeightOf(hash).Run(r.Summary()).Sum)
		return true
	})
	return page, err
}

// pick returns a scan for each of about a page of the pieces in the wanted buckets.
func (l Local) pick(ctx context.Context, req stream.Request, buckets []byte, pageBytes int) (scans []stream.Request, next series.Cursor, err error) {
	next, err = l.walk(ctx, req, func(r stream.Record) bool {
		if b := bucket(digest.Hash(r.Key()), 8*len(buckets)); buckets[b/8]>>(b%8)&1 == 1 {
			key, s := slices.Clone(r.Key()), r.Summary()
			scans = append(scans, stream.Request{Start: s.MinTime, End: s.MaxTime, After: series.Cursor{Key: key, Time: s.MinTime - 1}, Through: key})
			pageBytes -= int(unsafe.Sizeof(req)) + len(key) + s.Count
		}
		return pageBytes > 0
	})
	return scans, next, err
}

// walk visits pieces' summaries, which mostly needs only the index, until visit
// has had enough or for pageRecords. It returns where it stopped, unless at the end.
func (l Local) walk(ctx context.Context, req stream.Request, visit func(stream.Record) (more bool)) (next series.Cursor, _ error) {
	seen := 0
	req.Content = stream.Digests
	err := l.scan(ctx, req, func(r stream.Record) error {
		if seen++; visit(r) && seen < pageRecords {
			return nil
		}
		next = r.Position().Clone()
		return errPageFull
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return next, err
}

// scan visits the pieces or digests of every series.
func (l Local) scan(ctx context.Context, req stream.Request, visit func(stream.Record) error) error {
	source, err := l.Store.Scan(req, selector.Filter{{}})
	if err != nil {
		return err
	}
	defer source.Close()
	for err == nil {
		var r stream.Record
		if r, err = source.Next(); err == nil && r.Kind() != stream.Progress {
			err = visit(r)
		}
		if err == nil {
			err = ctx.Err()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
