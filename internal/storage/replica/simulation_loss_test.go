package replica

import (
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// loseASample goes beyond the promise: all three replicas lose the same sample, against which a write in their logs
// was refused. An operator overrides that, while any of them may crash. Only that sample may be lost.
func (s *schedule) loseASample() {
	if s.bad.replica != raft.None || s.isOlder() || s.clocks != allRight || s.times("lose a sample") > 0 {
		return
	}
	doomed := point{fillerName, daysAgo(3)}
	paths, isSealed := s.sealAlone(doomed)
	if !isSealed {
		return
	}
	s.note("lose a sample")
	s.await("refused", func() bool {
		result, err := s.writers[0].Write(s.t.Context(), []write.Series{doomed.with(666)})
		return err == nil && len(result.Refusals) == 1
	})
	s.await("logged uncompared", func() bool { return s.logUncompared(doomed.with(666)) == nil })
	for range s.random.IntN(8) {
		pick(s.random, s.write, s.write, s.replace, s.remove)()
		time.Sleep(s.pause())
	}
	s.clients.Wait()
	// A refill may hold a fourth copy, which would mend the others.
	mayBeMended := slices.ContainsFunc(s.all(), func(i int) bool { return strings.HasPrefix(s.status(i).Waiting, "copying") })
	if mayBeMended {
		s.tally("lose a sample beside a refill")
	}
	for i, path := range paths {
		if s.random.IntN(2) == 0 {
			s.crashOne(i)
		}
		s.damage(i, path, 0, 1)
	}
	s.start(A, B, C)

	isUnmendable := func(i int) bool { return s.status(i).Unmendable != "" }
	isMended := false
	s.await("overridden", func() bool {
		isMended = mayBeMended && s.allShow(doomed, 1)
		return isMended || isUnmendable(A) && isUnmendable(B) && isUnmendable(C) && s.override()
	})
	if isMended {
		s.note("a refill's copy mends three")
		return
	}
	s.tally("override")
	for range s.random.IntN(5) {
		pick(s.random, s.restart, s.doom, s.doom, s.blackout)()
		time.Sleep(s.pause())
		s.check()
		s.start(A, B, C)
	}
	s.recover()
	s.awaitEqual(func(*reading) bool { return true })
	if value, isShown := s.read(A, 0).values[doomed]; isShown {
		s.t.Errorf("broken promise: the lost sample shows as %v", value)
	}
}

func (s *schedule) allShow(p point, value float64) bool {
	return !slices.ContainsFunc(s.all(), func(i int) bool {
		got := s.glance(i)
		return got == nil || got.values[p] != value || s.status(i).DamagedFiles > 0
	})
}

// sealAlone saves a sample, and returns the file that holds nothing else on each replica, if it can tell which.
func (s *schedule) sealAlone(p point) (paths [raft.Size]string, ok bool) {
	var before [raft.Size][]string
	seal := func() {
		s.awaitEqual(func(*reading) bool { return true })
		s.flush(A, B, C)
		time.Sleep(10 * time.Second) // for the merges
	}
	s.recover()
	seal()
	for i := range before {
		before[i] = s.files(i, "store/*.samples")
	}
	if _, isHeld := s.read(A, 0).values[p]; isHeld {
		return paths, false
	}
	s.await("saved", func() bool {
		_, err := s.writers[0].Write(s.t.Context(), []write.Series{p.with(1)})
		return err == nil
	})
	seal()
	for i := range paths {
		files := s.files(i, "store/*.samples")
		if len(files) != len(before[i])+1 || !slices.Equal(files[:len(before[i])], before[i]) {
			return paths, false
		}
		paths[i] = files[len(files)-1]
	}
	return paths, true
}
