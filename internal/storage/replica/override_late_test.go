package replica

import (
	"encoding/json"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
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
