package replica

import (
	"errors"
	"fmt"
	"os"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store knows its entries only by index, and an override gives some indexes to other entries. So after an
// override, an empty file in the store's folder names the era, and then the log does. A store that lacks the
// log's file is a copy from before.

func eraFile(era uint64) string { return fmt.Sprint("ERA-", era) }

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

// checkEra returns errOverridden if the store is from before an override that the log is from after.
//
// The log may hold entries of an era before it names that era. A store that claims one of them has the file too.
func (r *Replica) checkEra(opened *store.Store, log *wal.Log, contents wal.Contents) error {
	claimed := min(max(opened.Applied(), contents.State.Base.Index), contents.Log.Last().Index)
	era := max(log.StoreEra(), raft.Era(contents.Log.At(claimed).Term))
	if era == 0 || opened.Applied() == 0 {
		return nil
	}
	_, err := r.cfg.fs.Stat(r.cfg.fs.PathJoin(r.path(storeDir), eraFile(era)))
	if errors.Is(err, os.ErrNotExist) {
		return errOverridden
	}
	return err
}
