package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// eraseEvery is how often, at most, the log begins a new file so that deleted samples can leave the disk.
const eraseEvery = 10 * time.Second

// goneAfter is how long a peer that needs a refill may be silent, before the log is no longer kept for it.
// It may have completed a copy just before, and so its machine gets the time to boot.
const goneAfter = 10 * time.Minute

// A large shard's seal frees gigabytes of log. Deleting those at once would take seconds, in which the loop saved no write.
// So it deletes files of about the size of trimBatches every trimEvery, which is up to 320 MiB a second.
const trimBatches, trimEvery = 16, 100 * time.Millisecond

// A trimmer keeps the log short. It belongs to the loop.
type trimmer struct {
	loop        *eventloop.Loop
	self        int
	log         *wal.Log
	store       *datadir.Store
	node        *raft.Node
	entries     *logReader
	lender      *refill.Lender
	room        *room
	splitSource *split.Source
	limits      limits

	// The log up to eraseThrough may hold deleted or expired samples, so it must be trimmed that far.
	eraseThrough uint64
	lastRoll     time.Time
	nextTrim     time.Time
	// purged is the store's Purged at that time.
	purged int64
	flush  eventloop.Job
	// mergeBytes is the store's MergeBytes, when it was durable up to measured.
	mergeBytes int64
	measured   uint64
	// outlining saves the log's outline, and outlined is where the last one that it has saved ends.
	outlining eventloop.Job
	outlined  raft.Position
}

// trim drops the entries that the store holds durably and that no peer needs, and reports whether there were any.
func (t *trimmer) trim() bool {
	source := t.store.Load()
	base, durable := t.node.Base(), source.Durable()
	defer func() { t.log.IndexKept(t.node.Base()) }()
	t.saveOutline()
	t.eraseDeleted()
	if t.entries.damaged <= base {
		t.entries.damaged = 0
	}
	crowded := t.room.isCrowded()
	// The store flushes by its own needs, and does not know the log's.
	wanted := max(t.entries.damaged, t.eraseThrough)
	if crowded {
		wanted = max(wanted, base+uint64(t.log.Len()/2))
	}
	if t.isOverdueForAFlush(durable) || t.outgrowsRoom(t.log.FreedBy(source.Applied())-t.log.FreedBy(durable)) {
		wanted = max(wanted, durable+1)
	}
	if durable < wanted && source.Applied() >= wanted {
		t.loop.Start(&t.flush, "a flush", func() error { return source.Flush(t.loop.Ctx) })
	}

	unneeded := min(durable, t.node.Status().Commit.Index) // by this replica
	limit := min(unneeded, t.lender.Pinned(t.loop.Now))
	held := min(limit, t.splitSource.NeededAfter())
	for _, peer := range raft.Peers(t.self) {
		if status, _ := t.node.Peer(peer); !t.isPastHelp(peer) {
			held = min(held, status.Commit.Index)
		}
	}
	if commit, ok := t.node.LearnerCommit(); ok {
		held = min(held, commit)
	}
	through := t.log.Boundary(held)
	if t.keepsTooMuch(t.log.FreedBy(unneeded) - t.log.FreedBy(held) + t.lender.ReplacedBytes()) {
		through = max(through, t.giveWay(held, limit))
	}
	if limit < unneeded && t.log.MemoryBytes() > t.room.logMemory/2 { // the other half is for batches
		t.lender.Recall()
	}
	if limit <= base && t.entries.damaged == 0 {
		return false
	}
	// A log that has outgrown the store is slower to send than a snapshot. A full disk needs the space more.
	if crowded || t.log.Full() || t.log.BytesThrough(limit) > max(t.limits.spareBytes, source.Stats().DiskBytes) {
		through = max(through, min(limit, base+uint64(t.log.Len()/4)+1))
	}
	if t.entries.damaged <= durable {
		through = max(through, t.entries.damaged)
	}
	t.trimStep(through)
	return t.node.Base() > base
}

// trimStep trims towards an index, and leaves to later steps the files that are too many for one.
func (t *trimmer) trimStep(through uint64) {
	if !t.loop.Due(t.nextTrim) {
		return
	}
	if most := t.log.EndOfFiles(trimBatches * int64(t.limits.batchBytes)); t.log.FreedBy(through) > t.log.FreedBy(most) {
		through, t.nextTrim = most, t.loop.Now.Add(trimEvery)
		t.loop.Due(t.nextTrim)
	}
	t.node.Trim(through)
}

