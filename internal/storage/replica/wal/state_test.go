package wal

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The terms are those after 200 overrides, and the indexes those of 1,000 entries a second for 30 years.
func TestTheLargestStateFitsItsSlot(t *testing.T) {
	const n = 999_999_999_999
	opts := Options{FS: vfs.NewMem(), Dir: "/log", Owner: "cluster " + strings.Repeat("c", 63) + " shard 99999 replica 2"}
	if err := Create(opts, raft.NewState(false)); err != nil {
		t.Fatal(err)
	}
	log, _, err := Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	base := raft.Base{Position: raft.Position{Term: n, Index: n}, Roster: raft.Roster{
		Term: n, Index: n, Seat: raft.None, Fixed: true, Nodes: [...]raft.NodeID{math.MaxUint64, math.MaxUint64, math.MaxUint64},
		Founding: math.MaxUint64,
	}}
	far := place{math.MaxUint32, math.MaxUint32}
	largest := state{
		Owner: opts.Owner, Start: far, Hold: Hold{series.MinTime, 1e17, n}, StoreEra: 200,
		Stored: checkpoint{base, far}, Rosters: raft.RosterIndexes{n, n, n, n, n, n, n, n},
		Raft: raft.State{
			Term: n, Vote: raft.None, Base: base, Joined: [...]uint64{n, n, n},
			Override: raft.OldOverride{Term: n, Absent: raft.None}, Version: NewestVersion, EraBegan: n,
			History: raft.History{ID: math.MaxUint64, LostAt: 10 * n, LostBy: math.MaxUint64, Founding: math.MaxUint64},
			Former:  &raft.Ancestor{ID: math.MaxUint64, Through: n}, Frozen: math.MaxUint64, Seeds: true, Salvages: true,
		},
	}
	leap := raft.Leap{Index: n, From: n, To: n}
	largest.Raft.Leaps = raft.FewLeaps{leap, leap, leap, leap}.Leaps()
	largest.Start.Segment = log.tail().number // a later one would have the log drop its only file
	if err := log.saveState(largest, base.Position); err != nil || len(log.encoded) > slotBytes-slotHeaderBytes-4-10 {
		t.Errorf("it has %d bytes: %v", len(log.encoded), err)
	}
}

// A power cut can keep what was written in place, and lose the file's new size.
func TestAPowerCutAsTheStateGrowsLeavesAWholeSlot(t *testing.T) {
	mem, syncedBytes := vfs.NewCrashableMem(), 0
	var cuts [][]byte
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && op.Path == "/log/state" {
			rewrite(t, mem, op.Path, func(file []byte) { cuts, syncedBytes = append(cuts, file[:syncedBytes]), len(file) })
		}
		return nil
	}))
	l, m := create(t, smallLog(fs))
	cuts, m.state.Version = nil, raft.NamesNodes
	if must(t, l.Save(raft.Update{State: m.state})); len(cuts) == 0 {
		t.Fatal("the state is not synced")
	}
	for _, file := range cuts {
		after := mem.CrashClone(vfs.CrashCloneCfg{})
		must(t, disk.Replace(after, "/log", stateName, file))
		_, _, err := Open(smallLog(after))
		must(t, err)
	}
}
