package driver

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

func TestAStandbyGetsATaskOnlyWhileEveryWorkerIsLost(t *testing.T) {
	workers := []task.Worker{
		{Name: "mid", Machine: "a", Cores: 16, MachineCores: 16, Standby: true},
		{Name: "worker-0", Machine: "a", Cores: 4, MachineCores: 16},
		{Name: "worker-1", Machine: "a", Cores: 4, MachineCores: 16},
	}
	if tasks := tasksFor(workers, task.Cores); tasks != 2 {
		t.Errorf("the job has %d tasks at once", tasks)
	}
	type fate = func(*schedule, *taskAttempt, time.Time)
	fail := func(code fault.Code) fate {
		return func(s *schedule, a *taskAttempt, now time.Time) { _ = s.failed(a, fault.New(code, "refused"), now) }
	}
	var (
		work   = func(s *schedule, a *taskAttempt, now time.Time) { s.hear(a, task.Status{}, now) }
		freeze = func(*schedule, *taskAttempt, time.Time) {}
		die    = fail(fault.Unavailable)
		full   = fail(fault.MemoryBudget)
	)
	for name, tc := range map[string]struct {
		fates       [2]fate
		wantStandby bool
	}{
		"both work":          {[2]fate{work, work}, false},
		"one is dead":        {[2]fate{die, work}, false},
		"both lack memory":   {[2]fate{full, full}, false},
		"both are dead":      {[2]fate{die, die}, true},
		"dead, and a frozen": {[2]fate{die, freeze}, true},
	} {
		now := time.Unix(1e9, 0)
		s := newSchedule(workers, lanes(4, 3), 3, time.Minute)
		attempts := []*taskAttempt{s.next(now), s.next(now)}
		now = now.Add(silentAfter)
		for i, a := range attempts {
			tc.fates[i](s, a, now.Add(-time.Millisecond))
		}
		if next := s.next(now); (next != nil && next.worker.Standby) != tc.wantStandby {
			t.Errorf("%s: the next attempt is %+v", name, next)
		}
	}
}
