package reconcile

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/fault"
	"kestrelgrid.example/sluice/internal/replica/wire"
	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/store"
	"kestrelgrid.example/sluice/internal/store/digest"
	"kestrelgrid.example/sluice/internal/stream"
)

const (
	// MaxPageBytes is the largest page that may be asked for.
	MaxPageBytes = 1 << 20
	// pageSlack is what a page may take beyond its size: a record and a cursor.
	pageSlack = stream.MaxRecordBytes + series.MaxKeyBytes + 16
	// pageRecords ends a page that few records match, so that no call runs long.
	pageRecords = 100_000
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

// Buckets implements Source.
func (l Local) Buckets(ctx context.Context, req wire.BucketsRequest) ([]byte, error) {
	if req.Count < 1 || req.Count > wire.MaxBuckets {
		return nil, fault.New(fault.BadRequest, "%d buckets; the limit is %d", req.Count, wire.MaxBuckets)
	}
	sums := make([]byte, 8*req.Count)
	err := l.scan(ctx, stream.Request{Start: req.Span.Start, End: req.Span.End, Content: stream.Digests}, func(r stream.Record) error {
		hash := digest.Hash(r.Key())
		sum := sums[8*bucket(hash, req.Count):]
		binary.LittleEndian.PutUint64(sum, binary.LittleEndian.Uint64(sum)+digest.WeightOf(hash).Run(r.Summary()).Sum)
		return nil
	})
	return sums, err
}

func bucket(hash uint64, count int) int { return int(hash >> 32 % uint64(count)) }

var errPageFull = errors.New("the page is full")

// Read implements Source.
func (l Local) Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error) {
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
	whole := stream.Request{Start: req.Span.Start, End: req.Span.End, After: series.Cursor{Key: req.AfterKey, Time: req.AfterTime}}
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

// pick walks the index for about a page of the pieces in the wanted buckets. It
// returns a scan for each, and where it stopped if that was not the end.
func (l Local) pick(ctx context.Context, walk stream.Request, buckets []byte, pageBytes int) (scans []stream.Request, next series.Cursor, _ error) {
	seen := 0
	walk.Content = stream.Digests
	err := l.scan(ctx, walk, func(r stream.Record) error {
		if b := bucket(digest.Hash(r.Key()), 8*len(buckets)); buckets[b/8]>>(b%8)&1 == 1 {
			key, s := slices.Clone(r.Key()), r.Summary()
			scans = append(scans, stream.Request{Start: s.MinTime, End: s.MaxTime, After: series.Cursor{Key: key, Time: s.MinTime - 1}, Through: key})
			pageBytes -= int(unsafe.Sizeof(walk)) + len(key) + s.Count
		}
		if seen++; seen < pageRecords && pageBytes > 0 {
			return nil
		}
		next = r.Position().Clone()
		return errPageFull
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return scans, next, err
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
