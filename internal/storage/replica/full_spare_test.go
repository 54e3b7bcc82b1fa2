package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// fillAt leaves a machine room for all but one of its notes.
func (s *shard) fillAt(machine int, note string) {
	s.machines[machine].intercept(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, "/data/"+note) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// The sound spare takes the seat long before heal_after.
func TestASpareWithoutRoomForANoteSaysThatItCanFillNoSeat(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, note := range []string{"layout", "seat"} {
		inShard(t, options{healAfter: time.Hour}, func(s *shard) {
			s.kill(I)
			s.crash(H)
			s.pass(5 * time.Second)
			s.fillAt(G, note)
			s.must(s.give(heal.Drain, C))
			s.pass(10 * time.Second)
			if standing, err := s.spreader(0).Exchange(s.t.Context(), s.machines[G].node); err != nil || standing.Holds != nil {
				s.t.Fatalf("without room for its %s, it holds %v: %v", note, standing.Holds, err)
			}
			s.start(H)
			if s.pass(30 * time.Second); s.holders(0)[C] != H {
				s.t.Fatalf("the sound spare has not got the seat:\n%s", s.describe())
			}
			s.machines[G].intercept(nil)
			s.must(s.give(heal.Drain, B))
			if s.pass(30 * time.Second); s.holders(0)[B] != G {
				s.t.Errorf("it gets no seat once it has room:\n%s", s.describe())
			}
		})
	}
}
