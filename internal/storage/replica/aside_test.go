package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// The store that A could not open has the only sound copy of what is given up.
func (s *shard) giveUpWhatAHasSetAside() {
	paths := s.sealDay(newMeterDay(daysAgo(10), 20, 50), A, B, C)
	s.fill("later", 30) // so that no log holds the day
	s.flush(A, B, C)
	s.crash(A)
	s.must(s.machines[A].disk.Remove("/data/store/MANIFEST"))
	s.damage(B, paths[B], 10, 1)
	s.damage(C, paths[C], 10, 1)
	s.start(A)
	s.awaitUnmendable()
	s.mustOverride()
	s.awaitReady(A, B, C)
}

func TestAStoreThatWasSetAsideOutlastsAnOverrideOfDamage(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.giveUpWhatAHasSetAside()
		time.Sleep(time.Hour)
		if !s.has(A, datadir.DamagedDir) {
			s.t.Error("the folder is gone")
		}
	})
}

// A's next store is empty, so only its peers know of the override.
func TestAStoreThatWasSetAsideBeforeAnOverrideOfDamageMakesNoRoomForARefill(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.giveUpWhatAHasSetAside()
		s.sealDay(newMeterDay(daysAgo(9), 100, 1000), A, B, C)
		s.fill("last", 30)
		s.flush(A, B, C)
		s.crash(A)
		s.start(A) // a power cut brings back trimmed files of the log, and the next start frees their room
		s.awaitReady(A)
		s.crash(A)
		s.must(s.machines[A].disk.Remove("/data/store/MANIFEST"))
		s.machines[A].leaveFree(300 << 10)
		s.start(A)
		time.Sleep(10 * time.Minute)
		if kept, _ := s.machines[A].disk.List("/data/" + datadir.DamagedDir); len(kept) != 2 || s.live(A).Ready() {
			s.t.Fatalf("A has kept %v; it is %v that it is ready", kept, s.live(A).Ready())
		}
		s.machines[A].repair()
		s.awaitReady(A)
	})
}
