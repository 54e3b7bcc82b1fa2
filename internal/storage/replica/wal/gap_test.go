package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestALogGoesOnPastAGapWhoseOutlineIsKnown(t *testing.T) {
	const count, first, last, recordBytes = 9, 4, 5, sectorBytes // the gap takes the entries from first to last
	for name, c := range map[string]struct {
		rosters raft.RosterIndexes
		// These are the last entries of the first term, of the first file, and that are committed.
		termEnd, fileEnd, commit uint64
		isLost                   bool
	}{
		"between rosters":      {raft.RosterIndexes{6, 3}, count, count, count, false},
		"at the end of a file": {raft.RosterIndexes{1}, count, last, count, false},
		"at the end of a term": {raft.RosterIndexes{1}, last, count, count, false},
		"with a roster":        {raft.RosterIndexes{8, last, 1}, count, count, count, true},
		"with unknown rosters": {raft.RosterIndexes{}, count, count, count, true},
		"with an election":     {raft.RosterIndexes{1}, first, count, count, true},
		"uncommitted":          {raft.RosterIndexes{1}, count, count, first, true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			l, m := create(t, smallLog(fs))
			m.state.Version = raft.NamesNodes
			for m.last() < count {
				e := raft.Entry{Position: raft.Position{Term: 1, Index: m.last() + 1}, Kind: raft.Command}
				if e.Data = bytes.Repeat([]byte{7}, recordBytes-2*headerBytes); e.Index > c.termEnd {
					e.Term++
				}
				m.entries = append(m.entries, e)
				update := raft.Update{Entries: []raft.Entry{e}, PrevTerm: m.at(e.Index - 1).Term, State: m.state}
				update.Commit, update.Rosters = m.at(min(e.Index, c.commit)), c.rosters
				if must(t, l.Save(update)); e.Index == c.fileEnd {
					must(t, l.Roll())
				}
			}
			opts := smallLog(fs.CrashClone(vfs.CrashCloneCfg{}))
			opts.SalvageDir = "/damaged"
			rewrite(t, opts.FS, "/log/00000001.log", func(file []byte) { clear(file[(first-1)*recordBytes : last*recordBytes]) })

			for range 2 {
				l, found, err := Open(opts)
				must(t, err)
				if end := found.Log.Last().Index; found.State.Lost != c.isLost || c.isLost && end != first-1 || !c.isLost && end != count {
					t.Fatalf("the log ends at %d; it is lost: %t", end, found.State.Lost)
				}
				for _, e := range m.entries[:found.Log.Last().Index] {
					got, err := l.Entries(e.Index, e.Index, 1)
					_, isDamaged := errors.AsType[*DamageError](err)
					if isInGap := first <= e.Index && e.Index <= last; isDamaged != isInGap || !isInGap && !equal(got, []raft.Entry{e}) {
						t.Errorf("entry %d gives %v", e.Index, err)
					}
				}
				must(t, l.Close())
			}
		})
	}
}
