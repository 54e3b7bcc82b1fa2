package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
)

// restart kills some machines at once, and starts them again with all that their stores had.
func (f *family) restart(machines ...int) {
	f.flush(machines...)
	f.crash(machines...)
	f.start(machines...)
}

// leap gives the parent's log a leap, which the heirs then have too.
func (f *family) leap() {
	f.restart(A, B, C)
	f.pass(5 * time.Second)
	f.saveMore()
	f.pass(5 * time.Second)
}

func TestHeirsThatHaveRestartedKeepTheirStores(t *testing.T) {
	inFamily(t, func(f *family) {
		f.leap()
		letCut := f.arm()
		f.restart(f.heirs[1:]...)
		letCut()
		f.expectHalves()
		for _, i := range f.heirs {
			if _, err := f.machines[i].disk.Stat("/data/" + datadir.OverriddenDir); err == nil {
				f.t.Errorf("%s has set its store aside", letter(i))
			}
		}
	})
}

func TestAnHeirThatRestartsAtTheCutNeedsNoParentForItsLeaps(t *testing.T) {
	long.Only(t)
	for name, leapsSinceCopy := range map[string]int{"copied": 0, "applied": 1} {
		t.Run(name, func(t *testing.T) {
			inFamily(t, func(f *family) {
				for range manyRestarts {
					f.leap()
				}
				for f.live(A).session.Load().view.Load().Commit.Index < 100 { // so that the heirs copy a snapshot
					f.saveMore()
				}
				f.flush(A, B, C)
				f.pass(5 * time.Second)
				letCut := f.arm()
				for range leapsSinceCopy {
					f.leap()
				}
				leader := f.awaitPause(letCut)
				f.awaitMoment("cut", func() bool { return f.isCut(leader) })
				f.crash(f.heirs[0])
				f.awaitRecord()
				f.pass(time.Second)
				f.block(heir.FollowCall)
				f.start(f.heirs[0])
				f.expectHalves()
				want, _, _ := f.live(leader).Committed()
				if got, _, _ := f.live(f.heirs[0]).Committed(); got != want {
					f.t.Errorf("the heir has the leaps %v, and its parent %v", got, want)
				}
			})
		})
	}
}
