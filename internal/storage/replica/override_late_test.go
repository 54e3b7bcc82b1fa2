package replica

import (
	"encoding/json"
	"testing"

	"kestrelgrid.example/sluice/internal/link/wire"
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
