package replica

import (
	"encoding/json"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// After an override the log is shorter, and a query server still knows an edit of the part that was given up.
func TestACallThatNamesAnEditBeyondTheLogIsRefused(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.save(x.with(1))
		leader, _, _ := s.leader()
		payload, err := json.Marshal(deletion("x", 0, 5000))
		s.must(err)
		lastEdit := s.storeOf(leader).LastEdit()
		late := wire.WriteRequest{Kind: wire.Delete, LastEdit: lastEdit + 200, Payload: payload}
		encoded, err := s.live(leader).write(s.t.Context(), s.topology.Tier(1)[0], late.Append(nil))
		s.must(err)
		if reply, err := wire.ParseWriteReply(encoded); err != nil || reply.Outcome != wire.EditSince || reply.LastEdit != lastEdit {
			s.t.Errorf("the reply is %+v (%v)", reply, err)
		}
		s.expect(values{x: 1}, A, B, C)
	})
}

// overrideAWithdrawal has the shard go on from a replica that has missed the withdrawal of an attempt.
func (s *shard) overrideAWithdrawal(attempt withdrawal.Attempt) {
	s.save(x.with(1))
	ahead, blank, behind := s.leader()
	s.expect(values{x: 1}, behind)
	s.crash(behind)
	s.awaitFence(behind)
	s.must(s.writers[0].Withdraw(s.t.Context(), attempt))
	s.crash(ahead, blank)
	s.wipe(ahead, blank)
	s.start(A, B, C)
	s.override(blank)
	s.awaitReady(A, B, C)
}

func TestAWithdrawalOutlastsAnOverride(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		attempt := withdrawal.Attempt{Epoch: withdrawal.EpochAt(time.Now()), Hash: 1} // as after another shard's override
		s.overrideAWithdrawal(attempt)
		if s.writers[1].Delete(write.WithAttempt(s.t.Context(), attempt), deletion("x", 0, 5000)) == nil {
			s.t.Error("the withdrawn deletion is saved")
		}
		s.expect(values{x: 1}, A, B, C)

		next := withdrawal.Attempt{Epoch: s.writers[1].Epoch(), Hash: 2}
		s.must(s.writers[1].Delete(write.WithAttempt(s.t.Context(), next), deletion("y", 0, 5000)))
		s.must(s.writers[0].Withdraw(s.t.Context(), next))
		s.requireWithdrawn(next)
	})
}

func TestAWithdrawalWithoutAnEpochOutlastsAnOverride(t *testing.T) {
	const symptom = "the withdrawn deletion is saved"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		inShard(t, options{}, func(s *shard) {
			attempt := withdrawal.Attempt{Hash: 1}
			s.overrideAWithdrawal(attempt)
			if s.writers[1].Delete(write.WithAttempt(s.t.Context(), attempt), deletion("x", 0, 5000)) == nil {
				s.t.Error(symptom)
			}
		})
	})
}

// lastEditOf returns what a replica tells query servers.
func (s *shard) lastEditOf(replica int) uint64 {
	return s.send(replica, wire.WriteRequest{Kind: wire.Locate}).LastEdit
}

func (s *shard) send(replica int, req wire.WriteRequest) wire.WriteReply {
	encoded, err := s.live(replica).write(s.t.Context(), s.topology.Tier(1)[0], req.Append(nil))
	s.must(err)
	reply, err := wire.ParseWriteReply(encoded)
	s.must(err)
	return reply
}

// replaceUntil replaces x until the last edit has at least the given index, and returns the leader.
func (s *shard) replaceUntil(index uint64) (leader int) {
	for {
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{x.with(2)})
		s.must(err)
		if leader, _, _ = s.leader(); s.storeOf(leader).LastEdit() >= index {
			return leader
		}
	}
}

// requireRefused sends the late copies of calls that name an edit, once the log's last one has the same index.
func (s *shard) requireRefused(name, index uint64) {
	s.must(s.writers[1].Delete(s.t.Context(), deletion("y", 0, 5000)))
	leader := s.replaceUntil(index)
	if got := s.storeOf(leader).LastEdit(); got != index {
		s.t.Fatalf("the last edit is at %d, and not at %d", got, index)
	}
	payload, err := json.Marshal(deletion("x", 0, 5000))
	s.must(err)
	for _, late := range []wire.WriteRequest{{Kind: wire.Samples}, {Kind: wire.Delete, Payload: payload}, {Kind: wire.Replace}} {
		late.LastEdit, late.NamesAttempts = name, true
		if reply := s.send(leader, late); reply.Outcome != wire.EditSince {
			s.t.Errorf("the late call of kind %d has the outcome %d", late.Kind, reply.Outcome)
		}
	}
	s.expect(values{x: 2}, leader)
}

func TestACallFromBeforeAnOverrideIsRefusedAtItsOwnIndex(t *testing.T) {
	const index = 40
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		ahead, blank, behind := s.leader()
		s.expect(values{x: 1}, behind)
		s.crash(behind)
		s.awaitFence(behind)
		name := s.lastEditOf(s.replaceUntil(index))
		s.crash(ahead, blank)
		s.wipe(ahead, blank)
		s.start(A, B, C)
		s.override(blank)
		s.awaitReady(A, B, C)
		s.requireRefused(name, index)
	})
}

