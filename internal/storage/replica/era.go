package replica

import (
	"fmt"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store knows its entries only by index, and an override gives some indexes to other entries. So after an
// override, an empty file in the store's folder names the era, and then the log does. A store that lacks the
// log's file is a copy from before.

const eraPrefix = "ERA-"

func eraFile(era uint64) string { return fmt.Sprint(eraPrefix, era) }

// Era returns that of the replica's last commit. It is 0 if its log has never had an override.
func (r *Replica) Era() uint64 { return raft.Era(r.session.Load().view.Load().Commit.Term) }

// storeEra returns the latest era whose file the store has, or 0.
func (r *Replica) storeEra() (latest uint64, _ error) {
	names, err := r.cfg.fs.List(r.path(storeDir))
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, eraPrefix); ok {
			era, _ := strconv.ParseUint(number, 10, 64)
			latest = max(latest, era)
		}
	}
	return latest, err
}

// markedStore is the store that has the file of an era.
type markedStore struct {
	store *store.Store
	era   uint64
}

// markEra gives the store and the log the era of the last commit. It comes before that commit is applied.
func (s *session) markEra() {
	next := markedStore{s.store.Load(), raft.Era(s.node.Status().Commit.Term)}
	if next.era == 0 || next == s.marked {
		return
	}
	if disk.Replace(s.cfg.fs, s.path(storeDir), eraFile(next.era), nil) != nil {
		return // the disk is full, or the store is being replaced
	}
	s.marked = next
	if err := s.log.SetStoreEra(next.era); err != nil {
		s.end(err)
	}
}

// markCopy gives the copy of a peer's store that peer's era, before it becomes this replica's store.
// After a crash it would otherwise pass for one from before the override.
func (s *session) markCopy(c *partialCopy) {
	v := s.view.Load()
	if era := max(v.eras[c.source], raft.Era(v.Commit.Term)); era > 0 {
		_ = disk.Replace(s.cfg.fs, c.dir, eraFile(era), nil) // on a full disk, markEra tries again
	}
}

// checkEra returns the store's era, or errOverridden if it is from before an override that the log is from after.
//
// The log may hold entries of an era before it names that era. A store that claims one of them has the file too,
// unless an older release has applied them. It then gets the file now.
func (r *Replica) checkEra(opened *store.Store, log *wal.Log, contents wal.Contents) (uint64, error) {
	claimed := contents.Log.At(min(max(opened.Applied(), contents.State.Base.Index), contents.Log.Last().Index))
	era := log.StoreEra()
	if !claimed.IsAdopted() { // that is no entry, and its store came first
		era = max(era, raft.Era(claimed.Term))
	}
	reached, err := r.storeEra()
	switch {
	case err != nil:
		return 0, err
	case opened.Applied() > 0 && (reached < log.StoreEra() || reached < era && log.IsMarked()):
		return 0, errOverridden
	case log.IsMarked():
		return reached, nil
	case era > 0 && disk.Replace(r.cfg.fs, r.path(storeDir), eraFile(era), nil) != nil:
		return reached, nil // the disk is full
	default:
		return max(reached, era), log.SetStoreEra(era)
	}
}
