package replica

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// These are the simulation's moves on disks.

// A badDisk is the one that is empty, old or damaged, if replica is not raft.None.
type badDisk struct {
	replica int
	// passes is how many more passes the scrub must finish after checked, to have seen all damage.
	passes  int
	checked time.Time
	// unreadUntil is the start that will first read a log which was damaged while it was open.
	unreadUntil uint64
}

// claimBadDisk returns the replica whose disk may go bad.
func (s *schedule) claimBadDisk() int {
	if s.bad.replica == raft.None {
		s.bad.replica = s.victim()
	}
	return s.bad.replica
}

// expectDamage keeps the disk bad for a whole pass of the scrub. The pass that is under way may be past the place.
func (s *schedule) expectDamage() { s.bad.passes, s.bad.checked = 2, time.Now() }

// isGoodAgain reports whether the bad disk's replica has caught up, and has found and mended all damage.
func (s *schedule) isGoodAgain() bool {
	bad, status := &s.bad, s.status(s.bad.replica)
	if status.Checked != nil && status.Checked.After(bad.checked) {
		bad.passes, bad.checked = bad.passes-1, *status.Checked
	}
	isRead := bad.passes <= 0 && s.machines[bad.replica].starts >= bad.unreadUntil
	return isRead && status.Ready && status.Voting && status.DamagedFiles == 0
}

func (s *schedule) backUp() {
	i := s.random.IntN(raft.Size)
	s.note("backup", letter(i))
	s.backups[i] = append(s.backups[i], s.backup(i))
}

// someBackup returns an old copy of the bad disk, or sometimes nil.
func (s *schedule) someBackup() *vfs.MemFS {
	backups := s.backups[s.bad.replica]
	if len(backups) == 0 || s.random.IntN(3) == 0 {
		return nil
	}
	if s.seen["damage"]+s.seen["live damage"] > 0 {
		s.expectDamage() // the copy may have some
	}
	return pick(s.random, backups...)
}

// spoil empties a disk, or rolls it back.
func (s *schedule) spoil() {
	i := s.claimBadDisk()
	if backup := s.someBackup(); backup != nil {
		s.note("old disk", letter(i))
		s.restore(i, backup)
	} else {
		s.note("wipe", letter(i))
		s.wipe(i)
	}
	s.start(i)
}

// spoilHalf is spoil for only the store, or only the log.
func (s *schedule) spoilHalf() {
	i := s.claimBadDisk()
	s.crashOne(i)
	folder, backup := pick(s.random, logDir, storeDir), s.someBackup()
	s.note("half spoiled", letter(i), folder, "old", backup != nil)
	s.replaceFolder(i, folder, backup)
	s.start(i)
}

// replaceFolder removes a folder of a replica that is down. If backup is not nil, its folder takes the place.
func (s *shard) replaceFolder(replica int, folder string, backup *vfs.MemFS) {
	fs, path := s.machines[replica].disk, "/data/"+folder
	s.must(errors.Join(disk.MakeDir(fs, "/data"), fs.RemoveAll(path)))
	if backup != nil {
		_, err := vfs.Clone(backup, fs, path, path, vfs.CloneSync)
		s.must(err)
	}
	s.must(disk.SyncDir(fs, "/data"))
}

// flip damages a bit or a stretch of any file, between two starts.
func (s *schedule) flip() {
	i := s.claimBadDisk()
	s.crashOne(i)
	s.damageAny("damage", pick(s.random, "log/*", "store/0*", "*/*"), pick(s.random, 1, 1, 2000))
	s.start(i)
}

// flipLive damages a bit or a sector under a replica that runs.
func (s *schedule) flipLive() {
	m, pattern := s.machines[s.claimBadDisk()], pick(s.random, "log/*.log", "store/0*", "store/*.samples")
	if s.damageAny("live damage", pattern, pick(s.random, 1, 1, 512)) && pattern == "log/*.log" {
		s.bad.unreadUntil = m.starts + 1
	}
}

// damageAny damages one of the bad disk's files that match a pattern, and reports whether there was any.
func (s *schedule) damageAny(event, pattern string, length int) bool {
	i := s.bad.replica
	paths := s.files(i, pattern)
	if len(paths) == 0 {
		return false
	}
	path := pick(s.random, paths...)
	offset := s.random.IntN(1 + len(bytes.TrimRight(s.contents(i, path), "\x00")))
	s.note(event, letter(i), path, offset, length)
	s.damage(i, path, offset, length)
	s.expectDamage()
	return true
}

// misread fails two of a disk's next reads, perhaps those of a start. That does not make it a bad disk.
func (s *schedule) misread() {
	i, reads := s.victim(), 1+s.random.Int32N(8)
	s.note("read errors", letter(i), reads)
	s.machines[i].readErrors.Store(reads)
	if s.random.IntN(2) == 0 {
		s.crashOne(i)
		s.start(i)
	}
}

func (s *schedule) troubleDisk() {
	i := s.victim()
	m := s.machines[i]
	trouble := pick(s.random, "disk hangs", "disk is full", "disk fails")
	s.note(trouble, letter(i))
	switch trouble {
	case "disk hangs":
		m.hang()
	case "disk is full":
		m.fill(true)
	default:
		m.faults.failing.Store(true)
	}
}

// shrinkDisk leaves a disk so little room that the next writes, merges or a refill use it up.
func (s *schedule) shrinkDisk() {
	i, free := s.victim(), pick[int64](s.random, 0, 300, 3000, 30_000)
	s.note("disk is nearly full", letter(i), free)
	s.machines[i].leaveFree(free)
}

// lagStore makes a store slow or stuck, while its log keeps up.
func (s *schedule) lagStore() {
	i, trouble := s.victim(), pick(s.random, "store is slow", "store is stuck")
	if s.note(trouble, letter(i)); trouble == "store is slow" {
		s.machines[i].faults.slow.Store(true)
	} else {
		s.machines[i].stickStore()
	}
}

func (s *schedule) slowDisk() {
	i, sync := s.victim(), pick(s.random, 100*time.Millisecond, 400*time.Millisecond, 1200*time.Millisecond)
	s.note("disk is slow", letter(i), sync)
	s.machines[i].faults.slowSync.Store(int64(sync))
}
