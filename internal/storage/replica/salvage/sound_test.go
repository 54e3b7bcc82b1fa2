package salvage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// accept logs samples for free times as a leader of version 5 does.
func (s *shard) accept(samples values) {
	cmd := s.prepare(samples, false)
	cmd[0] = byte(command.Accepted)
	s.append(cmd)
}

// withoutKeys returns a replica that has sealed the day, and has lost its table.
func (s *shard) withoutKeys() *replica {
	r := s.restart(s.replicaAt(1, 1))
	r.damage(r.files(".table")[0], 0, math.MaxInt)
	r.scrub()
	return r
}

func isOfTheFirstTable(p point) bool { return p.meter < at(meters, 0).meter }

// withAndWithoutCrashes runs a test whose salvages of lost keys are interrupted at random.
func withAndWithoutCrashes(t *testing.T, log func(*shard), isLost func(point) bool) {
	for n := range 30 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			inShard(t, func(s *shard) {
				log(s)
				seed, random := s.withoutKeys(), rand.New(rand.NewPCG(uint64(n), 0))
				for range n % 3 {
					seed = s.crashInASalvage(seed, nil, random)
				}
				seed.scrub()
				s.expect(s.salvage(seed, s.config(seed, newReplica(s.t))), isLost)
			})
		})
	}
}

func TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog(t *testing.T) {
	withAndWithoutCrashes(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(0, minute): 3, at(meters, 0): 1}, true)
		s.accept(values{at(meters+1, 0): 2, at(meters+2, 0): 3})
		s.delete(at(meters+1, 0))
		s.accept(values{at(1, 1): 4, at(meters, 1): 5, at(meters+1, 0): 6})
		s.write(values{at(meters, 1): 7}, true)
	}, isOfTheFirstTable)
}

func TestASalvageOfLostKeysKeepsTheReplacementsOfAnOlderLog(t *testing.T) {
	withAndWithoutCrashes(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(0, minute): 3}, true)
		s.write(values{at(meters, 0): 1}, true)
	}, isOfTheFirstTable)
}

func TestALostKeyThatSeemsNewPutsNoSampleInAnotherSeries(t *testing.T) {
	withAndWithoutCrashes(t, func(s *shard) {
		early := s.prepare(values{at(0, 1): 1}, false)
		s.writeDay()
		s.append(early)
		s.write(values{at(meters, 0): 2}, false)
		s.delete(at(5, 0)) // which is sealed at once
		s.write(values{at(meters, 2): 666}, true)
	}, func(point) bool { return true })
}

func TestADoubtAboutNumbersEndsWhenTheLogNamesTheLast(t *testing.T) {
	withAndWithoutCrashes(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(meters, 0): 1, at(meters+1, 0): 2}, false)
		s.write(values{at(meters, 1): 3, at(meters+1, 1): 4}, true)
		s.write(values{at(meters, 2): 5}, true)
	}, func(p point) bool { return isOfTheFirstTable(p) || p.time == 0 })
}

// The leaders of release fd531f7c logged most of their refusals, but not if they were deposed just after the write.
func TestASalvageSavesNoUnrecordedRefusalInALostChunk(t *testing.T) {
	for name, timeOf := range map[string]func(i int64) int64{
		"even":   func(i int64) int64 { return i * minute },
		"uneven": func(i int64) int64 { return i*minute + i*i%7 },
		// Its first time, its last time and its count are those of the even chunk.
		"even but for one sample": func(i int64) int64 { return i*minute + max(0, 1-(i-1)*(i-1)) },
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, func(s *shard) {
				saved := values{}
				for i := range int64(100) {
					saved[at(0, timeOf(i))] = math.Sqrt(float64(i))
				}
				s.write(saved, false)
				s.write(values{at(0, timeOf(1)): 666, at(0, 2): 7}, false)
				s.append(must(command.WithNumbers(command.Refused, 0, roaring64.New())))
				seed := s.restart(s.replicaAt(1, 1))
				seed.damage(seed.files(".samples")[0], 0.3, 1)
				s.expect(s.salvage(seed, s.config(seed)), func(point) bool { return true })
			})
		})
	}
}

