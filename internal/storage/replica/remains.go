package replica

import (
	"errors"
	"os"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// remains say what can still be read in datadir.DamagedDir. They show on which side of a rollback that was written.
type remains struct {
	// Entries holds the last entry of each log, and the branch of each store.
	Entries []raft.Position `json:",omitempty"`
	// Unread says that a folder or file could not be opened.
	Unread bool `json:",omitzero"`
}

func remainsIn(dir datadir.Dir) (r remains) {
	damaged := dir.Path(datadir.DamagedDir)
	names, err := dir.FS.List(damaged)
	r.Unread = err != nil && !errors.Is(err, os.ErrNotExist)
	for _, name := range names {
		read := wal.LastRemaining
		if strings.HasPrefix(name, datadir.StoreDir) {
			read = datadir.ReadBranch
		}
		last, err := read(dir.FS, dir.FS.PathJoin(damaged, name))
		if r.Unread = r.Unread || err != nil; last.Index > 0 {
			r.Entries = append(r.Entries, last)
		}
	}
	return r
}

func (r remains) areHeldBy(voter *raft.Status) bool {
	return !r.Unread && !slices.ContainsFunc(r.Entries, func(e raft.Position) bool { return voter.HoldsEntries(e) != continuity.Held })
}