// The override gives up a deletion, so the log is as it was when that left. A write needs no such care.
func TestOnlyAWriteMayFollowAnOverrideWithNoEditSince(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.must(s.writers[0].Delete(s.t.Context(), deletion("y", 0, 5000)))
		s.save(x.with(1))
		ahead, blank, behind := s.leader()
		s.expect(values{x: 1}, behind)
		name := s.lastEditOf(ahead)
		s.crash(behind)
		s.awaitFence(behind)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.crash(ahead, blank)
		s.wipe(ahead, blank)
		s.start(A, B, C)
		s.override(blank)
		s.awaitReady(A, B, C)

		payload, err := json.Marshal(deletion("x", 0, 5000))
		s.must(err)
		leader, _, _ := s.leader()
		late := wire.WriteRequest{Kind: wire.Delete, LastEdit: name, NamesAttempts: true, Payload: payload}
		if reply := s.send(leader, late); reply.Outcome != wire.EditSince {
			s.t.Errorf("the late deletion has the outcome %d", reply.Outcome)
		}
		late.Kind, late.Payload = wire.Samples, nil
		if reply := s.send(leader, late); reply.Outcome != wire.Saved {
			s.t.Errorf("the late write has the outcome %d", reply.Outcome)
		}
	})
}

// The second override goes on from a disk that has never heard of the first, and so begins the same era.
func TestACallFromAnOverrideThatWasGivenUpIsRefused(t *testing.T) {
	const index = 40
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, A, B, C)
		s.crash(A, B, C)
		s.wipe(B)
		s.start(A, B)
		s.override(A)
		s.override(B)
		s.awaitReady(A, B)
		name := s.lastEditOf(s.replaceUntil(index))
		era := raft.Era(s.status(B).Term)
		s.crash(A, B)
		s.impose(false, func(r route) bool { return r.method == wire.Witness }) // a root would tell of the era
		s.wipe(B)
		s.start(B, C)
		s.override(C)
		s.override(B)
		s.awaitReady(B, C)
		if again := raft.Era(s.status(B).Term); again != era {
			s.t.Fatalf("the eras are %d and %d", era, again)
		}
		s.requireRefused(name, index)
	})
}

// A replica forgets an override's leap after three more, or never noted it under an earlier release.
func TestAnEditKeepsItsEraWhenTheOverridesLeapIsForgotten(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, A, B, C)
		s.crash(A, B, C)
		s.wipe(B)
		s.start(A, B)
		s.override(A)
		s.override(B)
		s.awaitReady(A, B)
		s.start(C)
		s.awaitReady(A, B, C)
		before := s.lastEditOf(s.replaceUntil(1))
		for range 3 {
			s.crash(A, B, C)
			s.start(A, B, C)
			s.awaitReady(A, B, C)
			s.save(x.with(2))
		}
		leader, _, _ := s.leader()
		if v := s.live(leader).session.Load().view.Load(); v.leapInto(raft.Era(v.Term)).Index > 0 {
			s.t.Fatalf("the leap is not forgotten: %+v", v.Leaps)
		}
		unhashed := wire.WriteRequest{Kind: wire.Samples, LastEdit: withoutHash(before), NamesAttempts: true}
		if reply := s.send(leader, unhashed); reply.Outcome != wire.Saved || reply.LastEdit != before {
			s.t.Errorf("a call without the hash of %x has the outcome %d, and the name %x", before, reply.Outcome, reply.LastEdit)
		}
		payload, err := json.Marshal(deletion("y", 0, 5000))
		s.must(err)
		reply := s.send(leader, wire.WriteRequest{Kind: wire.Delete, Payload: payload, LastEdit: withoutHash(before), NamesAttempts: true})
		if reply.Outcome != wire.Saved || !wire.MayFollow(reply.LastEdit, before) {
			s.t.Errorf("a deletion without the hash of %x has the outcome %d, and the name %x", before, reply.Outcome, reply.LastEdit)
		}
	})
}

// withoutHash returns the name that an edit has on a replica that was upgraded after the override.
func withoutHash(name uint64) uint64 { return name &^ wire.EditName(0, wire.LeapHashes-1, 0) }

// overrideTwice begins one era on two branches, and returns the name of an edit on the one that is given up.
func (s *shard) overrideTwice(index uint64) (name uint64) {
	s.beginWithoutWitnesses()
	s.goOnWithout(C)
	name = s.lastEditOf(s.replaceUntil(index))
	s.wipe(A, B)
	s.goOnWithout(B)
	return name
}

func TestACallFromAnOverrideThatWasGivenUpIsRefusedOnceTheLeapIsForgotten(t *testing.T) {
	const index = 60
	inShard(t, options{}, func(s *shard) {
		name := s.overrideTwice(index)
		for range 3 {
			s.restartAll()
		}
		s.requireRefused(name, index)
	})
}

func TestARefilledReplicaNamesEditsAsItsPeersDoOnceTheLeapIsForgotten(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.beginWithoutWitnesses()
		s.goOnWithout(C)
		for range 3 {
			s.restartAll()
		}
		s.fill("x", 60)
		s.flush(A, B, C)
		s.wipe(A)
		s.start(A)
		s.awaitReady(A)
		if own, peers := s.lastEditOf(A), s.lastEditOf(B); own != peers {
			s.t.Errorf("the names are %x and %x", own, peers)
		}
	})
}

func TestACallFromAnOverrideOfAnEarlierReleaseThatWasGivenUpIsRefused(t *testing.T) {
	const index = 60
	knownbug.Expect(t, "the late call", func(t *testing.T) {
		inShard(t, options{}, func(s *shard) { s.requireRefused(withoutHash(s.overrideTwice(index)), index) })
	})
}
