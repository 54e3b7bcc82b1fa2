package replica

import (
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
)

// sealDayAndCrash leaves all replicas down, with a day that no log holds. It returns their files of that day.
func (s *story) sealDayAndCrash(day meterDay) [3]string {
	paths := s.sealDay(day, A, B, C)
	maps.Copy(s.want, s.fill("trimmed", 30))
	s.flush(A, B, C)
	s.crash(A, B, C)
	return paths
}

func TestStoresThatWereSetAsideMendTheThird(t *testing.T) {
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		day := newMeterDay(daysAgo(10), 20, 50)
		day.addTo(s.want)
		s.damage(C, s.sealDayAndCrash(day)[C], 10, 1)
		s.hideStores(A, B)
		s.requireRecovery()
		s.awaitWhole(s.want, A, B, C)
		s.await("cleared away", func() bool { return !s.has(A, datadir.DamagedDir) && !s.has(B, datadir.DamagedDir) })
	})
}

// The first chunk is lost on every disk, so no mend can end. The next few are sound only in one store that was set aside.
func TestAnOverrideOfDamageKeepsWhatOnlyAStoreThatWasSetAsideHolds(t *testing.T) {
	t.Parallel()
	for _, holder := range []int{A, B, C} {
		t.Run(letter(holder), func(t *testing.T) {
			inStory(t, options{limits: tinyLimits}, func(s *story) {
				day := newMeterDay(daysAgo(10), 20, 50)
				day[1:].addTo(s.want)
				for i, path := range s.sealDayAndCrash(day) {
					if s.damage(i, path, 10, 1); i != holder {
						s.damage(i, path, 11, 2000)
					}
				}
				s.hideStores(holder)
				s.start(A, B, C)
				time.Sleep(4 * scrub.MinRest)
				s.mustOverride()
				s.awaitWhole(s.want, A, B, C)
			})
		})
	}
}

func TestAnOverrideOfDamageGoesOnBesideAStoreThatCannotBeOpened(t *testing.T) {
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		day := newMeterDay(daysAgo(10), 20, 50)
		day[1:].addTo(s.want)
		for i, path := range s.sealDayAndCrash(day) {
			s.damage(i, path, 10, 1)
		}
		s.hideStores(A)
		s.machines[A].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && strings.Contains(op.Path, datadir.DamagedDir+"/store") {
				return syscall.EIO
			}
			return nil
		})
		s.start(A, B, C)
		time.Sleep(4 * scrub.MinRest)
		s.mustOverride()
		s.awaitWhole(s.want, A, B, C)
	})
}

func TestAStoreThatWasSetAsideSuppliesNothingThatARollbackLost(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		lost, day := newMeterDay(daysAgo(10), 20, 50), newMeterDay(daysAgo(10), 20, 50)
		lost[0].Values[3]++
		s.sealDay(lost, A, B, C)
		s.fill("lost", 100)
		s.flush(A, B, C)
		later := s.goBack()
		paths := s.sealDay(day, A, B, C)
		day[1:].addTo(s.want)
		maps.Copy(s.want, s.fill("since", 100))
		s.flush(A, B, C)
		s.crash(A, B, C)
		s.damage(A, paths[A], 10, 1)
		s.damage(B, paths[B], 10, 1)
		s.replaceFolder(C, datadir.StoreDir, later)
		s.hideStores(C)
		s.start(A, B, C)
		time.Sleep(4 * scrub.MinRest)
		s.mustOverride()
		s.awaitWhole(s.want, A, B, C)
	})
}

func TestMendsFromStoresThatWereSetAsideCatchMutants(t *testing.T) {
	const override = "TestAnOverrideOfDamageKeepsWhatOnlyAStoreThatWasSetAsideHolds"
	catchMutants(t, map[string][]string{
		"the seed asks only live stores": {override, "salvager.go", "return append(live, setAside...)", "return live"},
		"a store stays in its history":   {override, "datadir/set_aside.go", "reach <= former.Through", "reach < 0"},
		"an override waits for a store that cannot be opened": {"TestAnOverrideOfDamageGoesOnBesideAStoreThatCannotBeOpened",
			"mend/set_aside.go", "err.Error(), store.ErrOutOfStep)", "err.Error(), context.DeadlineExceeded)"},
		"a forked store supplies": {"TestAStoreThatWasSetAsideSuppliesNothingThatARollbackLost", "mend/set_aside.go",
			" && s.extent.IsHeldBy(log)", ""},
	})
}
