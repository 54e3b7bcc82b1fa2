package driver

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

// playOutages runs one file, which takes work, on workers that are down in the given spans of seconds.
// It returns how long the job ran. A worker that is down refuses with code.
func playOutages(work time.Duration, down map[string][][2]int, code func(second int) fault.Code) (time.Duration, error) {
	var workers []task.Worker
	for _, name := range []string{"a", "b"}[:len(down)] {
		workers = append(workers, task.Worker{Name: name, Machine: name, Cores: 1, MachineCores: 1})
	}
	s, began := newSchedule(workers, lanes(1, 1), 1, 30*time.Second), time.Unix(1, 0)
	var a *taskAttempt
next:
	for now := began; ; now = now.Add(100 * time.Millisecond) {
		if a == nil {
			if a = s.next(now); a == nil {
				continue
			}
		}
		second := int(now.Sub(began).Seconds())
		for _, span := range down[a.worker.Name] {
			if span[0] <= second && second < span[1] {
				if err := s.failed(a, fault.New(code(second), "refused"), now); err != nil {
					return now.Sub(began), err
				}
				a = nil
				continue next
			}
		}
		if a.heard = now; now.Sub(a.began) >= work {
			return now.Sub(began), nil
		}
	}
}

func TestAJobGivesUpOnlyWhenNoWorkerHasAnsweredForItsPatience(t *testing.T) {
	const forever = 1 << 20
	unavailable := func(int) fault.Code { return fault.Unavailable }
	for name, down := range map[string]map[string][][2]int{
		"two rolling restarts":          {"a": {{0, 10}, {80, 90}}, "b": {{40, 50}, {120, 130}}},
		"two restarts of the only one":  {"a": {{0, 20}, {60, 80}}},
		"one is back, the other leaves": {"a": {{0, 10}, {80, 90}}, "b": {{40, 50}, {120, forever}}},
	} {
		if after, err := playOutages(time.Minute, down, unavailable); err != nil {
			t.Errorf("%s: after %v: %v", name, after, err)
		}
	}
	if after, err := playOutages(time.Minute, map[string][][2]int{"a": {{0, 60}}}, func(second int) fault.Code {
		if second < 40 {
			return fault.MemoryBudget
		}
		return fault.Unavailable
	}); err != nil {
		t.Errorf("a restart after a wait for memory: after %v: %v", after, err)
	}

	gone := map[string][][2]int{"a": {{10, forever}}, "b": {{10, forever}}}
	if after, err := playOutages(time.Minute, gone, unavailable); err == nil || after < 40*time.Second || after > 45*time.Second {
		t.Errorf("with all gone after 10 s, the job ended after %v with %v", after, err)
	}
}

func TestTheRootsPausesCostAJobOneAttempt(t *testing.T) {
	paused := fault.New(fault.Unavailable, "the root was silent").Because(fault.CallerPaused)
	s, now := newSchedule(fleet(2, 8, 1, 8), lanes(1, 1), 1, 0), time.Unix(1, 0)
	first := s.next(now)
	first.written.Samples = 1
	if err := s.failed(first, paused, now); !first.watched || err != nil || first.lane.breaks > 0 {
		t.Fatalf("the file of %+v is blamed for the pause: %v", first, err)
	}
	for file := range 2 * maxBreaks {
		next := s.next(now)
		if next.watched || next.worker != first.worker {
			t.Fatalf("file %d has the attempt %+v", file, next)
		}
		s.won(next, nil, false, now)
	}
}

func TestAJobEndsSoonIfEveryWorkerIsTooSmall(t *testing.T) {
	refusal := &fault.Error{Code: fault.MemoryBudget, Reason: fault.TooSmall}
	s, began := newSchedule(fleet(2, 8, 1, 8), lanes(16, 4), 4, 30*time.Second), time.Unix(1, 0)
	for now := began; now.Sub(began) < time.Minute; now = now.Add(time.Second) {
		for a := s.next(now); a != nil; a = s.next(now) {
			a.heard = began.Add(time.Hour)
		}
		if len(s.running) > 0 && s.failed(s.running[0], refusal, now) != nil {
			return
		}
	}
	t.Error("the job still waits for memory after a minute")
}

func lanes(ranges, tasks int) []*laneSchedule { return inTurn(make([]Range, ranges), tasks) }

// fleet returns the workers of equal machines.
func fleet(machines, machineCores, workersEach, cores int) (workers []task.Worker) {
	for i := range machines * workersEach {
		workers = append(workers, task.Worker{
			Name: fmt.Sprint(i), Machine: fmt.Sprint(i / workersEach), Cores: cores, MachineCores: machineCores,
		})
	}
	return workers
}

func TestTasksFollowTheCoresAndSpreadEvenly(t *testing.T) {
	for name, test := range map[string]struct {
		workers []task.Worker
		want    int
	}{
		"one core":                     {fleet(1, 1, 1, 1), 1},
		"one large worker":             {fleet(1, 32, 1, 32), 2},
		"workers that share the cores": {fleet(1, 8, 10, 8), 1},
		"workers of one core":          {fleet(1, 8, 10, 1), 8},
		"16 machines":                  {fleet(16, 8, 4, 8), 16},
		"a site of 8 large machines":   {fleet(8, 32, 2, 32), 16},
		"10 large machines":            {fleet(10, 64, 4, 64), 30},
		"24 machines":                  {fleet(24, 8, 4, 8), 24},
		"40 machines":                  {fleet(40, 8, 4, 8), 40},
		"200 machines":                 {fleet(200, 8, 1, 8), defaultMachines},
	} {
		tasks := tasksFor(test.workers, task.Cores)
		if tasks != test.want {
			t.Errorf("%s: %d tasks, want %d", name, tasks, test.want)
		}
		s, now := newSchedule(test.workers, lanes(maxRounds*tasks, tasks), tasks, time.Minute), time.Unix(1, 0)
		onMachine := map[string]int{}
		for a := s.next(now); a != nil; a = s.next(now) {
			onMachine[a.worker.Machine]++
		}
		for machine, n := range onMachine {
			if n*len(onMachine) != tasks {
				t.Errorf("%s: machine %s has %d of the %d tasks", name, machine, n, tasks)
			}
		}
	}
}

func TestAJobWaitsLongerOnceASilentWorkerHasAnswered(t *testing.T) {
	s, now := newSchedule(fleet(2, 4, 1, 4), lanes(2, 1), 1, time.Minute), time.Unix(1, 0)
	first := s.next(now)
	now = now.Add(silentAfter)
	copied := s.next(now)
	if copied == nil || copied.lane != first.lane {
		t.Fatalf("the first silence is followed by the attempt %+v", copied)
	}
	s.hear(first, task.Status{}, now)
	s.won(first, nil, true, now)
	second := s.next(now)
	if a := s.next(now.Add(silentAfter)); a != nil {
		t.Errorf("the same silence again gets lane %d a copy", a.lane.index)
	}
	if a := s.next(now.Add(2 * silentAfter)); a == nil || a.lane != second.lane {
		t.Errorf("twice that silence is followed by the attempt %+v", a)
	}
}
