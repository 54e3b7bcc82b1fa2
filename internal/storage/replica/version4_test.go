package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// forEachOld runs each case on a shard of version 4.
func forEachOld[Case any](t *testing.T, cases map[string]Case, test func(*story, Case)) {
	t.Helper()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inStory(t, options{knows: version4}, func(s *story) { test(s, c) })
		})
	}
}

// editState changes the log's state of a replica that is down.
func (s *story) editState(replica int, edit func(*raft.State)) {
	m := s.machines[replica]
	log, contents, err := wal.Open(logOptions(m.disk, s.topology, m.node))
	s.must(err)
	edit(&contents.State)
	update := raft.Update{State: contents.State, Commit: contents.Log.At(contents.Commit), Stored: contents.State.Base}
	s.must(errors.Join(log.Save(update), log.Close()))
}

// overrideOfOld does to the disks what an earlier release's override did, and starts the shard. All three take part.
// began is 0 before release fd531f7c.
func (s *story) overrideOfOld(era, began uint64) {
	s.crash(A, B, C)
	for i := range raft.Size {
		s.editState(i, func(state *raft.State) {
			first := uint64(logid.FoundingHistory(era))
			state.Term, state.Vote, state.Override, state.EraBegan = first+began, raft.None, raft.OldOverride{Term: first, Absent: A}, began
		})
		s.unname(i)
	}
	s.start(A, B, C)
	s.settle(A, B, C)
}

// unname cuts a replica's power, and leaves its history as earlier releases record it: by the era alone.
func (s *story) unname(replica int) {
	s.crash(replica)
	var era uint64
	s.editState(replica, func(state *raft.State) {
		era, state.History, state.Former = logid.Era(state.Override.Term), raft.History{}, nil
	})
	fs := s.machines[replica].disk
	for _, path := range s.files(replica, datadir.StoreDir+"/HISTORY-*") {
		s.must(fs.Remove(path))
	}
	if era > 0 {
		s.must(disk.Replace(fs, "/data/"+datadir.StoreDir, fmt.Sprint("ERA-", era), nil))
	}
}

// oldCopy returns a replica's disk as an earlier release would have left it.
func (s *story) oldCopy(replica int) *vfs.MemFS {
	s.unname(replica)
	defer s.awaitReady(A, B, C)
	defer s.start(replica)
	return s.backup(replica)
}

// install stops all three, and gives them this release.
func (s *story) install() {
	for i, m := range s.machines {
		s.unname(i)
		m.knows = 0
	}
}

func (s *story) awaitVersion5() {
	s.start(A, B, C)
	s.await("at version 5", func() bool {
		return s.status(A).Version == raft.NamesNodes && s.status(B).Version == raft.NamesNodes && s.status(C).Version == raft.NamesNodes
	})
}

func TestAStoreThatRejoinedAfterAnOverrideOfAnEarlierReleaseIsKept(t *testing.T) {
	long.Only(t)
	type disaster struct {
		overrides  uint64
		isUpgraded bool
	}
	afterRestarts(t, options{knows: version4}, map[string]disaster{
		"beside a copy from that override":                {1, false},
		"beside a copy from that override, after upgrade": {1, true},
		"beside a copy from the one before":               {2, false},
		"beside a copy from the one before, upgraded":     {2, true},
	}, func(s *story, d disaster, restart func() bool) {
		s.overrideOfOld(1, 0)
		s.write("away", 9, A, B, C)
		earlyB := s.oldCopy(B)
		if d.overrides > 1 {
			s.overrideOfOld(2, 0)
		}
		s.wipe(A)
		restart()
		s.write("last", 9, A, B, C)
		if s.install(); d.isUpgraded {
			s.awaitVersion5()
		}
		s.keepOnlyTheStoreOfA(nil, earlyB)
	})
}

func TestADiskThatAnEarlierReleaseGaveUpIsSetAside(t *testing.T) {
	long.Only(t)
	// Two overrides that did not know of each other began the same era. Only version 5 tells their disks apart.
	type disaster struct {
		era        uint64
		isUpgraded bool
	}
	forEachOld(t, map[string]disaster{
		"it returns with the upgrade":  {0, false},
		"it returns after the upgrade": {0, true},
		"it is of the same era":        {1, true},
	}, func(s *story, d disaster) {
		if d.era > 0 {
			s.overrideOfOld(d.era, 0)
		}
		s.writeInVain(A, B, C)
		givenUp := s.oldCopy(A)
		for i, disk := range s.first {
			s.restore(i, disk)
		}
		s.overrideOfOld(1, 0)
		s.write("new", 3, A, B, C)
		if s.install(); d.isUpgraded {
			s.awaitVersion5()
		}
		s.restore(A, givenUp)
		s.finish(A)
		s.awaitVersion5()
	})
}

func TestACallFromAnOverrideOfAnEarlierReleaseThatWasGivenUpIsRefused(t *testing.T) {
	forEachOld(t, map[string]func(*story){
		"by release fd531f7c": func(s *story) { s.overrideOfOld(1, 4096); s.install(); s.start(A, B, C) },
		"by this release": func(s *story) {
			s.install()
			s.wipe(A, B)
			s.startAndOverride(A, B, C)
		},
	}, func(s *story, overrideAgain func(*story)) {
		s.overrideOfOld(1, 0)
		edit := s.editThrough(40)
		for i, disk := range s.first {
			s.restore(i, disk)
		}
		overrideAgain(s)
		if s.awaitReady(A, B, C); s.live(C).Era() != 1 || edit.History != wire.OldHistory(1, 0) {
			s.t.Fatalf("%v is not of era %d", edit, s.live(C).Era())
		}
		s.requireRefused(edit)
	})
}

// Version 4 had each store give up damaged samples by itself, note that, and then logged the loss.
func TestAStoreThatMissedALossOfVersion4IsRefilled(t *testing.T) {
	inShard(t, options{knows: version4, limits: roomyLimits}, func(s *shard) {
		s.save(x.with(1))
		s.flush(A, B, C)
		leader, follower, absent := s.leader()
		s.crash(absent)
		for _, i := range []int{leader, follower} {
			s.must(s.live(i).dir.SaveNote(datadir.StoreDir+"/LOSS", store.Losses{Count: 1}))
		}
		var copies [raft.Size]*atomic.Int64
		for i, m := range s.machines {
			copies[i] = s.countRequests(func(r route) bool { return r.from == m.node && r.method == wire.Snapshot })
		}
		session := s.live(leader).session.Load()
		s.must(session.proposeOwn(s.t.Context(), session.view.Load().Term, store.LossCommand(1)))
		s.start(absent)
		s.awaitWhole(values{x: 1}, A, B, C)
		for i := range s.machines {
			if hasCopied := copies[i].Load() > 0; hasCopied != (i == absent) || s.live(i).LastLoss() != 1 {
				s.t.Errorf("%s has copied a store: %t; its last loss is %d", letter(i), hasCopied, s.live(i).LastLoss())
			}
		}
	})
}

// Version 5 has a larger state file.
func TestALogTakesVersion5OnAFullDisk(t *testing.T) {
	fs, state := newSizedDisk(vfs.NewMem(), 0, nil), raft.NewState(false)
	opts := wal.Options{FS: fs, Dir: "/log"}
	state.Version = version4
	if err := wal.Create(opts, state); err != nil {
		t.Fatal(err)
	}
	log, _, err := wal.Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	fs.resize(fs.used)
	state.Version = raft.NamesNodes
	if err := errors.Join(log.Save(raft.Update{State: state}), log.Close()); err != nil {
		t.Error(err)
	}
}