// Each log ends with a write of version 4 that was refused for a sample which the loss of keys takes away.
func TestASalvageOfLostKeysSavesNoValueThatWasRefused(t *testing.T) {
	for name, log := range map[string]func(*shard){
		"it names the series by its lost key": func(s *shard) {
			raced := s.prepare(values{at(0, 0): 666}, false)
			s.writeDay()
			s.append(raced)
		},
		"it ends the doubt for which the saved value was dropped": func(s *shard) {
			s.writeDay()
			s.write(values{at(meters, 0): 1, at(meters+1, 0): 2}, false)
			s.write(values{at(meters, 1): 3}, false)
			s.write(values{at(meters, 1): 666, at(meters+1, 1): 4}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutCrashes(t, log, func(point) bool { return true })
		})
	}
}

func TestADoubtedReplacementLeavesNoReplacedValue(t *testing.T) {
	withAndWithoutCrashes(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(meters, 0): 666, at(meters+1, 0): 2}, true)
		s.write(values{at(meters, 0): 1}, true)
	}, func(point) bool { return true })
}

func TestAReplacementAfterALostEntryLeavesNoReplacedValue(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.append(nil)
		s.accept(values{at(0, 1): 2, at(meters, 0): 666})
		s.write(values{at(0, 0): 3, at(meters, 0): 1}, true)
		seed := s.replicaAt(1, 1)
		cfg := s.config(seed)
		cfg.Read = s.readWithout(2)
		s.expect(s.salvage(seed, cfg), func(p point) bool { return p == at(meters, 0) })
	})
}

// salvageWithoutThreeEntries loses a replacement, a deletion and a write. It returns what the seed shows, and the day before them.
func (s *shard) salvageWithoutThreeEntries() (got, before values) {
	s.writeDay()
	before = s.leader.shown()
	s.write(values{at(0, 0): 1}, true)
	s.delete(at(1, 0))
	s.accept(values{at(2, 1): 2, at(meters, 0): 3})
	s.accept(values{at(2, 2): 4, at(meters, 1): 5}) // it survives, but names the new series by a number that a lost entry gave

	seed := s.replicaAt(1, 1)
	cfg := s.config(seed)
	cfg.Read = s.readWithout(2, 3, 4)
	return s.salvage(seed, cfg), before // which requires that the store records the loss, so that reads warn of it
}

// Nothing tells what a lost entry was.
func TestAnOverrideOfDamageShowsNoReplacedOrDeletedValue(t *testing.T) {
	knownbug.Expect(t, "the seed shows", func(t *testing.T) {
		inShard(t, func(s *shard) {
			got, _ := s.salvageWithoutThreeEntries()
			s.expectNothingWrong(got, s.leader.shown())
		})
	})
}

func TestAnOverrideOfDamageKeepsTheSamplesOfASoundEntry(t *testing.T) {
	const dropped = "a sample of a sound entry is dropped"
	knownbug.Expect(t, dropped, func(t *testing.T) {
		inShard(t, func(s *shard) {
			if got, _ := s.salvageWithoutThreeEntries(); got[at(meters, 1)] != 5 {
				s.t.Error(dropped)
			}
		})
	})
}

func TestAnOverrideOfDamageChangesOnlyWhatLostEntriesTouched(t *testing.T) {
	inShard(t, func(s *shard) {
		got, before := s.salvageWithoutThreeEntries()
		want := s.leader.shown()
		for _, p := range []point{at(0, 0), at(1, 0), at(2, 1), at(meters, 0), at(meters, 1)} {
			if value, isShown := got[p]; isShown && !holds(before, p, value) && !holds(want, p, value) {
				s.t.Errorf("the seed shows %v for %v, which was never saved", value, p)
			}
			delete(got, p)
			delete(want, p)
		}
		if s.expectNothingWrong(got, want); len(got) != len(want) {
			s.t.Errorf("the seed shows %d other samples, and not %d", len(got), len(want))
		}
	})
}

