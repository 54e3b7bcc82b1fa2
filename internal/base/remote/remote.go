// Package remote reads small blocks of immutable objects that are far away, as the chunks of archived days are.
//
// A request takes as long as reading ten thousand local chunks. So a Batch learns of many blocks before it fetches
// any, and then asks for all at once. A Sequence is for a job that reads an object from front to back.
//
// For example, a scan of a year of archived days goes through its series twice. Between [Batch.Plan] and [Batch.Fetch]
// it only notes the blocks that it misses, and the second time it reads them. A batch takes its memory from the ledger.
package remote

import (
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// An Object never changes.
type Object struct {
	Name string
	Size int64
}

// A Block is some bytes of an object, with their CRC-32C.
type Block struct {
	Object         Object
	Offset         int64
	Size, Checksum uint32
}

func (b Block) end() int64 { return b.Offset + int64(b.Size) }

// cut returns a block's part of data, which begins at an offset of its object.
func (c *Client) cut(b Block, data []byte, offset int64) ([]byte, error) {
	data = data[b.Offset-offset:][:b.Size]
	if crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) != b.Checksum {
		c.BadReads.Add(1)
		return nil, unreadable("%s is damaged at byte %d", b.Object.Name, b.Offset)
	}
	return data, nil
}

// A Reader returns a block's bytes, which are checked, and valid until its next call.
type Reader interface {
	Read(Block) ([]byte, error)
}

// A Source fills p from an object. Its error for one that is missing wraps fs.ErrNotExist.
type Source func(ctx context.Context, object string, p []byte, offset int64) error

// A Client is a process's way to a Source. It is safe for concurrent use. Every read of a nil Client fails.
type Client struct {
	source Source
	ledger *flow.Ledger
	slots  chan struct{} // has a token for each request under way
	// batches counts those that have wanted a block, and are not closed.
	batches atomic.Int64
	// usesCalls says that one of them has its memory in the pool Calls.
	usesCalls atomic.Bool

	// outage is the failure of the last request, unless it concerned only the requested object.
	outage    atomic.Pointer[fault.Error]
	isProbing atomic.Bool

	Requests, Failures, Bytes atomic.Int64
	// BadReads have found an object missing or damaged, or were denied, which Amazon answers for a missing one too.
	BadReads atomic.Int64
}

// NewClient returns a client that makes so many requests at once. Its batches take their memory from ledger.
func NewClient(source Source, ledger *flow.Ledger, requests int) *Client {
	return &Client{source: source, ledger: ledger, slots: make(chan struct{}, requests)}
}

// unreadable is never a sign of damage to the reader's own files, so it wraps nothing.
func unreadable(format string, args ...any) *fault.Error {
	return fault.New(fault.Unavailable, "the archive cannot be read: "+format, args...).Because(fault.ArchiveUnreadable)
}

var errNoClient = unreadable("this node has archived days, but its topology has no archive")

// fetch makes one request.
func (c *Client) fetch(ctx context.Context, object string, start, end int64) ([]byte, error) {
	known := c.outage.Load()
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if outage := c.outage.Load(); outage != nil && outage != known { // or each wave of the queue would wait for its own timeout
		return nil, outage
	}
	data := make([]byte, end-start)
	c.Requests.Add(1)
	switch err := c.source(ctx, object, data, start); {
	case err == nil:
		c.Bytes.Add(end - start)
		c.outage.Store(nil)
		return data, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	default:
		return nil, c.fail(object, err)
	}
}

func (c *Client) fail(object string, cause error) error {
	c.Failures.Add(1)
	if errors.Is(cause, fs.ErrNotExist) {
		c.BadReads.Add(1)
		return unreadable("%s is missing", object)
	}
	if fault.ReasonOf(cause) == fault.ObjectLost || fault.Is(cause, fault.Unauthorized) {
		c.BadReads.Add(1)
	}
	err := unreadable("%v", cause)
	if fault.Is(cause, fault.Unavailable) {
		c.outage.Store(err)
	}
	return err
}

// outageWait is how long a request may take while the source is thought to be down.
const outageWait = 400 * time.Millisecond

// fetchSoon is fetch, but gives up early during an outage.
func (c *Client) fetchSoon(ctx context.Context, object string, start, end int64) ([]byte, error) {
	outage := c.refuseInOutage(Block{Object: Object{Name: object}, Offset: start, Size: 1})
	if outage == nil {
		return c.fetch(ctx, object, start, end)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(outageWait, func() {
		if c.outage.Load() != nil {
			cancel(outage)
		}
	}).Stop()
	return c.fetch(ctx, object, start, end)
}

// refuseInOutage is for a reader that others wait behind, and that must therefore not wait for a source which is down.
// It asks for the block in the background, so as to notice when the outage ends.
func (c *Client) refuseInOutage(b Block) error {
	outage := c.outage.Load()
	if outage == nil {
		return nil
	}
	if c.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer c.isProbing.Store(false)
			_, _ = c.fetch(context.Background(), b.Object.Name, b.Offset, b.end()) // which records any new outage
			c.outage.CompareAndSwap(outage, nil)
		}()
	}
	return outage
}
