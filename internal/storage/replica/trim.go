package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// eraseEvery is how often, at most, the log begins a new file so that deleted samples can leave the disk.
const eraseEvery = 10 * time.Second

// trimming is what the loop remembers in order to keep the log short.
type trimming struct {
	// damaged is a committed entry that cannot be read, or 0. The log must be trimmed past it.
	damaged uint64
	// The log up to eraseThrough may hold deleted or expired samples, so it must be trimmed that far.
	eraseThrough uint64
	lastRoll     time.Time
	// purged is the store's Purged at that time.
	purged int64
	flush  job
	// mergeBytes is the store's MergeBytes, when it was durable up to measured.
	mergeBytes int64
	measured   uint64
}

// trim drops the entries that the store holds durably and that no peer needs, and reports whether there were any.
func (s *session) trim() bool {
	t, source := &s.trimming, s.store.Load()
	base, durable := s.node.Base(), source.Durable()
	s.eraseDeleted()
	if t.damaged <= base {
		t.damaged = 0
	}
	crowded := s.isCrowded()
	// The store flushes by its own needs, and does not know the log's.
	adopting := s.node.Adopting()
	wanted := max(t.damaged, t.eraseThrough, adopting)
	if crowded {
		wanted = max(wanted, base+uint64(s.log.Len()/2))
	}
	if s.isOverdueForAFlush(durable) || s.outgrowsRoom(s.log.FreedBy(source.Applied())-s.log.FreedBy(durable)) {
		wanted = max(wanted, durable+1)
	}
	if durable < wanted && source.Applied() >= wanted {
		s.start(&t.flush, "a flush", func() error { return source.Flush(s.ctx) })
	}

	if 0 < adopting && adopting <= durable {
		s.node.Trim(adopting)
		return true
	}

	unneeded := min(durable, s.node.Status().Commit.Index) // by this replica
	limit := min(unneeded, s.snapshots.pinned(s.now))
	held := limit
	for _, peer := range raft.Peers(s.self) {
		status, _ := s.node.Peer(peer)
		held = min(held, status.Commit.Index)
	}
	through := s.log.Boundary(held)
	if s.keepsTooMuch(s.log.FreedBy(unneeded) - s.log.FreedBy(held) + s.snapshots.replacedBytes()) {
		through = max(through, s.giveWay(held, limit))
	}
	if limit < unneeded && s.log.MemoryBytes() > s.cfg.Memory/logShare/2 { // the other half is for batches
		s.snapshots.recall()
	}
	if limit <= base && t.damaged == 0 {
		return false
	}
	// A log that has outgrown the store is slower to send than a snapshot. A full disk needs the space more.
	if crowded || s.log.Full() || s.log.BytesThrough(limit) > max(s.cfg.limits.spareBytes, source.Stats().DiskBytes) {
		through = max(through, min(limit, base+uint64(s.log.Len()/4)+1))
	}
	if t.damaged <= durable {
		through = max(through, t.damaged)
	}
	s.node.Trim(through)
	return s.node.Base() > base
}

func (s *session) isCrowded() bool { return s.log.Len() > s.cfg.limits.entries }

// outgrowsRoom reports whether so many bytes, which could be freed, are more than the room that is left for writes.
// Whatever is freed then is gone before the disk counts as full.
func (s *session) outgrowsRoom(bytes int64) bool {
	return bytes > 0 && bytes > s.store.Load().SpareBytes()
}

// keepsTooMuch reports whether so many bytes, which only peers need, take room that writes or merges need.
// Up to limits.spareBytes they give way only to writes. On a disk that is too tight for merges,
// every restart of a peer would otherwise cost a refill.
func (s *session) keepsTooMuch(kept int64) bool {
	return s.outgrowsRoom(kept) || kept > s.cfg.limits.spareBytes && !s.hasRoomToMerge()
}

func (s *session) hasRoomToMerge() bool {
	t, source := &s.trimming, s.store.Load()
	if durable := source.Durable(); durable != t.measured {
		t.mergeBytes, t.measured = source.MergeBytes(), durable
	}
	return source.SpareBytes() >= t.mergeBytes
}

// giveWay frees some of what is kept for peers, and returns the index through which to trim. That ends the oldest
// file that a peer at held needs. If the snapshots need it too, which begin at limit, they go first:
// a peer then takes a newer one and keeps what it has copied, and does not finish a copy that no log continues.
func (s *session) giveWay(held, limit uint64) (through uint64) {
	if s.log.FreedBy(limit) > s.log.FreedBy(held) {
		return min(limit, s.log.EndOfFile(max(held, s.node.Base())+1))
	}
	s.snapshots.recall()
	return 0
}

// isOverdueForAFlush reports whether the entries after durable take too much of the disk. A store with few
// series and much memory would keep a whole day in its memtable, and the log takes five times its bytes.
func (s *session) isOverdueForAFlush(durable uint64) bool {
	// A seal has a cost for each series, so the limit is never below about an hour of their live samples.
	const bytesPerSeries = 512
	// Replicas fill at one rate, and many may share a machine. Each waits for its own multiple, from 1 to 2.
	dice := series.Mix(durable ^ uint64(s.cfg.Self.Shard*raft.Size+s.self)<<40)
	bytes := s.log.BytesThrough(s.node.Status().Last.Index) - s.log.BytesThrough(durable)
	bytes = bytes * 64 / int64(64+dice%64)
	return bytes > s.cfg.limits.unflushedBytes && bytes > bytesPerSeries*s.store.Load().Stats().Series
}

// eraseDeleted ends the log's current file after an edit or a purge, so that trimming frees it soon.
func (s *session) eraseDeleted() {
	t, source := &s.trimming, s.store.Load()
	base := s.node.Base()
	holdsDeleted := source.LastEdit() > base || source.Purged() != t.purged
	if t.eraseThrough > base || !holdsDeleted || !s.due(t.lastRoll.Add(eraseEvery)) {
		return
	}
	t.lastRoll = s.now
	if err := s.log.Roll(); err != nil {
		return // the disk is full
	}
	t.eraseThrough, t.purged = s.node.Status().Last.Index, source.Purged()
}