func holds(samples values, p point, value float64) bool {
	saved, exists := samples[p]
	return exists && saved == value
}

func TestASalvageKeepsTheWritesAfterALostEntry(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.accept(values{at(meters, 0): 1})
		s.delete(at(0, 0))
		s.accept(values{at(0, 0): 2, at(1, 1): 3, at(meters+1, 0): 4})
		s.accept(values{at(meters, 1): 666})
		seed := s.replicaAt(1, 1)
		cfg := s.config(seed)
		cfg.Read = s.readWithout(2, 3)
		s.expect(s.salvage(seed, cfg), func(p point) bool { return p.meter == at(meters, 0).meter })
	})
}

// salvageAfterAMendAhead returns what is left of a day whose first chunk was mended with a replacement that is given up.
func (s *shard) salvageAfterAMendAhead(meanwhile func(*replica)) (got, all values) {
	s.writeDay()
	all = s.leader.shown()
	s.write(values{at(0, minute): 666}, true)
	seed, ahead := s.withoutFirstChunk(), s.replicaAt(2)
	seed.scrub()
	check(seed.Repair.Mend(s.t.Context(), repair.MendOptions{Peers: []repair.Peer{ahead}, PageBytes: 1 << 20}))
	seed, s.log = s.restart(seed), s.log[:1]
	meanwhile(seed)
	cfg := s.config(seed)
	cfg.Committed = 1
	got = s.salvage(seed, cfg)
	s.expectNothingWrong(got, all)
	return got, all
}

func TestASalvageThatUndoesAMendKeepsTheSoundChunks(t *testing.T) {
	inShard(t, func(s *shard) {
		got, want := s.salvageAfterAMendAhead(func(*replica) {})
		if maps.DeleteFunc(want, func(p point, _ float64) bool { return isInFirstChunk(p) }); !maps.Equal(got, want) {
			s.t.Errorf("the seed shows %d samples, and not %d", len(got), len(want))
		}
	})
}

func TestLaterDamageCostsAnUndoneMendNoOtherChunk(t *testing.T) {
	for suffix, lostChunks := range map[string]int{".samples": 2, ".table": 1} {
		t.Run(suffix, func(t *testing.T) {
			inShard(t, func(s *shard) {
				got, all := s.salvageAfterAMendAhead(func(r *replica) { r.damage(r.files(suffix)[0], 0.2, 1) })
				if len(got) != len(all)-lostChunks*minutes {
					s.t.Errorf("the seed shows %d samples of %d", len(got), len(all))
				}
			})
		})
	}
}

// A segment with replacements is damaged and mended once or twice from peers that are ahead, which are then lost.
func TestRandomUndoneMendsShowNoWrongValue(t *testing.T) {
	for n := range *seeds {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			inShard(t, func(s *shard) {
				random := rand.New(rand.NewPCG(n, 1))
				s.editAtRandom(random)
				applied := 1 + random.Uint64N(s.last()-1)
				last := applied + random.Uint64N(s.last()-applied)
				seed, want := s.replicaAt(applied, 1, 1+random.Uint64N(applied), 1+random.Uint64N(applied)), s.replicaAt(last).shown()
				for _, reach := range []uint64{applied + random.Uint64N(s.last()-applied), s.last()} {
					names := seed.files(".samples")
					seed.damage(names[random.IntN(len(names))], random.Float64()*random.Float64()*random.Float64(), 1)
					seed.scrub()
					check(seed.Repair.Mend(s.t.Context(), repair.MendOptions{Peers: []repair.Peer{s.replicaAt(reach)}, PageBytes: 1 << 10}))
				}
				s.log = s.log[:last]
				for range random.IntN(3) {
					seed = s.crashInASalvage(seed, nil, random)
				}
				seed.scrub()
				s.expectNothingWrong(s.salvage(seed, s.config(seed)), want)
			})
		})
	}
}
