package refill

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

const (
	// snapshotTimeout bounds a call, which may have to wait for a flush. A snapshot unread for that long is dropped.
	snapshotTimeout = 30 * time.Second
	// sizeBytes precede the data in each reply, and hold the size of the whole snapshot.
	sizeBytes = 8
	// aheadBatches are fetched ahead of the disk. On a full node, that fills 300 MB/s through 20 ms of jitter.
	aheadBatches = 4
)

// A request asks for part of a snapshot. One for its start makes a new one, which must reach Needed.
type request struct {
	ID, Needed uint64
	// Sound refuses a snapshot with known damage. Suspect says that the last copy had damage, in the file Damaged.
	Sound, Suspect bool
	Damaged        tree.Extent `json:",omitzero"`
	// Whole refuses a snapshot that lacks what an override gave up. The asker is about to delete a store that may have it.
	Whole bool `json:",omitzero"`
	// Urgent says that the shard waits for the copy, so that it yields to nothing.
	Urgent bool `json:",omitzero"`
	Offset int64
	Bytes  int
}

// A part is the reply to a request.
type part struct {
	asked int
	// done is closed once the rest is set.
	done chan struct{}
	data []byte
	err  error
}

// A download reads a peer's snapshot. It fetches ahead of its reader, so that both disks and the link work at once.
type download struct {
	ctx      context.Context
	peers    peer.Set
	source   int
	isUrgent func() bool
	onFetch  func(bytes int, now Progress)
	request  request // whose Offset is that of unread
	window   *window
	size     int64
	unread   []byte
	// ahead has the parts after unread, in order, until stop. It is nil if none have been asked for.
	ahead    chan *part
	room     *semaphore.Weighted // for their bytes
	cancel   context.CancelFunc
	fetching sync.WaitGroup
	// rate is that from the first reply, which may have waited for a flush, to the last.
	rate  rate
	first time.Time
	pacer pacer
	// The last Read has returned so many bytes, at readAt. Its caller has been writing them since.
	read   int
	readAt time.Time
}

// open has the source make a snapshot.
func (d *download) open() (err error) {
	req := d.request
	req.Bytes = d.window.partBytes(false)
	if d.unread, d.size, err = d.fetch(d.ctx, req); err != nil {
		return err
	}
	d.first = time.Now()
	d.onFetch(len(d.unread), Progress{d.source, int64(len(d.unread)), d.size})
	return nil
}

// stop ends the calls that are in flight, and drops what has come ahead.
func (d *download) stop() {
	if d.ahead != nil {
		d.cancel()
		d.fetching.Wait()
		d.ahead = nil
	}
}

// from is a store.SnapshotReader.
func (d *download) from(offset int64) io.Reader {
	if skip := offset - d.request.Offset; 0 <= skip && skip <= int64(len(d.unread)) {
		d.unread = d.unread[skip:]
	} else {
		d.unread = nil
		d.stop()
	}
	d.request.Offset = offset
	return d
}

func (d *download) Read(p []byte) (n int, err error) {
	if now := time.Now(); d.read > 0 && !d.isUrgent() && !timing.Sleep(d.ctx, d.pacer.restAfter(now, d.read, now.Sub(d.readAt))) {
		return 0, d.ctx.Err()
	}
	switch {
	case len(d.unread) > 0:
	case d.request.Offset == 0:
		err = d.open()
	case d.request.Offset >= d.size:
		err = io.EOF
	default:
		err = d.takePart()
	}
	n = copy(p, d.unread)
	d.from(d.request.Offset + int64(n))
	d.read, d.readAt = n, time.Now()
	return n, err
}

func (d *download) takePart() error {
	if d.ahead == nil {
		d.fetchAhead()
	}
	p, ok := <-d.ahead
	if !ok {
		return d.ctx.Err()
	}
	if <-p.done; p.err != nil {
		d.stop()
		return p.err
	}
	d.room.Release(int64(p.asked))
	if len(p.data) < p.asked { // the source has less memory, and the next part would leave a gap
		d.stop()
		d.window.limit(len(p.data))
	}
	d.unread, d.rate = p.data, rate{d.rate.bytes + int64(len(p.data)), time.Since(d.first)}
	d.onFetch(len(p.data), Progress{d.source, d.request.Offset + int64(len(p.data)), d.size})
	return nil
}

// fetchAhead begins to ask for the rest of the snapshot.
func (d *download) fetchAhead() {
	ctx, cancel := context.WithCancel(d.ctx)
	req, size, bytes := d.request, d.size, aheadBatches*d.request.Bytes
	ahead, room := make(chan *part, bytes/leastPartBytes+aheadBatches*callsInFlight), semaphore.NewWeighted(int64(bytes))
	d.ahead, d.room, d.cancel = ahead, room, cancel
	d.fetching.Go(func() {
		defer close(ahead)
		var calls errgroup.Group
		calls.SetLimit(callsInFlight)
		defer calls.Wait() //nolint:errcheck // each part has its error
		for req := req; req.Offset < size; req.Offset += int64(req.Bytes) {
			req.Urgent = d.isUrgent()
			req.Bytes = int(min(int64(d.window.partBytes(req.Urgent)), size-req.Offset))
			if room.Acquire(ctx, int64(req.Bytes)) != nil {
				return
			}
			p := &part{asked: req.Bytes, done: make(chan struct{})}
			calls.Go(func() error {
				defer close(p.done)
				began := time.Now()
				if p.data, _, p.err = d.fetch(ctx, req); p.err == nil {
					d.window.observe(req.Bytes, time.Since(began))
				}
				return nil
			})
			select {
			case ahead <- p:
			case <-ctx.Done():
			}
		}
	})
}

// fetch returns some or all of the bytes that are asked for, and the size of the snapshot.
func (d *download) fetch(ctx context.Context, req request) (data []byte, size int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	for {
		reply, err := peer.Ask(ctx, d.peers, d.source, wire.Snapshot, req, snapshotTimeout)
		switch {
		case fault.Is(err, fault.MemoryBudget) && timing.Sleep(ctx, retryPause):
		case err != nil:
			return nil, 0, err
		case len(reply) <= sizeBytes || len(reply) > sizeBytes+req.Bytes:
			return nil, 0, fault.New(fault.Internal, "%s sent a part of a snapshot with the wrong size", d.peers.Name(d.source))
		default:
			return reply[sizeBytes:], int64(binary.LittleEndian.Uint64(reply)), nil
		}
	}
}
