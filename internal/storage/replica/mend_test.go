package replica

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/write"
)

// A meterDay is one day of some meters' readings.
type meterDay []write.Series

func newMeterDay(start int64, meters, readings int) (d meterDay) {
	for i := range meters {
		s := point{fmt.Sprintf("meter%04d", i), 0}.with(0)
		s.Samples = chunk.Samples{}
		for j := range readings {
			s.Append(start+int64(j)*60_000, math.Sqrt(float64(series.Mix(uint64(start)+uint64(i*readings+j)))))
		}
		d = append(d, s)
	}
	return d
}

func (d meterDay) addTo(all values) {
	for _, s := range d {
		for i, t := range s.Times {
			all[point{string(s.Key.Get("__name__")), t}] = s.Values[i]
		}
	}
}

// sealDay saves a day, and returns the new segment that holds it on each of the replicas.
func (s *shard) sealDay(d meterDay, replicas ...int) (paths [3]string) {
	s.t.Helper()
	s.save(d...)
	time.Sleep(time.Second)
	s.flush(replicas...)
	for _, i := range replicas {
		files := s.files(i, "store/*.samples")
		paths[i] = files[len(files)-1]
	}
	return paths
}

// awaitWhole waits until the replicas have been checked since the call, have no damage, and show want.
func (s *shard) awaitWhole(want values, replicas ...int) {
	s.t.Helper()
	began := time.Now()
	for _, i := range replicas {
		s.await(letter(i)+" whole", func() bool {
			status := s.status(i)
			return status.Ready && status.Checked != nil && status.Checked.After(began) && status.DamagedFiles == 0
		})
	}
	s.expect(want, replicas...)
}

// leaveCBehind stops C, and writes until the others' logs no longer have what it lacks.
func (s *shard) leaveCBehind(all values) {
	s.t.Helper()
	applied := s.status(C).Applied
	s.stop(C)
	maps.Copy(all, s.fill("meter0019", 30))
	for _, i := range []int{A, B} {
		s.flush(i)
		if base := ownLoop(s, i, func(r *session) uint64 { return r.node.Base() }); base <= applied {
			s.t.Fatalf("the log of %s still begins at %d", letter(i), base)
		}
	}
}

func ownLoop[T any](s *shard, replica int, read func(*session) T) T {
	r := s.live(replica).session.Load()
	value, err := eventloop.Ask(s.t.Context(), r.Loop, func() func() T { return func() T { return read(r) } })
	s.must(err)
	return value
}

func TestReplicasDamagedInDifferentDaysMendUnderEdits(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, days := values{}, [3]meterDay{}
		var paths [3][3]string
		for i := range days {
			days[i] = newMeterDay(daysAgo(10-i), 20, 50)
			days[i].addTo(want)
			paths[i] = s.sealDay(days[i], A, B, C)
		}
		leader, second, third := s.leader()
		s.await("just checked", func() bool { return time.Since(*s.status(leader).Checked) < 2*time.Second })
		for day, i := range []int{second, third, leader} {
			s.damage(i, paths[day][i], 10, 1)
		}
		// Each follower stops at its day, and learns of that only once the others have applied a replacement.
		s.machines[second].stickStore()
		s.machines[third].stickStore()
		for day := range 2 {
			s.save(days[day]...)
			_, err := s.writers[0].Replace(s.t.Context(), []write.Series{x.with(float64(day))})
			s.must(err)
			want[x] = float64(day)
		}
		s.machines[third].resume()
		time.Sleep(time.Second)
		s.machines[second].resume()
		s.awaitWhole(want, A, B, C)
		s.save(y.with(1))
		for i := range s.machines {
			if s.live(i).damages.Load() == 0 {
				s.t.Errorf("%s has found no damage", letter(i))
			}
		}
	})
}

