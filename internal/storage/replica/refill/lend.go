package refill

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A Lender holds the snapshot that each peer is reading. Any goroutine may use it.
type Lender struct {
	Store  *datadir.Store
	Ledger *flow.Ledger
	// BatchBytes bounds a reply.
	BatchBytes int
	// HasLost is that of Config. HasLostLog reports whether the replica's disk is known to be empty or old.
	HasLost, HasLostLog func() bool
	// Scrub has the store checked soon.
	Scrub func()

	yielder yielder

	mu     sync.Mutex
	lent   [2 * raft.Size]loan
	closed bool
}

type loan struct {
	*store.Snapshot
	id   uint64
	used time.Time
}

// NoteScanned says that large scans have read so many bytes on this machine. Copies yield to those.
func (l *Lender) NoteScanned(bytes int) { l.yielder.scanned.Add(int64(bytes)) }

// Answer answers wire.Snapshot for the peer in a slot. Heirs have the slots from raft.Size on.
func (l *Lender) Answer(ctx context.Context, from int, encoded []byte) ([]byte, error) {
	var req request
	if err := json.Unmarshal(encoded, &req); err != nil || req.Offset < 0 || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a snapshot")
	}
	req.Bytes = min(req.Bytes, l.BatchBytes)
	if !req.Urgent && !timing.Sleep(ctx, l.yielder.restBefore(time.Now(), req.Bytes)) {
		return nil, ctx.Err()
	}
	memory, err := l.Ledger.Await(ctx, flow.Background, int64(req.Bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	if req.Offset == 0 {
		if err := l.lend(ctx, from, req); err != nil {
			return nil, fault.New(fault.Unavailable, "no snapshot: %v", err)
		}
	}
	snapshot := l.use(from, req.ID)
	if snapshot == nil || req.Offset >= snapshot.Size {
		return nil, fault.New(fault.Unavailable, "the snapshot is no longer kept")
	}
	reply := make([]byte, sizeBytes+min(int64(req.Bytes), snapshot.Size-req.Offset))
	binary.LittleEndian.PutUint64(reply, uint64(snapshot.Size))
	if n, err := snapshot.ReadAt(reply[sizeBytes:], req.Offset); n < len(reply)-sizeBytes {
		return nil, fault.New(fault.Unavailable, "reading a snapshot: %v", err)
	}
	return reply, nil
}

func (l *Lender) lend(ctx context.Context, to int, req request) error {
	source := l.Store.Load()
	source.Repair.Suspect(req.Damaged, "a peer's copy of it did not match its checksum")
	switch {
	case l.HasLostLog(): // an override may be about to give up what its store holds
		return errors.New("this replica has lost its log")
	case source.Applied() < req.Needed:
		return errors.New("this replica is behind too")
	case req.Sound && source.Stats().DamagedFiles > 0:
		return errors.New("this replica's store is damaged")
	case req.Whole && l.HasLost():
		return fmt.Errorf("the shard has had an override, so only an operator may delete the folder %s to make room", datadir.DamagedDir)
	case req.Suspect && req.Damaged.Size == 0:
		l.Scrub()
		return errors.New("this replica checks its store first")
	}
	if source.Durable() < max(req.Needed, source.Mended()) {
		if err := source.Flush(ctx); err != nil {
			return err
		}
	}
	snapshot, err := source.Snapshot()
	if err != nil {
		return err
	}
	l.set(to, loan{snapshot, req.ID, time.Now()})
	return nil
}

func (l *Lender) set(peer int, next loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		next.Close()
		return
	}
	l.drop(peer)
	l.lent[peer] = next
}

// drop needs l.mu.
func (l *Lender) drop(peer int) {
	if l.lent[peer].Snapshot != nil {
		l.lent[peer].Close()
	}
	l.lent[peer] = loan{}
}

func (l *Lender) use(peer int, id uint64) *store.Snapshot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lent[peer].id != id {
		return nil
	}
	l.lent[peer].used = time.Now()
	return l.lent[peer].Snapshot
}

// Pinned drops the snapshots that are no longer read, and returns the lowest index of the others.
func (l *Lender) Pinned(now time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	for peer, lent := range l.lent {
		switch {
		case lent.Snapshot == nil:
		case now.Sub(lent.used) > snapshotTimeout:
			l.drop(peer)
		default:
			lowest = min(lowest, lent.Index)
		}
	}
	return lowest
}

// ReplacedBytes returns how much of the disk only the snapshots still use.
func (l *Lender) ReplacedBytes() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lent := range l.lent {
		if lent.Snapshot != nil {
			bytes += lent.ReplacedBytes()
		}
	}
	return bytes
}

// Recall drops all snapshots.
func (l *Lender) Recall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for peer := range l.lent {
		l.drop(peer)
	}
}

// Close drops them all, and any that is made later.
func (l *Lender) Close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.Recall()
}
