package store

// Each cache may have one part in so many of Options.Ledger.
const pagesShare, matchesShare, inventoriesShare = 8, 16, 12

// A budget divides Options.Memory.
type budget int64

// job is what each seal or merge holds, apart from its cursors.
func (b budget) job() int64 { return min(int64(b)/20, 16<<20) }

// buffer is the size of each buffer of a file being written. A seal writes a few files at once.
func (b budget) buffer() int { return int(min(max(b.job()/16, 4<<10), 256<<10)) }

// reading is for the cursors of the jobs and of one comparison, which grow with the length of keys.
func (b budget) reading() int64 { return min(int64(b)/6, (1+maxJobs)*ScanBytes) }

// command is what one command may add to the memtables beyond their limit, or an index holds twice while it grows.
func (b budget) command() int64 { return min(int64(b)/5, 8<<20) }

// diskMargin is the free space that is kept beyond what the memtables need, for the commands that are under way.
func (b budget) diskMargin() int64 { return b.command() }

// tombstones is what a leader lets the deletions take that wait to be purged. They
// take the first freeTombstoneBytes from the process's slack, and the rest from the memtables.
func (b budget) tombstones() int64 { return max(int64(b)/8, freeTombstoneBytes) }

// holdsTombstone reports whether there is room for another, beside so many that hold so much. A store takes twice
// what a leader admits, so a follower whose purges merely trail the leader's does not have to wait.
func (b budget) holdsTombstone(waiting int, held, bytes int64) bool {
	return waiting == 0 || waiting < 2*maxTombstones && held+bytes <= 2*b.tombstones()
}

const freeTombstoneBytes = 4 << 20

// The three indexes in memory grow with the number of series, up to these limits. Beyond them,
// more writes have to look at the disk.
func (b budget) cache() int64   { return int64(b) / 7 }
func (b budget) newest() int64  { return int64(b) / 8 }
func (b budget) filters() int64 { return int64(b) / 14 }

// indexes is for all of them. A presence has what the others leave.
func (b budget) indexes() int64 { return b.cache() + b.newest() + b.filters() }

// indexBytes returns what those indexes hold.
func (s *Store) indexBytes(v *view) int64 {
	return s.cache.bytes.Load() + s.sealed.newest.bytes.Load() + v.filterBytes() + s.sealed.presence.bytes.Load()
}

// memtableLimits returns the size at which the active memtable is frozen, and the size of all
// memtables at which Apply waits for a seal. Each seal pays about 50 bytes for each of its
// series, so the active memtable gets most of the room and not half.
func (s *Store) memtableLimits(v *view) (freeze, wait int64) {
	room := s.memtableRoom(v)
	return room * 7 / 10, room - s.repeatBytes(v)
}

func (s *Store) memtableRoom(v *view) int64 {
	b := s.budget
	room := int64(b) - (1+maxJobs)*b.job() - b.reading() - b.command() - s.indexBytes(v)
	return room - max(v.tombstones.bytes-freeTombstoneBytes, 0)
}

// What only repeats need takes up to half of the room that the next memtable has during a seal. So it never brings a seal forward.
func (s *Store) locatorRoom(v *view) int64 { return s.memtableRoom(v)*3/20 - s.budget.spared() }
func (b budget) spared() int64             { return int64(b) / 512 }

// repeatBytes returns what that holds.
func (s *Store) repeatBytes(v *view) int64 {
	return v.locatorBytes() + s.sealed.unbuiltBytes.Load() + v.tombstones.spared.Load().bytes()
}
