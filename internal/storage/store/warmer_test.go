package store

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
)

// uncached counts the series from first up to end whose numbers a write would have to seek.
func uncached(s *Store, first, end int) int {
	var ids []series.ID
	for i := first; i < end; i++ {
		ids = append(ids, testHasher.ID(numbered(i)))
	}
	return len(s.cache.get(ids, make([]uint64, len(ids))))
}

func reopenWarm(t *testing.T, s *Store) *Store {
	flush(t, s)
	check(t, s.Close())
	s = openStore(t, Options{FS: s.opts.FS, Memory: s.opts.Memory, KeepWarm: true})
	synctest.Wait()
	if !s.IsWarm() {
		t.Fatal("the store is still cold")
	}
	return s
}

func TestAWarmStoreKnowsEverySeriesButTheDropped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const meters = 3 * warmBatch
		s, m := newStore(t, Options{}), model{}
		saveMinute(t, s, model{}, meters, meters+1, epoch)
		saveMinute(t, s, m, 0, meters-50, epoch)
		flush(t, s)
		saveMinute(t, s, m, meters-50, meters, epoch)
		s.jobs.Update(func() { s.versions.Current().Tables[0].Busy = true }) // so it keeps the series that is dropped
		must(apply(s, deletion(s, meter(meters), math.MinInt64, math.MaxInt64)))
		check(t, runSweep(s))

		s = reopenWarm(t, s)
		if missed, dropped := uncached(s, 0, meters), uncached(s, meters, meters+1); missed != 0 || dropped != 1 {
			t.Errorf("the cache lacks %d series, and %d of the one that was dropped", missed, dropped)
		}
		saveMinute(t, s, m, 0, meters+1, epoch+minute)
		holds(t, s, m)
	})
}

// Old series may live on while later ones come and go, so only their samples tell which are active.
func TestAStoreWithMoreSeriesThanItsCacheKeepsTheActiveOnesWarm(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memory, active = 2 << 20, 2000
		s := newStore(t, Options{FS: vfs.NewMem(), Memory: memory})
		room := s.cache.capacity()
		saveMinute(t, s, model{}, 0, 3*room, epoch)
		flush(t, s)
		saveMinute(t, s, model{}, 0, active, time.Now().UnixMilli())
		s = reopenWarm(t, s)
		if missed := uncached(s, 0, active); missed > 0 {
			t.Errorf("after a start the cache lacks %d active series", missed)
		}

		// A follower only hears of new series.
		time.Sleep(warmEvery)
		random := rand.New(rand.NewPCG(1, 2))
		ids, numbers, indexes := make([]series.ID, room), make([]uint64, room), make([]int, room)
		idle := must(s.warmer.findActive(s.versions.Current(), room))
		idle.Flip(1, uint64(3*room))
		for i := range ids {
			ids[i], numbers[i], indexes[i] = series.ID{Hi: random.Uint64()}, idle.Minimum(), i
		}
		s.cache.put(s.versions.Current().Generation(), ids, numbers, indexes, true)
		synctest.Wait()
		if missed := uncached(s, 0, active); missed > 0 {
			t.Errorf("series that came and went have pushed out %d active ones", missed)
		}
	})
}

func TestTheCacheOfNumbersKeepsTheOthersWhenSomeGo(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		var c numberCache
		ids, found := make([]series.ID, capacityOf(64)), make([]cacheSlot, capacityOf(64))
		for i := range ids {
			ids[i] = series.ID{Hi: random.Uint64()}
			found[i] = cacheSlot{ids[i], uint64(i + 1)}
		}
		c.init(1 << 20)
		c.expect(0)
		if c.load(1, found) || !c.load(0, found) {
			t.Fatal("only the cache's own generation must load")
		}
		c.forget(func(number uint64) bool { return number%3 == 0 })
		numbers := make([]uint64, len(ids))
		c.get(ids, numbers)
		for i, s := range found {
			if want := s.number * min(s.number%3, 1); numbers[i] != want {
				t.Fatalf("series %d has the number %d", s.number, numbers[i])
			}
		}
	}
}
