package driver

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

// inThreeSites returns a schedule of 100 lanes on eight machines in site a, with two workers each, and as many in b and c.
func inThreeSites() *schedule {
	var workers []task.Worker
	for _, site := range []string{"a", "b", "c"} {
		for i := range 16 {
			workers = append(workers, task.Worker{
				Name: fmt.Sprint(site, i), Machine: fmt.Sprint(site, i%8), Site: site, Standby: site != "a", Cores: 4, MachineCores: 4,
			})
		}
	}
	return newSchedule(workers, lanes(100, 8), tasksFor(workers, task.Cores), 30*time.Second)
}

// answeringAfter runs a schedule for a time in which the workers that are gone say nothing. It counts the others' tasks by site.
func answeringAfter(s *schedule, now *time.Time, length time.Duration, isGone func(*workerState) bool) map[string]int {
	sites := map[string]int{}
	for end := now.Add(length); now.Before(end); *now = now.Add(driverTick) {
		clear(sites)
		for _, a := range s.running {
			if !isGone(a.worker) {
				s.hear(a, task.Status{}, *now)
				sites[a.worker.Site]++
			}
		}
		for started := true; started; {
			started = s.next(*now) != nil
		}
	}
	return sites
}

func TestAJobLeavesItsSiteOnlyWhenThatIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		isGone     func(*workerState) bool
		home, away int
	}{
		"no fault":     {func(*workerState) bool { return false }, 8, 0},
		"two machines": {func(w *workerState) bool { return w.Machine == "a0" || w.Machine == "a1" }, 8, 0},
		"the site":     {func(w *workerState) bool { return w.Site == "a" }, 0, 8},
	} {
		s, now := inThreeSites(), time.Unix(1, 0)
		answeringAfter(s, &now, time.Second, func(*workerState) bool { return false })
		sites := answeringAfter(s, &now, silentAfter+3*driverTick, test.isGone)
		if sites["a"] != test.home || sites["b"]+sites["c"] != test.away {
			t.Errorf("%s: the tasks that answer are in %v", name, sites)
		}
	}
}

// A site that is cut off from the others misses every shard, on all of its machines.
func TestOnlyAnotherSiteConfirmsThatAShardIsMissing(t *testing.T) {
	s, now := inThreeSites(), time.Unix(1, 0)
	first, second, missing := s.next(now), s.next(now), fault.New(fault.ShardUnavailable, "no quorum")
	if s.failed(first, missing, now) != nil || s.failed(second, missing, now) != nil {
		t.Fatal("the job ends on the word of one site")
	}
	if again := s.next(now); again.lane != first.lane || again.worker.Site == "a" || s.failed(again, missing, now) == nil {
		t.Errorf("%s was asked next, and has not ended the job", again.worker.Name)
	}
}
