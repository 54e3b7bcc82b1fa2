package replica

import (
	"testing"
	"time"
)

func TestAComparisonLeavesNoKeyOnTheDisk(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		// The first step ends inside the last of these days.
		for n := stepSlices; n > 1; n-- {
			s.sealDay(newMeterDay(daysAgo(10+n), 1, 1), A, B, C)
		}
		s.sealDay(newMeterDay(daysAgo(11), 3*slicePieces, 1), A, B, C)
		saves := 0
		for range 5 * minRest / scrubStep {
			time.Sleep(scrubStep)
			if slice := loadProgress[comparison](s.live(A).session.Load(), compareFile).Slice; slice != nil {
				if saves++; len(slice.After)+len(slice.Through) > 0 {
					s.t.Fatalf("the file names %v", slice)
				}
			}
		}
		if saves == 0 {
			s.t.Error("no pass was saved half done")
		}
	})
}
