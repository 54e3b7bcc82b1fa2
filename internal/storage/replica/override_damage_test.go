package replica

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/write"
)

func TestNoReplicaGetsBackWhatAnOverrideOfDamageGaveUp(t *testing.T) {
	long.Only(t)
	for name, replace := range map[string]func(s *shard, replica int){
		"empty disks": func(s *shard, replica int) { s.wipe(replica) },
		"own disks":   func(*shard, int) {},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				want, day := s.loseEverywhere()
				s.mustOverride()
				s.awaitWhole(want, A, B, C)
				estimate := point{"meter0000", day[0].Times[3]}
				s.save(estimate.with(-1))
				want[estimate] = -1
				s.crash(A, B, C)
				s.start(A, B, C)
				s.awaitWhole(want, A, B, C)
				for i := range s.machines {
					s.crash(i)
					replace(s, i)
					s.start(i)
					s.awaitReady(i)
					time.Sleep(time.Second)
					s.expect(want, i)
					if s.live(i).LastLoss() == 0 {
						s.t.Errorf("%s does not know of the loss", letter(i))
					}
				}
			})
		})
	}
}

// damageUnequalChunks saves one series, which each replica seals in two files with a border of its own.
// It damages one file of each, and returns all that was saved.
func (s *shard) damageUnequalChunks(borders [3]int64, damagesFirst [3]bool) values {
	saved, paths := values{}, [3]string{}
	seal := func(replica int, damages bool) {
		before := s.files(replica, "store/*.samples")
		s.flush(replica)
		if damages {
			paths[replica] = slices.DeleteFunc(s.files(replica, "store/*.samples"), func(path string) bool {
				return slices.Contains(before, path)
			})[0]
		}
	}
	for i := range int64(40) {
		p := point{"meter0000", daysAgo(0) + i}
		saved[p] = math.Sqrt(float64(i + 2))
		s.save(p.with(saved[p]))
		s.expect(saved, A, B, C)
		if replica := slices.Index(borders[:], i+1); replica >= 0 {
			seal(replica, damagesFirst[replica])
		}
	}
	for replica := range paths {
		seal(replica, !damagesFirst[replica])
	}
	for replica, path := range paths {
		s.damage(replica, path, 10, 1)
	}
	return saved
}

func TestAnOverrideOfDamageKeepsWhatAnyReplicaCanRead(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		// A has lost 0 to 29, B 10 to 39, and C 0 to 19.
		want := s.damageUnequalChunks([...]int64{30, 10, 20}, [...]bool{true, false, true})
		for i := range int64(10) {
			delete(want, point{"meter0000", daysAgo(0) + 10 + i})
		}
		s.awaitUnmendable()
		s.mustOverride()
		s.awaitWhole(want, A, B, C)
	})
}

// The seed's first attempt fails after its store has counted the loss, which no peer has then.
func TestASecondOverrideOfDamageKeepsWhatAnyReplicaCanReadThoughAnAttemptFails(t *testing.T) {
	t.Parallel()
	inShard(t, options{}, func(s *shard) {
		for i, path := range s.sealDay(newMeterDay(daysAgo(10), 1, 50), A, B, C) {
			s.damage(i, path, 10, 1)
		}
		s.awaitUnmendable()
		s.mustOverride()
		s.awaitWhole(values{}, A, B, C)

		want := s.damageUnequalChunks([...]int64{30, 10, 20}, [...]bool{true, false, true})
		for i := range int64(10) {
			delete(want, point{"meter0000", daysAgo(0) + 10 + i})
		}
		s.awaitUnmendable()
		replicas := [...]*Replica{s.live(A), s.live(B), s.live(C)}
		hasCounted := func(r *Replica) bool { return r.session.Load().countLosses() == 2 }
		heal := s.impose(false, func(r route) bool { return r.method == wire.Supply && hasCounted(replicas[r.from.Replica]) })
		s.mustOverride()
		s.await("counted", func() bool { return slices.ContainsFunc(replicas[:], hasCounted) })
		time.Sleep(2 * mend.SupplyTimeout)
		heal()
		s.awaitWhole(want, A, B, C)
	})
}

