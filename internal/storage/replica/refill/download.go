package refill

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"time"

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
)

// A request asks for part of a snapshot. One for its start makes a new one, which must reach Needed.
type request struct {
	ID, Needed uint64
	// Sound refuses a snapshot with known damage. Suspect says that the last copy had damage, in the file Damaged.
	Sound, Suspect bool
	Damaged        tree.Extent `json:",omitzero"`
	// Whole refuses a snapshot that lacks what an override gave up. The asker is about to delete a store that may have it.
	Whole  bool `json:",omitzero"`
	Offset int64
	Bytes  int
}

// A download reads a peer's snapshot.
type download struct {
	ctx     context.Context
	peers   peer.Set
	source  int
	onFetch func(bytes int, now Progress)
	request request // whose Offset is that of unread
	size    int64
	unread  []byte
	// rate is that from the first reply, which may have waited for a flush, to the last.
	rate  rate
	first time.Time
}

// from is a store.SnapshotReader.
func (d *download) from(offset int64) io.Reader {
	if skip := offset - d.request.Offset; 0 <= skip && skip < int64(len(d.unread)) {
		d.unread = d.unread[skip:]
	} else {
		d.unread = nil
	}
	d.request.Offset = offset
	return d
}

func (d *download) Read(p []byte) (int, error) {
	if len(d.unread) == 0 {
		if d.request.Offset > 0 && d.request.Offset >= d.size {
			return 0, io.EOF
		}
		if err := d.fetch(); err != nil {
			return 0, err
		}
	}
	n := copy(p, d.unread)
	d.from(d.request.Offset + int64(n))
	return n, nil
}

func (d *download) fetch() error {
	encoded, err := json.Marshal(d.request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.ctx, snapshotTimeout)
	defer cancel()
	reply, err := d.peers.Call(ctx, d.source, wire.Snapshot, encoded)
	for fault.Is(err, fault.MemoryBudget) && timing.Sleep(ctx, retryPause) {
		reply, err = d.peers.Call(ctx, d.source, wire.Snapshot, encoded)
	}
	if err != nil {
		return err
	}
	if len(reply) <= sizeBytes {
		return fault.New(fault.Internal, "%s sent an empty part of a snapshot", d.peers.Name(d.source))
	}
	d.size, d.unread = int64(binary.LittleEndian.Uint64(reply)), reply[sizeBytes:]
	if d.first.IsZero() {
		d.first = time.Now()
	} else {
		d.rate = rate{d.rate.bytes + int64(len(d.unread)), time.Since(d.first)}
	}
	d.onFetch(len(d.unread), Progress{d.source, d.request.Offset + int64(len(d.unread)), d.size})
	return nil
}
