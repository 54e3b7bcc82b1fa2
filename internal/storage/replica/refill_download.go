package replica

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

const (
	// snapshotTimeout bounds a call, which may have to wait for a flush. A snapshot unread for that long is dropped.
	snapshotTimeout = 30 * time.Second
	// sizeBytes precede the data in each reply, and hold the size of the whole snapshot.
	sizeBytes = 8
)

// A snapshotRequest asks for part of a snapshot. One for its start makes a new one, which must reach Needed.
type snapshotRequest struct {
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
	session *session
	peer    int
	request snapshotRequest // whose Offset is that of unread
	size    int64
	unread  []byte
	// rate is that from the first reply, which may have waited for a flush, to the last.
	rate  rate
	first time.Time
}

// A refillProgress says how far a download is. Its size is 0 while an earlier copy is read again.
type refillProgress struct {
	peer       int
	done, size int64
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
	s := d.session
	request, err := json.Marshal(d.request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.ctx, snapshotTimeout)
	defer cancel()
	reply, err := s.cfg.Network.Call(ctx, s.nodes[d.peer], wire.Snapshot, request)
	for fault.Is(err, fault.MemoryBudget) && timing.Sleep(ctx, refillPause) {
		reply, err = s.cfg.Network.Call(ctx, s.nodes[d.peer], wire.Snapshot, request)
	}
	if err != nil {
		return err
	}
	if len(reply) <= sizeBytes {
		return fault.New(fault.Internal, "%s sent an empty part of a snapshot", s.name(d.peer))
	}
	d.size, d.unread = int64(binary.LittleEndian.Uint64(reply)), reply[sizeBytes:]
	if d.first.IsZero() {
		d.first = time.Now()
	} else {
		d.rate = rate{d.rate.bytes + int64(len(d.unread)), time.Since(d.first)}
	}
	s.fetchedBytes.Add(int64(len(d.unread)))
	s.refilling.Store(&refillProgress{d.peer, d.request.Offset + int64(len(d.unread)), d.size})
	return nil
}
