package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestAfterAPowerCutDamageDoesNotPassForATornWrite(t *testing.T) {
	const count, recordBytes = 8, 4 * sectorBytes
	record := func(file []byte, index int) []byte { return file[(index-1)*recordBytes:][:recordBytes] }
	flip := func(index int) func([]byte) { return func(file []byte) { record(file, index)[recordBytes/2] ^= 1 } }
	blank := func(index, sector int) func([]byte) {
		return func(file []byte) { clear(record(file, index)[sector*sectorBytes:][:sectorBytes]) }
	}
	for name, c := range map[string]struct {
		change func(file []byte)
		// isUncommitted leaves all entries so. rollAfter begins a second file after that entry.
		isUncommitted bool
		rollAfter     uint64
		// The log must then end at last, be lost or not, and have one entry that a peer must make up for.
		last, unreadable uint64
		isLost           bool
	}{
		"a bit of an early entry":          {change: flip(3), last: count, unreadable: 3},
		"a sector of an early entry":       {change: blank(3, 2), last: count, unreadable: 3},
		"a sector at the end of a file":    {change: blank(4, 3), rollAfter: 4, last: count, unreadable: 4},
		"the headers of an early entry":    {change: blank(3, 0), last: 2, isLost: true},
		"the last headers of a file":       {change: blank(4, 0), rollAfter: 4, last: 3, isLost: true},
		"a sector of an uncommitted entry": {change: blank(3, 2), isUncommitted: true, last: 2, isLost: true},
		"a bit of the last entry":          {change: flip(count), last: count - 1, isLost: true},
		"a torn start of the last append":  {change: blank(count-1, 0), last: count - 2},
		"a torn middle of the last append": {change: blank(count-1, 2), last: count - 2},
		"nothing in a new file":            {change: func([]byte) {}, rollAfter: count, last: count},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			l, m := create(t, smallLog(fs))
			for m.last() < count { // two entries at a time
				update := raft.Update{State: m.state, PrevTerm: m.at(m.last()).Term, Commit: m.at(m.commit)}
				for range 2 {
					e := raft.Entry{Position: raft.Position{Term: 1, Index: m.last() + 1}, Kind: raft.Command}
					e.Data = bytes.Repeat([]byte{7}, recordBytes-2*headerBytes)
					update.Entries, m.entries = append(update.Entries, e), append(m.entries, e)
				}
				if !c.isUncommitted {
					m.commit, update.Commit = m.last(), m.at(m.last())
				}
				if must(t, l.Save(update)); m.last() == c.rollAfter {
					must(t, l.Roll())
				}
			}
			opts := smallLog(fs.CrashClone(vfs.CrashCloneCfg{}))
			opts.SalvageDir = "/damaged"
			rewrite(t, opts.FS, "/log/00000001.log", c.change)

			l, found, err := Open(opts)
			must(t, err)
			_, err = opts.FS.Stat("/damaged/log/00000001.log")
			if isKept := err == nil; found.Log.Last().Index != c.last || found.State.Lost != c.isLost || isKept != c.isLost {
				t.Fatalf("the log ends at %v; it is lost: %t; a copy is kept: %t", found.Log.Last(), found.State.Lost, isKept)
			}
			for _, e := range m.entries[:c.last] {
				got, err := l.Entries(e.Index, e.Index, 1)
				_, isDamaged := errors.AsType[*DamageError](err)
				if e.Index == c.unreadable && (!isDamaged || found.Commit < e.Index) || e.Index != c.unreadable && !equal(got, []raft.Entry{e}) {
					t.Errorf("with the commit at %d, entry %d gives %v", found.Commit, e.Index, err)
				}
			}
		})
	}
}