// A peer dies after the seed's store has counted the loss, and comes back with an empty disk.
func TestAnOverrideOfDamageGoesOnOnceADeadPeerIsReplaced(t *testing.T) {
	t.Parallel()
	inShard(t, options{}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 20, 50)
		day[1:].addTo(want)
		for i, path := range s.sealDay(day, A, B, C) {
			s.damage(i, path, 10, 1)
			s.damage(i, path, 1000*(i+1), 1)
		}
		s.awaitUnmendable()
		replicas := [...]*Replica{s.live(A), s.live(B), s.live(C)}
		hasCounted := func(r *Replica) bool { return r.session.Load().countLosses() > 0 }
		heal := s.impose(false, func(r route) bool { return r.method == wire.Supply && hasCounted(replicas[r.from.Replica]) })
		s.mustOverride()
		s.await("counted", func() bool { return slices.ContainsFunc(replicas[:], hasCounted) })
		seed := slices.IndexFunc(replicas[:], hasCounted)
		peers := raft.Peers(seed)
		s.crash(peers[0])
		heal()
		time.Sleep(2 * mend.SupplyTimeout)
		s.wipe(peers[0])
		s.start(peers[0])
		s.awaitWhole(want, A, B, C)
	})
}

func TestAReplicaSuppliesTheSoundChunkBeforeADamagedOne(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.damageUnequalChunks([...]int64{10, 20, 30}, [3]bool{})
		want := repair.Want{Start: daysAgo(0), End: daysAgo(-1) - 1, AnyEdit: true}
		page, err := s.live(A).session.Load().store.Load().Supply(s.t.Context(), want, 1<<20)
		s.must(err)
		if record, _, err := stream.Cut(page.Records); err != nil || record.Summary().Count != 10 {
			s.t.Errorf("A has 10 sound samples, and supplies %v, %v", page.Records, err)
		}
	})
}

// C runs, so the runbook's condition for an override holds. But it has not said that it lacks the samples.
func TestAnOverrideOfDamageGivesUpNothingThatAPeerMayYetSupply(t *testing.T) {
	long.Only(t)
	for name, hinder := range map[string]func(s *shard) (end func()){
		"its disk is full": func(s *shard) func() {
			s.machines[C].fill(true)
			s.repeatWrites(1 << 20)
			return func() { s.machines[C].fill(false) }
		},
		"its answers are lost": func(s *shard) func() {
			return s.impose(false, func(r route) bool { return r.to == s.machines[C].node && r.method == wire.Supply })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				end := hinder(s)
				time.Sleep(time.Second)
				s.flush(A, B)
				want, day := s.read(A, 0).values, newMeterDay(daysAgo(10), 20, 50)
				day.addTo(want)
				paths := s.sealDay(day, A, B)
				s.damage(A, paths[A], 10, 1)
				s.damage(B, paths[B], 10, 1)
				for _, i := range []int{A, B} {
					s.await("said that it cannot be mended", func() bool { return strings.Contains(s.status(i).Waiting, "cannot mend") })
				}
				if s.override() {
					s.t.Error("the override is taken")
				}
				time.Sleep(2 * time.Minute)
				end()
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}

func TestAnOverrideOfDamageGivesUpNothingForAPeerThatHasJustGone(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{}, func(s *shard) {
		want, _ := s.loseEverywhere()
		heal := s.impose(false, func(r route) bool { // whichever of them is the seed
			return r.method == wire.Supply && r.to.Replica == (r.from.Replica+1)%raft.Size
		})
		s.mustOverride()
		time.Sleep(10 * time.Minute)
		for i := range s.machines {
			if s.status(i).DamagedFiles == 0 {
				s.t.Errorf("%s has given up samples without an answer from a peer", letter(i))
			}
		}
		heal()
		s.awaitWhole(want, A, B, C)
	})
}

func TestALossOutlastsAnyOneDisk(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				want, day := s.loseEverywhere()
				lost, follower, _ := s.leader()
				if role == "follower" {
					lost = follower
				}
				s.mustOverride()
				s.awaitWhole(want, A, B, C)
				estimate := point{"meter0000", day[0].Times[3]}
				s.save(estimate.with(-1))
				want[estimate] = -1
				s.crash(A, B, C)
				s.wipe(lost)
				s.start(A, B, C)
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}

func TestAnOverrideOfDamageBringsBackNoReplacedValue(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, day := s.loseEverywhere() // so no purge of the day can end
		corrected := point{"meter0001", day[1].Times[3]}
		_, err := s.writers[0].Replace(s.t.Context(), []write.Series{corrected.with(-1)})
		s.must(err)
		time.Sleep(time.Second)
		s.flush(A, B, C)
		for i := range s.machines {
			files := s.files(i, "store/*.samples")
			s.damage(i, files[len(files)-1], 0, 1)
		}
		s.await("found", func() bool { return s.status(A).DamagedFiles == 2 })
		s.mustOverride()
		delete(want, corrected)
		s.awaitWhole(want, A, B, C)
	})
}

