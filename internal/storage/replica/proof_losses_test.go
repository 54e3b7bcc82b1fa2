package replica

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/continuity"
)

func TestAVoterThatHasSinceGivenUpDamageHoldsNoDisk(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		voter := s.machines[A].replica.session.Load()
		disk, log := inventoryOf(voter), &voter.view.Load().Status
		for losses, want := range []continuity.Verdict{continuity.Held, continuity.Diverged} {
			if got := disk.heldBy(log, uint64(losses)); got != want {
				t.Errorf("after %d losses the verdict is %v, want %v", losses, got, want)
			}
		}
	})
}
