package archive

import (
	"context"
	"path"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	// patience is how long a request that keeps failing is tried. A query then tries the other replicas.
	patience = 4 * time.Second
	// A node may have one request under way for each memoryPerRequest of its budget. The connection takes about a seventh of that.
	// So the smallest node reads a series' year in two round trips. With maxRequests, three years take one.
	memoryPerRequest, maxRequests = 368 << 10, 1100
	// A head, a manifest or a list may have one part in objectShare of the budget. On the smallest node that is a manifest of forty years.
	objectShare = 16
)

// A Bucket is a storage node's way to the archive.
type Bucket struct {
	Catalog catalog.Reader
	// Chunks reads what stubs point at, and Checks the files to which they are about to.
	Chunks, Checks *remote.Client
}

// Open returns the Bucket of a node with so much memory. It neither fails nor waits, so a node starts without its archive.
func Open(at s3.Location, ledger *flow.Ledger, memory int64) Bucket {
	requests := int(min(memory/memoryPerRequest, maxRequests))
	objects := &lazyBucket{name: at.Bucket, link: s3.Link{Patience: patience, Connections: requests}, opening: disk.NewGate()}
	return In(catalog.Reader{Objects: objects, Prefix: at.Key, Limit: catalog.NewLimit(objects.getUpTo, memory/objectShare)}, ledger, requests)
}

// In returns the Bucket for any store of objects.
func In(backups catalog.Reader, ledger *flow.Ledger, requests int) Bucket {
	read := func(ctx context.Context, name string, p []byte, offset int64) error {
		return backups.Objects.ReadAt(ctx, path.Join(backups.Prefix, name), p, offset)
	}
	return Bucket{backups, remote.NewClient(read, ledger, requests), remote.NewClient(read, ledger, 1)}
}

// A lazyBucket looks for its credentials at each use, until it has found some.
type lazyBucket struct {
	name    string
	link    s3.Link
	opening disk.Gate
	opened  atomic.Pointer[s3.Bucket]
}

func (l *lazyBucket) open(ctx context.Context) (*s3.Bucket, error) {
	if b := l.opened.Load(); b != nil {
		return b, nil
	}
	if err := l.opening.Enter(ctx); err != nil {
		return nil, err
	}
	defer l.opening.Unlock()
	if l.opened.Load() == nil {
		b, err := s3.Open(ctx, l.name, l.link)
		if err != nil {
			return nil, fault.New(fault.Unavailable, "%v", err)
		}
		l.opened.Store(b)
	}
	return l.opened.Load(), nil
}

// Get implements catalog.Objects.
func (l *lazyBucket) Get(ctx context.Context, key string) (content []byte, tag string, _ error) {
	b, err := l.open(ctx)
	if err != nil {
		return nil, "", err
	}
	return b.Get(ctx, key)
}

func (l *lazyBucket) getUpTo(ctx context.Context, key string, maxBytes int64) (content []byte, tag string, _ error) {
	b, err := l.open(ctx)
	if err != nil {
		return nil, "", err
	}
	return b.GetUpTo(ctx, key, maxBytes)
}

// ReadAt implements catalog.Objects.
func (l *lazyBucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	b, err := l.open(ctx)
	if err != nil {
		return err
	}
	return b.ReadAt(ctx, key, p, offset)
}