func TestADiskFromBeforeALossMendsNoPeerWithWhatWasGivenUp(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 20, 50)
		day[1:].addTo(want)
		s.save(day[1:2]...) // so that the lost series' number lies between others
		paths := s.sealDay(day, A, B, C)
		s.stop(C)
		old := s.backup(C)
		s.start(C)
		s.awaitReady(A, B, C)
		for i, path := range paths {
			s.damage(i, path, 10, 1)
		}
		s.awaitUnmendable()
		s.mustOverride()
		s.awaitWhole(want, A, B, C)

		// A loses the whole day, and can ask only C, which has yet to be refilled.
		end := s.impose(false, func(r route) bool {
			return r.method == wire.Snapshot || r.method == wire.Supply && r.to == s.machines[B].node
		})
		s.stop(C)
		s.restore(C, old)
		s.start(C)
		path := s.files(A, "store/*.samples")[0]
		s.damage(A, path, len(s.contents(A, path))-1, 1)
		time.Sleep(4 * scrub.MinRest)
		end()
		s.awaitWhole(want, A, B, C)
	})
}

func TestADiskFromBeforeALossIsRefilledThoughAPeerHasMetItsOtherDamage(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		want, day, other := values{}, newMeterDay(daysAgo(10), 20, 50), newMeterDay(daysAgo(9), 20, 50)
		day[1:].addTo(want)
		other.addTo(want)
		s.save(day[1:2]...) // so that the lost series' number lies between others
		paths := s.sealDay(day, A, B, C)
		otherPaths := s.sealDay(other, A, B, C)
		s.stop(C)
		old := s.backup(C)
		s.start(C)
		s.awaitReady(A, B, C)
		for i, path := range paths {
			s.damage(i, path, 10, 1)
		}
		s.awaitUnmendable()
		s.mustOverride()
		s.awaitWhole(want, A, B, C)

		// A asks C for a chunk that both have lost, before C has heard of the loss.
		end := s.impose(false, func(r route) bool {
			isForC := r.to == s.machines[C].node
			return r.method == wire.Raft && isForC || r.method == wire.Snapshot || r.method == wire.Supply && !isForC
		})
		s.stop(C)
		s.restore(C, old)
		s.damage(C, otherPaths[C], 10, 1)
		s.start(C)
		s.damage(A, otherPaths[A], 10, 1)
		time.Sleep(4 * scrub.MinRest)
		end()
		s.awaitWhole(want, A, B, C)
	})
}

func TestKeysThatAreDamagedEverywhereAreRebuiltFromThePostings(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 20, 5)
		day.addTo(want)
		s.sealDay(day, A, B, C)
		time.Sleep(time.Hour)
		for i := range s.machines {
			s.damage(i, s.files(i, "store/*.table")[0], 10, 1)
		}
		for i := range s.machines {
			s.await("found", func() bool { return s.live(i).damages.Load() > 0 })
		}
		s.awaitWhole(want, A, B, C)
	})
}

func TestAnOverrideGivesUpKeysThatNoReplicaHas(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		day := newMeterDay(daysAgo(10), 20, 5)
		s.sealDay(day, A, B, C)
		time.Sleep(time.Hour)
		for i := range s.machines {
			s.damage(i, s.files(i, "store/*.table")[0], 10, 500) // the keys and their postings
		}
		for i := range s.machines {
			s.await("said that it cannot be mended", func() bool { return strings.Contains(s.status(i).Waiting, "no peer can supply the keys") })
		}
		s.mustOverride()
		s.awaitWhole(values{}, A, B, C)
		want := values{x: 1}
		day[1:].addTo(want)
		s.save(append(day[1:], x.with(1))...)
		s.awaitWhole(want, A, B, C)
	})
}

// B takes only a sound copy, and its peers have none.
func TestAnOverrideGivesUpDamageBesideAnOldDiskThatNeedsARefill(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, third := range []int{A, B, C} {
		t.Run("the old disk is "+letter(third), func(t *testing.T) {
			inShard(t, options{limits: tinyLimits}, func(s *shard) {
				want, day, peers := values{x: 1}, newMeterDay(daysAgo(10), 20, 50), raft.Peers(third)
				s.save(x.with(1))
				s.expect(want, A, B, C)
				s.flush(A, B, C)
				s.stop(third)
				old := s.backup(third)
				s.start(third)
				s.awaitReady(A, B, C)
				paths := s.sealDay(day, A, B, C)
				day[1:].addTo(want)
				maps.Copy(want, s.fill("later", 60)) // so that no log holds the day
				s.flush(A, B, C)
				s.crash(third)
				s.restore(third, old)
				for _, i := range peers {
					s.damage(i, paths[i], 10, 1)
				}
				time.Sleep(2 * scrub.MinRest)
				s.start(third)
				time.Sleep(2 * scrub.MinRest)
				s.mustOverride()
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}
