package bench

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// One sender, a request every 100 ms, and a cluster that takes 10 ms for each, but 2 s for the eleventh.
func TestAStallCountsAgainstEveryRequestThatWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newSchedule([]*group{{phase: 0}, {phase: 0.5}}, 0, 20, 200*time.Millisecond)
		record := &sending{began: plan.began, fixedRate: true}
		go plan.run(t.Context())
		for g, _ := plan.next(t.Context()); g != nil; g, _ = plan.next(t.Context()) {
			left, takes := time.Now(), 10*time.Millisecond
			if len(record.requests) == 10 {
				takes = 2 * time.Second
			}
			time.Sleep(takes)
			record.add(plan.due(g, g.minute), left, 5, 0)
			plan.saved(g)
		}
		record.wall = time.Since(record.began)

		var timeline strings.Builder
		if err := record.writeTimeline(&timeline); err != nil {
			t.Fatal(err)
		}
		const want = `unix_second,samples_due,samples_saved,wait_p50_ms,wait_p99_ms,wait_max_ms
946684800,50,50,10,10,10
946684801,50,0,1550,2000,2000
946684802,50,0,650,1100,1100
946684803,50,150,10,200,200
`
		if timeline.String() != want || record.rateKept() != 1 {
			t.Errorf("the rate kept is %v, and the timeline:\n%s", record.rateKept(), &timeline)
		}
	})
}