// isPastHelp reports whether a peer is gone, and the log no longer has the entries after its last.
func (t *trimmer) isPastHelp(peer int) bool {
	status, _ := t.node.Peer(peer)
	heard := t.room.contacts[peer].heard
	return !heard.IsZero() && t.loop.Now.Sub(heard) > goneAfter && status.Last.Index < t.node.Base()
}

// outgrowsRoom reports whether so many bytes, which could be freed, are more than the room that is left for writes.
// Whatever is freed then is gone before the disk counts as full.
func (t *trimmer) outgrowsRoom(bytes int64) bool {
	return bytes > 0 && !t.store.Load().CanSpare(bytes)
}

// keepsTooMuch reports whether so many bytes, which only peers need, take room that writes or merges need.
// Up to limits.spareBytes they give way only to writes. On a disk that is too tight for merges,
// every restart of a peer would otherwise cost a refill.
func (t *trimmer) keepsTooMuch(kept int64) bool {
	return t.outgrowsRoom(kept) || kept > t.limits.spareBytes && !t.hasRoomToMerge()
}

func (t *trimmer) hasRoomToMerge() bool {
	source := t.store.Load()
	if durable := source.Durable(); durable != t.measured {
		t.mergeBytes, t.measured = source.MergeBytes(), durable
	}
	return source.SpareBytes() >= t.mergeBytes
}

// giveWay frees some of what is kept for peers, and returns the index through which to trim. That ends the oldest
// file that a peer at held needs. If the snapshots need it too, which begin at limit, they go first:
// a peer then takes a newer one and keeps what it has copied, and does not finish a copy that no log continues.
func (t *trimmer) giveWay(held, limit uint64) (through uint64) {
	if t.log.FreedBy(limit) > t.log.FreedBy(held) {
		return min(limit, t.log.EndOfFile(max(held, t.node.Base())+1))
	}
	t.lender.Recall()
	return 0
}

// isOverdueForAFlush reports whether the entries after durable take too much of the disk. A store with few
// series and much memory would keep a whole day in its memtable, and the log takes five times its bytes.
func (t *trimmer) isOverdueForAFlush(durable uint64) bool {
	// A seal has a cost for each series, so the limit is never below about an hour of their live samples.
	const bytesPerSeries = 512
	// Replicas fill at one rate, and many may share a machine. Each waits for its own multiple, from 1 to 2.
	dice := series.Mix(durable ^ uint64(t.store.Identity.Shard*raft.Size+t.self)<<40)
	bytes := t.log.BytesThrough(t.node.Status().Last.Index) - t.log.BytesThrough(durable)
	bytes = bytes * 64 / int64(64+dice%64)
	return bytes > t.limits.unflushedBytes && bytes > bytesPerSeries*t.store.Load().Stats().Series
}

// eraseDeleted ends the log's current file after an edit or a purge, so that trimming frees it soon.
// So it does after an attachment, whose files may be gone by the time that a new replica would replay it.
func (t *trimmer) eraseDeleted() {
	source := t.store.Load()
	base := t.node.Base()
	holdsDeleted := max(source.LastEdit(), source.LastAttachment()) > base || source.Purged() != t.purged
	if t.eraseThrough > base || !holdsDeleted || !t.loop.Due(t.lastRoll.Add(eraseEvery)) {
		return
	}
	t.lastRoll = t.loop.Now
	if err := t.log.Roll(); err != nil {
		return // the disk is full
	}
	t.eraseThrough, t.purged = t.node.Status().Last.Index, source.Purged()
}

// saveOutline does so in the background, so that no election waits for it.
func (t *trimmer) saveOutline() {
	if t.outlining.IsRunning() { // the job has t.outlined
		return
	}
	outline, isNew := t.node.OutlineAfter(t.outlined)
	if !isNew {
		return
	}
	t.loop.Start(&t.outlining, "saving the log's outline", func() error {
		err := t.log.SaveOutline(outline)
		if err == nil {
			t.outlined = outline.Last
		}
		return err
	})
}
