package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

func TestARebuiltMapLeavesAWholeShardAloneAfterAnEarlierOverride(t *testing.T) {
	long.Only(t)
	const symptom = "the whole shard tells of a new loss"
	knownbug.Expect(t, symptom, func(t *testing.T) {
		inStory(t, options{}, func(s *story) {
			s.giveUpB(s.crashB)
			s.start(B)
			s.awaitReady(A, B, C)
			s.write("new", 3, A, B, C)
			s.settle(A, B, C)
			earlier := s.live(A).LastLoss()

			s.replaceMaps([raft.Size]*vfs.MemFS{})
			s.start(A, B, C)
			time.Sleep(time.Minute)
			s.override()
			if s.awaitReady(A, B, C); s.live(A).LastLoss() != earlier {
				s.t.Fatal(symptom)
			}
		})
	})
}
