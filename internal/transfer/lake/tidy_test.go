package lake

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestTheNextNightRemovesTheFilesOfAnOvertakenAndKilledJob(t *testing.T) {
	const date, next = "2027-01-02", "2027-01-03"
	for steps, ended := 0, false; !ended; steps++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.refresh(date, 0)
			slow := w.start(date, 0)
			ended = w.advance(slow, steps)
			w.mustRun(date, new(time.Duration))
			w.check()
			w.advance(slow, 2)
			close(slow.turn)
			<-slow.ended

			w.refresh(next, 0)
			w.mustRun(next, new(time.Duration))
			if garbage := w.garbage(); garbage != nil {
				t.Errorf("a job that was overtaken after %d requests leaves %v", steps, garbage)
			}
		})
	}
}

func TestTheNextNightLeavesTheFilesOfAJobThatCanStillCommit(t *testing.T) {
	long.Only(t)
	const date, next = "2027-01-02", "2027-01-03"
	for steps, ended := 0, false; !ended; steps++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.refresh(date, 0)
			w.mustRun(date, nil)
			w.refresh(date, 1)
			slow := w.start(date, DefaultKeep)
			ended = w.advance(slow, steps)
			w.refresh(next, 0)
			w.mustRun(next, nil)
			w.check()
			w.advance(slow, math.MaxInt)
		})
	}
}
