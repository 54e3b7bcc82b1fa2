package replica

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
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// snapshots holds the one that each peer is reading.
type snapshots struct {
	mu     sync.Mutex
	lent   [raft.Size]loan
	closed bool
}

type loan struct {
	*store.Snapshot
	id   uint64
	used time.Time
}

func (s *session) answerSnapshot(ctx context.Context, from int, encoded []byte) ([]byte, error) {
	var req snapshotRequest
	if err := json.Unmarshal(encoded, &req); err != nil || req.Offset < 0 || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a snapshot")
	}
	req.Bytes = min(req.Bytes, s.cfg.limits.batchBytes)
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, int64(req.Bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	if req.Offset == 0 {
		if err := s.lendSnapshot(ctx, from, req); err != nil {
			return nil, fault.New(fault.Unavailable, "no snapshot: %v", err)
		}
	}
	snapshot := s.snapshots.use(from, req.ID)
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

func (s *session) lendSnapshot(ctx context.Context, to int, req snapshotRequest) error {
	source := s.store.Load()
	source.Suspect(req.Damaged, "a peer's copy of it did not match its checksum")
	switch {
	case s.view.Load().Lost: // an override may be about to give up what its store holds
		return errors.New("this replica has lost its log")
	case source.Applied() < req.Needed:
		return errors.New("this replica is behind too")
	case req.Sound && source.Stats().DamagedFiles > 0:
		return errors.New("this replica's store is damaged")
	case req.Whole && s.hasHadOverride():
		return fmt.Errorf("the shard has had an override, so only an operator may delete the folder %s to make room", damagedDir)
	case req.Suspect && req.Damaged.Size == 0:
		flow.Signal(s.mending.hurry)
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
	s.snapshots.set(to, loan{snapshot, req.ID, time.Now()})
	return nil
}

func (s *snapshots) set(peer int, next loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		next.Close()
		return
	}
	s.drop(peer)
	s.lent[peer] = next
}

// drop needs s.mu.
func (s *snapshots) drop(peer int) {
	if s.lent[peer].Snapshot != nil {
		s.lent[peer].Close()
	}
	s.lent[peer] = loan{}
}

func (s *snapshots) use(peer int, id uint64) *store.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lent[peer].id != id {
		return nil
	}
	s.lent[peer].used = time.Now()
	return s.lent[peer].Snapshot
}

// pinned drops the snapshots that are no longer read, and returns the lowest index of the others.
func (s *snapshots) pinned(now time.Time) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	for peer, l := range s.lent {
		switch {
		case l.Snapshot == nil:
		case now.Sub(l.used) > snapshotTimeout:
			s.drop(peer)
		default:
			lowest = min(lowest, l.Index)
		}
	}
	return lowest
}

// replacedBytes returns how much of the disk only the snapshots still use.
func (s *snapshots) replacedBytes() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.lent {
		if l.Snapshot != nil {
			bytes += l.ReplacedBytes()
		}
	}
	return bytes
}

// recall drops them all.
func (s *snapshots) recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer := range s.lent {
		s.drop(peer)
	}
}

func (s *snapshots) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.recall()
}
