package recovery

import (
	"errors"
	"math"
	"os"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

// A DamagedExtent says what can still be read in datadir.DamagedDir. It shows on which side of a rollback that was written.
type DamagedExtent struct {
	// Entries holds the last entry of each log, and the branch of each store.
	Entries []raft.Position `json:",omitempty"`
	// Spans are the entries after those, whose terms are unknown.
	Spans []indexSpan `json:",omitempty"`
	// Unread says that nothing is known of some folder.
	Unread bool `json:",omitzero"`
}

type indexSpan struct{ After, Through uint64 }

// unknownEnd is the Through of a store or log that may hold any later entry.
const unknownEnd = math.MaxUint64

// ReadDamaged returns the extent of all that a disk has set aside.
func ReadDamaged(dir datadir.Dir) (d DamagedExtent) {
	names, err := dir.FS.List(dir.Path(datadir.DamagedDir))
	d.Unread = err != nil && !errors.Is(err, os.ErrNotExist)
	for _, name := range names {
		d.Add(dir, dir.FS.PathJoin(datadir.DamagedDir, name))
	}
	return d
}

// Add reads the folder of one store or log.
func (d *DamagedExtent) Add(dir datadir.Dir, folder string) {
	read, isStore := wal.LastReadable, strings.HasPrefix(dir.FS.PathBase(folder), datadir.StoreDir)
	if isStore {
		read = datadir.ReadBranch
	}
	known, err := read(dir.FS, dir.Path(folder))
	if known.Index > 0 {
		d.Entries = append(d.Entries, known)
	}
	switch {
	case err != nil && (isStore || known.Index == 0):
		d.Unread = true
	case err != nil:
		d.Spans = append(d.Spans, indexSpan{known.Index, unknownEnd})
	case isStore:
		reach, err := datadir.ReadReach(dir.FS, dir.Path(folder))
		if err != nil {
			reach = unknownEnd
		}
		d.Spans = append(d.Spans, indexSpan{known.Index, reach})
	}
}

// IsHeldBy reports whether a voter's log continues all that the damaged folders may hold.
func (d *DamagedExtent) IsHeldBy(voter *raft.Status) bool {
	return !d.Unread &&
		!slices.ContainsFunc(d.Entries, func(e raft.Position) bool { return voter.HoldsEntries(e) != continuity.Held }) &&
		!slices.ContainsFunc(d.Spans, func(s indexSpan) bool { return voter.Leaps.MayLieWithin(s.After, s.Through) })
}
