package replica

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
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

// isGoodAgain reports whether a bad disk's replica has caught up, and has found and mended all damage.
func (s *schedule) isGoodAgain(bad *badDisk) bool {
	status := s.status(bad.replica)
	if status.Checked != nil {
		// One from before a restart may be by another clock.
		checked := status.Checked.Add(-s.machines[bad.replica].clockError)
		if checked.After(bad.checked) && !checked.After(time.Now()) {
			bad.passes, bad.checked = bad.passes-1, checked
		}
	}
	isRead := bad.passes <= 0 && s.machines[bad.replica].starts >= bad.unreadUntil
	return isRead && status.Ready && status.Voting && status.DamagedFiles == 0 && !s.machines[bad.replica].lacksMap()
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
	if s.times("damage")+s.times("live damage") > 0 {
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
	folder, backup := pick(s.random, datadir.LogDir, datadir.StoreDir), s.someBackup()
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
	s.damageAny(i, "damage", pick(s.random, "log/*", "store/0*", "*/*"), pick(s.random, 1, 1, 2000))
	s.expectDamage()
	s.start(i)
}

// flipLive damages a bit or a sector under a replica that runs.
func (s *schedule) flipLive() {
	i, pattern := s.claimBadDisk(), pick(s.random, "log/*.log", "store/0*", "store/*.samples")
	if s.damageAny(i, "live damage", pattern, pick(s.random, 1, 1, 512)) && pattern == "log/*.log" {
		s.bad.unreadUntil = s.machines[i].starts + 1
	}
	s.expectDamage()
}

// damageTwo leaves some samples only one sound copy: it damages two stores, or damages one and empties another.
// The sound one may miss what follows, until no log has that any more. All three must become whole, under edits.
func (s *schedule) damageTwo() {
	if s.bad.replica != raft.None || s.times("damage two") > 0 {
		return
	}
	s.recover()
	s.awaitEqual(func(*reading) bool { return true })
	s.flush(A, B, C)
	order := s.random.Perm(raft.Size)
	sound, damaged, third := order[0], order[1], order[2]
	s.note("damage two", "sound", letter(sound))
	s.damageAny(damaged, "live damage", pick(s.random, "store/*.samples", "store/0*"), 1)
	emptied := s.random.IntN(2) == 0
	if !emptied {
		s.damageAny(third, "live damage", pick(s.random, "store/*.samples", "store/0*"), 1)
	}
	if s.random.IntN(2) == 0 {
		s.crashOne(sound)
	}
	for range s.random.IntN(12) {
		pick(s.random, s.write, s.write, s.replace, s.remove, s.flushAny)()
		time.Sleep(s.pause())
	}
	if emptied {
		s.note("wipe", letter(third))
		s.wipe(third)
	}
	s.start(A, B, C)
	s.awaitScrubbed()
}

// replaceDisksInTurn follows the manual: it empties one disk, and the next as soon as the first replica is ready.
// The third, which is the likely source, has damage that it does not know of yet. Mends may be held up.
func (s *schedule) replaceDisksInTurn() {
	if s.bad.replica != raft.None || s.times("replace disks in turn") > 0 {
		return
	}
	s.recover()
	s.awaitEqual(func(*reading) bool { return true })
	s.flush(A, B, C)
	second, first, source := s.leader()
	s.note("replace disks in turn", letter(first), letter(second))
	s.damageAny(source, "live damage", pick(s.random, "store/*.samples", "store/0*"), 1)
	lift := s.impose(true, func(r route) bool { return r.method == wire.Supply })
	time.AfterFunc(logUniform(s.random, time.Millisecond, 20*time.Second), lift)
	s.wipe(first)
	s.start(first)
	hasCopiedDamage := false
	s.await("ready on a new disk", func() bool {
		status := s.status(first)
		hasCopiedDamage = hasCopiedDamage || status.DamagedFiles > 0
		return status.Ready && !s.machines[first].lacksMap()
	})
	if hasCopiedDamage {
		s.tally("refill has copied damage")
	}
	s.note("wipe", letter(second))
	s.wipe(second)
	s.start(second)
	s.awaitScrubbed()
}

// awaitScrubbed waits until all three replicas have found and mended all damage, under edits.
func (s *schedule) awaitScrubbed() {
	var scrubs [raft.Size]badDisk
	for i := range scrubs {
		scrubs[i] = badDisk{replica: i, passes: 2, checked: time.Now()}
	}
	edited := time.Now()
	s.await("whole after damage on two", func() bool {
		if time.Since(edited) > 15*time.Second {
			edited = time.Now()
			s.replace()
		}
		good := 0
		for i := range scrubs {
			if s.isGoodAgain(&scrubs[i]) {
				good++
			}
		}
		return good == raft.Size
	})
}

// damageAny damages one of a replica's files that match a pattern, and reports whether there was any.
func (s *schedule) damageAny(i int, event, pattern string, length int) bool {
	paths := s.files(i, pattern)
	if len(paths) == 0 {
		return false
	}
	path := pick(s.random, paths...)
	offset := s.random.IntN(1 + len(bytes.TrimRight(s.contents(i, path), "\x00")))
	s.note(event, letter(i), path, offset, length)
	s.damage(i, path, offset, length)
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

// endureASlowDisk does together what two moves seldom do in a row.
func (s *schedule) endureASlowDisk() {
	s.slowDisk()
	s.endure()
}
