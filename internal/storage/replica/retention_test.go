package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
	"kestrelgrid.example/sluice/internal/write"
)

// simulatesDays marks a test that takes seconds, since it runs through every greeting of a day.
func simulatesDays(t *testing.T) {
	if long.Short() {
		t.Skip("it simulates a whole day")
	}
	t.Parallel()
}

// saveDays saves a sample on each of the last days.
func (s *shard) saveDays(days int) values {
	written := values{}
	for n := range days {
		p := point{"x", daysAgo(n)}
		s.save(p.with(float64(n)))
		written[p] = float64(n)
	}
	return written
}

// reset restarts replicas, one at a time, with another clock and setting.
func (s *shard) reset(clockError, retention time.Duration, replicas ...int) {
	for _, i := range replicas {
		s.stop(i)
		s.machines[i].clockError, s.machines[i].retention = clockError, retention
		s.start(i)
		s.awaitReady(i)
	}
}

func (s *shard) awaitCutoff(cutoff, purged int64) {
	s.t.Helper()
	time.Sleep(3 * greetEvery)
	for i := range s.machines {
		held := s.live(i).session.Load().store.Load()
		if held.Cutoff() != cutoff || held.Purged() != purged {
			s.t.Fatalf("broken promise: %c has the cutoff %v and has purged up to %v, want %v and %v", 'A'+i,
				time.UnixMilli(held.Cutoff()), time.UnixMilli(held.Purged()),
				time.UnixMilli(cutoff), time.UnixMilli(purged))
		}
	}
}

func TestRetentionDeletesADayEachDay(t *testing.T) {
	long.Only(t)
	simulatesDays(t)
	inShard(t, options{tendEvery: time.Minute, retention: 5 * day}, func(s *shard) {
		s.awaitCutoff(daysAgo(5), series.MinTime)
		s.saveDays(6)
		time.Sleep(day)
		s.awaitCutoff(daysAgo(5), series.MinTime)
		time.Sleep(day + time.Minute)
		s.awaitCutoff(daysAgo(5), daysAgo(6))
		result, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", daysAgo(5) - 1}.with(1)})
		if err != nil || result.Expired != 1 || result.Cutoff != daysAgo(5) {
			s.t.Errorf("an expired sample got %+v, %v", result, err)
		}
	})
}

func TestANewLeaderLogsADueCutoffBeforeAnySample(t *testing.T) {
	long.Only(t)
	for seed := range uint64(20) {
		inShard(t, options{seed: seed, syncTime: 50 * time.Millisecond}, func(s *shard) {
			s.save(x.with(1), point{"x", daysAgo(0)}.with(1))
			s.crash(A, B, C)
			for _, m := range s.machines {
				m.retention = 5 * day
			}
			s.start(A, B, C)
			result, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", daysAgo(9)}.with(1)})
			if err != nil || result.Expired != 1 {
				s.t.Errorf("an expired sample got %+v, %v", result, err)
			}
		})
	}
}

func TestOneWrongClockOrSettingMovesNothing(t *testing.T) {
	inShard(t, options{retention: 30 * day}, func(s *shard) {
		written := s.saveDays(20)
		for i := range s.machines {
			s.reset(365*day, day, i)
			for _, other := range []int{(i + 1) % 3, (i + 2) % 3} {
				s.stop(other) // the wrong replica is one of two, and gets to lead
				time.Sleep(2 * greetEvery)
				s.start(other)
				s.awaitReady(other)
			}
			s.awaitCutoff(daysAgo(30), series.MinTime)
			s.reset(0, 30*day, i)
		}
		s.expect(written, A, B, C)
	})
}

func TestALargeStepCanBeTakenBack(t *testing.T) {
	long.Only(t)
	simulatesDays(t)
	for name, wrong := range map[string]struct{ clockError, retention time.Duration }{
		"clock":   {365 * day, 30 * day},
		"setting": {0, 3 * day},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{tendEvery: time.Minute, retention: 30 * day}, func(s *shard) {
				written := s.saveDays(5) // the wrong setting hides only one day, but is a long step
				s.reset(wrong.clockError, wrong.retention, A, B, C)
				time.Sleep(23 * time.Hour) // past a midnight, and so a further step
				s.awaitCutoff(daysAgo(int((wrong.retention-wrong.clockError)/day)), series.MinTime)
				s.reset(0, 30*day, A, B)
				s.awaitCutoff(daysAgo(30), series.MinTime)
				s.expect(written, A, B, C)
			})
		})
	}
}

func TestALargeStepIsFinalAfterADayOfRunningTime(t *testing.T) {
	long.Only(t)
	simulatesDays(t)
	inShard(t, options{tendEvery: time.Minute}, func(s *shard) {
		s.saveDays(20)
		s.reset(0, 3*day, A, B, C)
		time.Sleep(13 * time.Hour)
		s.crash(A, B, C)
		time.Sleep(day) // this does not count
		s.start(A, B, C)
		time.Sleep(10 * time.Hour)
		s.awaitCutoff(daysAgo(3), series.MinTime)
		time.Sleep(2 * time.Hour)
		s.awaitCutoff(daysAgo(3), daysAgo(5))
	})
}

// C keeps the wrong setting, leads, and is never restarted.
func TestAStepThatWasTakenBackIsHeldAnewWhenItComesAgain(t *testing.T) {
	long.Only(t)
	simulatesDays(t)
	inShard(t, options{tendEvery: time.Minute, preferred: new(C)}, func(s *shard) {
		written := s.saveDays(20)
		s.reset(0, 3*day, C, A)
		s.awaitCutoff(daysAgo(3), series.MinTime)
		s.reset(0, 0, A)
		s.awaitCutoff(series.MinTime, series.MinTime)
		time.Sleep(retention.HoldFor + time.Hour)
		s.reset(0, 3*day, A)
		time.Sleep(time.Hour)
		s.awaitCutoff(daysAgo(3), series.MinTime)
		s.reset(0, 0, A)
		s.expect(written, A, B, C)
	})
}

func TestASmallStepOfTheCutoffCanBeTakenBack(t *testing.T) {
	for name, wrong := range map[string]struct{ clockError, retention time.Duration }{
		"clock":   {2 * day, 10 * day},
		"setting": {0, 9 * day},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{retention: 10 * day}, func(s *shard) {
				written := s.saveDays(11)
				s.reset(wrong.clockError, wrong.retention, A, B)
				time.Sleep(time.Minute)
				s.reset(0, 10*day, A, B)
				s.awaitCutoff(daysAgo(10), series.MinTime)
				s.expect(written, A, B, C)
			})
		})
	}
}

// C has counted 23 hours, and is down while the samples come back and are hidden again. Then it leads.
func TestAStepIsHeldAnewByAReplicaThatMissedItsRetreat(t *testing.T) {
	long.Only(t)
	simulatesDays(t)
	inShard(t, options{tendEvery: time.Minute, preferred: new(C)}, func(s *shard) {
		written := s.saveDays(20)
		s.reset(0, 3*day, A, B, C)
		time.Sleep(23 * time.Hour)
		s.stop(C)
		for _, retention := range []time.Duration{0, 3 * day} {
			time.Sleep(time.Minute)
			s.reset(0, retention, A, B)
		}
		time.Sleep(time.Minute)
		s.start(C)
		time.Sleep(2 * time.Hour)
		s.awaitCutoff(daysAgo(3), series.MinTime)
		s.reset(0, 0, A, B)
		s.awaitCutoff(series.MinTime, series.MinTime)
		s.expect(written, A, B, C)
	})
}