func TestDamageIsMendedWhileReplacementsKeepArriving(t *testing.T) {
	long.Only(t)
	for name, offset := range map[string]func(size int) int{
		"a chunk": func(int) int { return 10 }, "the directory": func(size int) int { return size - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{syncTime: time.Millisecond}, func(s *shard) {
				s.setMaxDelay(5 * time.Millisecond)
				want, day := values{}, newMeterDay(daysAgo(10), 20, 50)
				day.addTo(want)
				paths := s.sealDay(day, A, B, C)
				_, follower, _ := s.leader()
				s.stop(follower)
				s.damage(follower, paths[follower], offset(len(s.contents(follower, paths[follower]))), 1)
				s.setDistance(s.machines[follower].node, 40*time.Millisecond)

				var stop atomic.Bool
				var editor sync.WaitGroup
				edited := point{"meter0000", daysAgo(10)}
				editor.Go(func() {
					for i := 0.0; !stop.Load(); i++ {
						if _, err := s.writers[0].Replace(s.t.Context(), []write.Series{edited.with(i)}); err != nil {
							s.t.Errorf("replacement %v: %v", i, err)
						}
						want[edited] = i
					}
				})
				s.start(follower)
				time.Sleep(10 * time.Second)
				found, left := s.live(follower).damages.Load(), s.status(follower).DamagedFiles
				stop.Store(true)
				editor.Wait()
				if found == 0 || left > 0 {
					s.t.Errorf("after 10 s of replacements, %d of %d damaged files are left", left, found)
				}
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}

func TestTheLastGoodCopyOnAReplicaThatIsFarBehindMendsTheOthers(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		pattern string
		offset  func(size int) int
		bytes   int
	}{
		"a chunk":       {"store/*.samples", func(int) int { return 10 }, 1},
		"a page":        {"store/*.samples", func(size int) int { return size - 300 }, 1},
		"the directory": {"store/*.samples", func(size int) int { return size - 1 }, 1},
		"some keys":     {"store/*.table", func(int) int { return 10 }, 300}, // and the postings, from which B could rebuild them
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{limits: tinyLimits}, func(s *shard) {
				want, day := values{}, newMeterDay(daysAgo(10), 20, 5)
				day.addTo(want)
				s.sealDay(day, A, B, C)
				time.Sleep(time.Hour) // the day becomes one segment
				s.leaveCBehind(want)
				s.must(s.writers[0].Delete(s.t.Context(), deletion("meter0019", 0, 0)))
				delete(want, point{"meter0019", 0})
				time.Sleep(time.Minute)

				s.stop(B)
				path := s.files(B, c.pattern)[0]
				s.damage(B, path, c.offset(len(s.contents(B, path))), c.bytes)
				s.wipe(A)
				s.start(A, B, C)
				s.awaitWhole(want, A, B, C)
				if s.live(B).damages.Load() == 0 {
					s.t.Error("B has found no damage")
				}
			})
		})
	}
}

// loseEverywhere damages the first meter's chunk on all replicas.
func (s *shard) loseEverywhere() (want values, day meterDay) {
	want, day = values{}, newMeterDay(daysAgo(10), 20, 50)
	day.addTo(want)
	for i, path := range s.sealDay(day, A, B, C) {
		s.damage(i, path, 10, 1)
	}
	s.awaitUnmendable()
	maps.DeleteFunc(want, func(p point, _ float64) bool { return p.series == "meter0000" })
	return want, day
}

func (s *shard) awaitUnmendable() {
	for i := range s.machines {
		s.await("said that it cannot be mended", func() bool {
			status := s.status(i)
			if strings.Contains(status.Waiting, "meter0000") {
				s.t.Fatalf("a series is named to anybody: %s", status.Waiting)
			}
			return strings.Contains(status.Waiting, "cannot mend") && strings.Contains(status.UnsuppliedSeries, "meter0000")
		})
	}
}

func TestStatusNamesDamageThatCannotBeMendedUntilItIsDeleted(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, _ := s.loseEverywhere()
		s.must(s.writers[0].Delete(s.t.Context(), deletion("meter0000", daysAgo(10), daysAgo(9))))
		s.awaitWhole(want, A, B, C)
		if waiting := s.status(A).Waiting; waiting != "" {
			s.t.Errorf("after the deletion, A says %q", waiting)
		}
	})
}

func TestAnOverrideGivesUpOnlyTheSamplesThatNoReplicaHas(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, day := values{}, s.repeatLostSamples()
		day[1:].addTo(want)
		s.awaitUnmendable()
		s.mustOverride()
		s.awaitWhole(want, A, B, C) // the repeat was in the log, but nothing shows that it was one
		s.save(day[0], y.with(1))
		day[:1].addTo(want)
		want[y] = 1
		s.awaitWhole(want, A, B, C)
	})
}

func TestAMendOfLateReadingsFetchesLittleOfTheDaysAroundThem(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		const days = 20
		want, late := values{}, meterDay{}
		for i := range days {
			day := newMeterDay(daysAgo(days-i), days, 200)
			day.addTo(want)
			s.sealDay(day, A, B, C)
			late = append(late, newMeterDay(daysAgo(days-i)+1, days, 1)[i])
		}
		late.addTo(want)
		path := s.sealDay(late, A, B, C)[A]
		s.damage(A, path, len(s.contents(A, path))*7/10, 1) // in its page
		held := s.status(A).DiskBytes
		s.awaitWhole(want, A)
		fetched, grown := s.live(A).fetchedBytes.Load(), s.status(A).DiskBytes-held
		if fetched == 0 || fetched > held/10 || grown > held/100 {
			t.Errorf("a store of %d bytes has fetched %d, and grown by %d", held, fetched, grown)
		}
	})
}
