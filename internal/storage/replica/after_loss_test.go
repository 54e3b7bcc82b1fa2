package replica

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// send makes a call as a query server would, to the leader.
func (s *story) send(kind wire.Kind, lastEdit wire.Edit) wire.WriteReply {
	s.t.Helper()
	req := wire.WriteRequest{Kind: kind, LastEdit: lastEdit, NamesAttempts: true}
	if kind == wire.Delete {
		var err error
		req.Payload, err = json.Marshal(deletion("x", 0, 5000))
		s.must(err)
	}
	leader, _, _ := s.leader()
	encoded, err := s.live(leader).write(s.t.Context(), s.topology.Tier(1)[0], req.Append(nil))
	s.must(err)
	reply, err := wire.ParseWriteReply(encoded)
	s.must(err)
	return reply
}

func (s *story) lastEdit() wire.Edit { return s.send(wire.Locate, wire.Edit{}).LastEdit }

// editThrough deletes y, and then replaces x by itself until the last edit has the given index.
func (s *story) editThrough(index uint64) wire.Edit {
	s.t.Helper()
	s.must(s.writers[1].Delete(s.t.Context(), deletion("y", 0, 5000)))
	for time.Sleep(noticeTime); s.lastEdit().Index < index; {
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{x.with(1)})
		s.must(err)
	}
	if s.lastEdit().Index != index {
		s.t.Fatalf("the last edit is %v, and not at %d", s.lastEdit(), index)
	}
	return s.lastEdit()
}

// requireRefused sends the late copies of calls that name an edit, once the log's last one has the same index.
func (s *story) requireRefused(edit wire.Edit) {
	s.t.Helper()
	s.editThrough(edit.Index)
	for _, kind := range []wire.Kind{wire.Samples, wire.Delete, wire.Replace} {
		if reply := s.send(kind, edit); reply.Outcome != wire.EditSince {
			s.t.Errorf("the late call of kind %d has the outcome %d", kind, reply.Outcome)
		}
	}
}

// goBackToC gives up all but the first write.
func (s *story) goBackToC() {
	s.wipe(A, B)
	s.restore(C, s.first[C])
	s.startAndOverride(A, B, C)
}

func TestACallThatNamesAnEditWhichWasGivenUpIsRefused(t *testing.T) {
	long.Only(t)
	const index = 40
	forEach(t, map[string]func(*story) wire.Edit{
		"before any override": func(s *story) wire.Edit { return s.editThrough(index) },
		"after another":       func(s *story) wire.Edit { s.goOnWithout(C); return s.editThrough(index) },
		"after another that nobody remembers": func(s *story) wire.Edit {
			s.goOnWithout(C)
			defer s.replaceMaps([raft.Size]*vfs.MemFS{})
			return s.editThrough(index)
		},
	}, func(s *story, begin func(*story) wire.Edit) {
		edit := begin(s)
		s.goBackToC()
		s.requireRefused(edit)
		s.finish(raft.None)
	})
}

func TestACallThatNamesAnEditBeyondTheLogIsRefused(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		last := s.editThrough(10)
		if reply := s.send(wire.Delete, wire.Edit{Index: 200}); reply.Outcome != wire.EditSince || reply.LastEdit != last {
			s.t.Errorf("the reply is %+v", reply)
		}
		s.finish(raft.None)
	})
}

func TestACallForAnotherShardIsSentAgain(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		leader, _, _ := s.leader()
		request := wire.WriteRequest{Shard: 1, Kind: wire.Samples}.Append(nil)
		_, err := s.process(s.topology.Tier(1)[0]).Call(s.t.Context(), s.machines[leader].node, wire.Write, request)
		if !fault.Is(err, fault.ShardUnavailable) {
			s.t.Errorf("the call gives %v", err)
		}
	})
}

// The override gives up a deletion, so the log is as it was when that left. A write needs no such care.
func TestOnlyAWriteMayFollowAnOverrideWithNoEditSince(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		edit := s.lastEdit()
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.goBackToC()
		for kind, want := range map[wire.Kind]wire.Outcome{wire.Delete: wire.EditSince, wire.Samples: wire.Saved} {
			if got := s.send(kind, edit).Outcome; got != want {
				s.t.Errorf("the late call of kind %d has the outcome %d", kind, got)
			}
		}
	})
}

func TestAnEditKeepsItsNameUntilTheNextOverride(t *testing.T) {
	long.Only(t)
	afterRestarts(t, options{limits: tinyLimits}, map[string]int{"B is emptied": B}, func(s *story, emptied int, restart func() bool) {
		s.goBackToC()
		edit := s.editThrough(20)
		restart()
		s.standIn()
		s.wipe(emptied)
		s.finish(raft.None)
		for i := range raft.Size {
			if got := s.live(i).session.Load().view.Load().edit(s.storeOf(i).LastEdit()); got != edit {
				s.t.Errorf("%s calls %v %v", letter(i), edit, got)
			}
		}
	})
}

func TestAWithdrawalOutlastsAnOverride(t *testing.T) {
	long.Only(t)
	forEach(t, map[string]func() uint64{
		"without an epoch":               func() uint64 { return 0 },
		"after another shard's override": func() uint64 { return withdrawal.EpochAt(time.Now()) },
	}, func(s *story, epoch func() uint64) {
		attempt := withdrawal.Attempt{Epoch: epoch(), Hash: 1}
		s.must(s.writers[0].Withdraw(s.t.Context(), attempt))
		s.goBackToC()
		if s.writers[1].Delete(write.WithAttempt(s.t.Context(), attempt), deletion("x", 0, 5000)) == nil {
			s.t.Error("the withdrawn deletion is saved")
		}
		s.settle(A, B, C)

		next := withdrawal.Attempt{Epoch: s.writers[1].Epoch(), Hash: 2}
		s.must(s.writers[1].Delete(write.WithAttempt(s.t.Context(), next), deletion("y", 0, 5000)))
		s.must(s.writers[0].Withdraw(s.t.Context(), next))
		s.requireWithdrawn(next)
	})
}
