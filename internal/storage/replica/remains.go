package replica

import (
	"context"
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

// remains say what can still be read in datadir.DamagedDir. They show on which side of a rollback that was written.
type remains struct {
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

func remainsIn(dir datadir.Dir) (r remains) {
	names, err := dir.FS.List(dir.Path(datadir.DamagedDir))
	r.Unread = err != nil && !errors.Is(err, os.ErrNotExist)
	for _, name := range names {
		r.add(dir, dir.FS.PathJoin(datadir.DamagedDir, name))
	}
	return r
}

// add reads the folder of one store or log.
func (r *remains) add(dir datadir.Dir, folder string) {
	read, isStore := wal.LastRemaining, strings.HasPrefix(dir.FS.PathBase(folder), datadir.StoreDir)
	if isStore {
		read = datadir.ReadBranch
	}
	known, err := read(dir.FS, dir.Path(folder))
	if known.Index > 0 {
		r.Entries = append(r.Entries, known)
	}
	switch {
	case err != nil && (isStore || known.Index == 0):
		r.Unread = true
	case err != nil:
		r.Spans = append(r.Spans, indexSpan{known.Index, unknownEnd})
	case isStore:
		reach, err := datadir.ReadReach(dir.FS, dir.Path(folder))
		if err != nil {
			reach = unknownEnd
		}
		r.Spans = append(r.Spans, indexSpan{known.Index, reach})
	}
}

func (r *remains) areHeldBy(voter *raft.Status) bool {
	return !r.Unread &&
		!slices.ContainsFunc(r.Entries, func(e raft.Position) bool { return voter.HoldsEntries(e) != continuity.Held }) &&
		!slices.ContainsFunc(r.Spans, func(s indexSpan) bool { return voter.Leaps.MayLieWithin(s.After, s.Through) })
}

// isHeldByPeer reports whether a peer's log continues all that a folder in datadir.DamagedDir may hold.
func isHeldByPeer(ctx context.Context, s *session, folder string, peer int) bool {
	var r remains
	r.add(s.dir, folder)
	log, err := s.messenger.askStatus(ctx, peer)
	if own := s.view.Load(); log.Leaps == raft.UnknownLeaps && log.Commit.Term == own.Commit.Term {
		log.Leaps = own.Leaps // a greeting may leave them out, and one term has one line of them
	}
	return err == nil && !s.hasHadLoss() && r.areHeldBy(&log)
}
