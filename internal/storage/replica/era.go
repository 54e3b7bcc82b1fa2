package replica

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A store knows its entries only by index, and an override gives some indexes to other entries. So after an
// override, an empty file in the store's folder names the era, and then the log does. A store that lacks the
// log's file is a copy from before. Two branches may reach the same era, so a second file names the term in which
// it began. That one is empty too, so that it needs no room. Earlier releases write and read only the first.

const eraPrefix, termPrefix = "ERA-", "ERA-TERM-"

func eraFile(era uint64) string { return fmt.Sprint(eraPrefix, era) }

// Era returns that of the replica's last commit. It is 0 if its log has never had an override.
func (r *Replica) Era() uint64 { return raft.Era(r.session.Load().view.Load().Commit.Term) }

// storeEras is what a store's files say.
type storeEras struct {
	latest uint64
	terms  raft.EraTerms
}

func (r *Replica) readStoreEras() (eras storeEras, _ error) {
	names, err := r.cfg.fs.List(r.dir.Path(datadir.StoreDir))
	for _, name := range names {
		eras.latest = max(eras.latest, numberAfter(eraPrefix, name))
		if term := numberAfter(termPrefix, name); term > 0 {
			eras.terms = append(eras.terms, term)
		}
	}
	return eras, err
}

// numberAfter returns the number that follows a prefix in a name, or 0.
func numberAfter(prefix, name string) (number uint64) {
	if digits, ok := strings.CutPrefix(name, prefix); ok {
		number, _ = strconv.ParseUint(digits, 10, 64)
	}
	return number
}

// An eraMark is an era, and the term in which it began, or 0 if that is unknown.
type eraMark struct {
	era, began uint64
	// earlier holds the terms in which the eras before began, or zeros. A store that was refilled has missed them.
	earlier [len(raft.Leaps{})]uint64
}

// markOf returns that of a replica's last commit.
func markOf(s raft.Status) eraMark {
	mark := eraMark{era: raft.Era(s.Commit.Term)}
	if raft.Era(s.EraBegan) == mark.era && !s.Commit.IsAdopted() {
		mark.began = s.EraBegan
	}
	for i, leap := range s.Leaps {
		if leap.IsOverride() && raft.Era(leap.To) < mark.era && !(raft.Position{Term: leap.To}).IsAdopted() {
			mark.earlier[i] = leap.To
		}
	}
	return mark
}

// write puts the mark's files in a store's folder.
func (m eraMark) write(fs vfs.FS, dir string) error {
	err := disk.Replace(fs, dir, eraFile(m.era), nil)
	for _, term := range append([]uint64{m.began}, m.earlier[:]...) {
		if err == nil && term > 0 {
			err = disk.Replace(fs, dir, fmt.Sprint(termPrefix, term), nil)
		}
	}
	return err
}

// markedStore is the store that has the files of a mark.
type markedStore struct {
	store *store.Store
	eraMark
}

// markEra gives the store and the log the era of the last commit. It comes before that commit is applied.
func (s *session) markEra() {
	next := markedStore{s.store.Load(), markOf(s.node.Status())}
	if next.era == 0 || next == s.marked {
		return
	}
	if next.write(s.cfg.fs, s.dir.Path(datadir.StoreDir)) != nil {
		return // the disk is full, or the store is being replaced
	}
	s.marked = next
	if err := s.log.SetStoreEra(next.era); err != nil {
		s.end(err)
	}
}

// markCopy gives the copy of a peer's store that peer's era, before it becomes this replica's store.
// After a crash it would otherwise pass for one from before the override.
func (s *session) markCopy(source int, dir string) {
	v := s.view.Load()
	mark := v.eras[source]
	if own := markOf(v.Status); own.era > mark.era {
		mark = own
	}
	if mark.era > 0 {
		_ = mark.write(s.cfg.fs, dir) // on a full disk, markEra tries again
	}
}

// checkEra returns the store's eras, or errOverridden if it lacks an override that the log is from after.
//
// The log may hold entries of an era before it names that era. A store that claims one of them has the file too,
// unless an older release has applied them. It then gets the file now.
func (r *Replica) checkEra(opened *store.Store, log *wal.Log, contents wal.Contents) (storeEras, error) {
	claimed := contents.Log.At(min(max(opened.Applied(), contents.State.Base.Index), contents.Log.Last().Index))
	era := log.StoreEra()
	if !claimed.IsAdopted() { // that is no entry, and its store came first
		era = max(era, raft.Era(claimed.Term))
	}
	reached, err := r.readStoreEras()
	began := raft.Position{Term: contents.State.EraBegan}
	isOfAnotherBranch := raft.Era(began.Term) == log.StoreEra() && !began.IsAdopted() && reached.terms.RuleOut(began.Term)
	switch {
	case err != nil:
		return storeEras{}, err
	case opened.Applied() > 0 && (reached.latest < log.StoreEra() || reached.latest < era && log.IsMarked()):
		return storeEras{}, errOverridden
	case isOfAnotherBranch:
		return storeEras{}, errOverridden
	case log.IsMarked():
		return reached, nil
	case era > 0 && (eraMark{era: era}).write(r.cfg.fs, r.dir.Path(datadir.StoreDir)) != nil:
		return reached, nil // the disk is full
	default:
		reached.latest = max(reached.latest, era)
		return reached, log.SetStoreEra(era)
	}
}
