package replica

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/write"
)

func TestTheScrubFindsReplicasWhoseSoundFilesDiffer(t *testing.T) {
	long.Only(t)
	// Two histories of one shard have the same indexes and series, and differ in one value.
	history := func(s *shard, value float64) {
		s.save(newMeterDay(daysAgo(10), 20, 50)...)
		s.save(point{"meter0007", daysAgo(9)}.with(value))
		time.Sleep(time.Second)
		s.flush(A, B, C)
	}
	other := map[string][]byte{}
	inShard(t, options{}, func(s *shard) {
		history(s, 2)
		for _, path := range s.files(B, "store/*") {
			other[path] = s.contents(B, path)
		}
	})
	inShard(t, options{}, func(s *shard) {
		history(s, 1)
		time.Sleep(10 * time.Minute)
		differs := func(i int) bool { return strings.Contains(s.status(i).Waiting, "differ") }
		if differs(A) || differs(B) || differs(C) {
			s.t.Fatalf("equal replicas are said to differ:\n%s", s.describe())
		}
		s.crash(B)
		s.must(s.machines[B].disk.RemoveAll("/data/store"))
		s.must(s.machines[B].disk.MkdirAll("/data/store", 0o750))
		for path, data := range other {
			f, err := s.machines[B].disk.Create(path, "")
			s.must(err)
			_, err = f.Write(data)
			s.must(err)
			s.must(f.Close())
		}
		s.machines[B].disk = survivors(s.machines[B].disk, 100, 0)
		s.start(B)
		s.await("B shows the other value", func() bool {
			shown := s.read(B, 0)
			return shown != nil && shown.values[point{"meter0007", daysAgo(9)}] == 2
		})
		s.await("seen by all", func() bool { return differs(A) && differs(B) && differs(C) })
		if waiting := s.status(A).Waiting; strings.Contains(waiting, s.machines[C].node.Name) {
			s.t.Errorf("A says %q", waiting)
		}

		s.wipe(B)
		s.start(B)
		s.awaitReady(B)
		s.await("forgotten by all", func() bool { return !differs(A) && !differs(B) && !differs(C) })
	})
}

func TestTheScrubSeesNoDifferenceInWritesAndEditsUnderWay(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{syncTime: 20 * time.Millisecond}, func(s *shard) {
		s.setMaxDelay(200 * time.Millisecond)
		for i, began := int64(0), time.Now(); time.Since(began) < 10*time.Minute; i++ {
			_, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", i}.with(1)})
			if i%3 == 0 && err == nil {
				_, _ = s.writers[0].Replace(s.t.Context(), []write.Series{point{"x", 0}.with(float64(i))})
			}
			for r := range s.machines {
				if waiting := s.status(r).Waiting; strings.Contains(waiting, "differ") {
					s.t.Fatalf("%s says %q", letter(r), waiting)
				}
			}
		}
		// Replacements that overlap put an edit between any two tallies, and leave the counts alike.
		var editors sync.WaitGroup
		for editor := range int64(4) {
			editors.Go(func() {
				for i, began := 0, time.Now(); time.Since(began) < 20*time.Minute; i++ {
					_, _ = s.writers[0].Replace(s.t.Context(), []write.Series{point{"x", editor}.with(float64(i))})
					if waiting := s.status(i % len(s.machines)).Waiting; strings.Contains(waiting, "differ") {
						s.t.Errorf("under replacements, a replica says %q", waiting)
						return
					}
				}
			})
		}
		editors.Wait()
		if n := s.count(scrub.TallyCall); n < 30 {
			s.t.Errorf("the replicas have compared only %d times", n)
		}
	})
}

// The three tallies of one comparison each see another value, and all the same count.
func TestTheScrubDoesNotCompareAcrossAnEdit(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(0))
		asker, asked := s.machines[A].node, make(chan struct{}, 1)
		deliver := s.impose(true, func(r route) bool {
			isTally := r.from == asker && r.method == scrub.TallyCall
			if isTally {
				flow.Signal(asked)
			}
			return isTally
		})
		answer := s.impose(true, func(r route) bool { return r.to == asker && r.method == "reply to "+scrub.TallyCall })
		<-asked
		for i, proceed := range []func(){deliver, answer} {
			value := float64(i + 1)
			_, err := s.writers[0].Replace(s.t.Context(), []write.Series{x.with(value)})
			s.must(err)
			s.expect(values{x: value}, A, B, C)
			proceed()
			time.Sleep(10 * time.Millisecond)
		}
		if differences := s.status(A).Differences; len(differences) > 0 {
			s.t.Errorf("the scrub has found %q", differences)
		}
	})
}

// largeDays returns once each replica has sealed about 35 MiB, which the scrub reads in five steps.
func (s *shard) largeDays() {
	for day := range 4 {
		for batch := range newMeterDay(daysAgo(10-day), 800, 1440).inBatches {
			s.save(batch...)
		}
	}
	time.Sleep(time.Second)
	s.flush(A, B, C)
	time.Sleep(time.Hour)
}

func (d meterDay) inBatches(yield func(meterDay) bool) { slices.Chunk(d, 20)(yield) }

func TestTheScrubGoesOnAfterARestart(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{memory: 64 << 20}, func(s *shard) {
		s.largeDays()
		var reads atomic.Int64
		s.machines[A].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".samples") {
				reads.Add(1)
			}
			return nil
		})
		for restarts := 0; ; restarts++ {
			s.stop(A)
			s.start(A)
			time.Sleep(2*scrub.Step + scrub.Step/2)
			if s.status(A).Checked != nil {
				if restarts == 0 {
					s.t.Fatal("the store is checked in one go")
				}
				return
			}
			if restarts == 5 {
				s.t.Fatalf("six runs of two steps have made %d reads, and finished no pass", reads.Load())
			}
		}
	})
}

func TestAReplicaRestsFarLongerThanItCompares(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{}, func(s *shard) {
		s.sealDay(newMeterDay(daysAgo(10), 20, 50), A, B, C)
		comparisonsInAnHour := func() int {
			before := s.count(scrub.TallyCall)
			time.Sleep(time.Hour)
			return s.count(scrub.TallyCall) - before
		}
		quick := comparisonsInAnHour()
		for _, m := range s.machines {
			m.faults.slow.Store(true) // each read of a tally takes a second
		}
		if slow := comparisonsInAnHour(); quick < 100 || slow == 0 || slow > 20 {
			s.t.Errorf("an hour had %d quick comparisons, and %d slow ones", quick, slow)
		}
	})
}
