package replica

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/write"
)

func TestLiveWritesDoNotWaitForALateTwin(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		day := s.costlyDay()
		var twin sync.WaitGroup
		defer twin.Wait()
		for i := range 50 {
			twin.Go(func() { s.save(day[i*4:][:4]...) })
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			if took := s.save(point{"meter0000", daysAgo(0) + int64(i)}.with(1)); took >= 100*time.Millisecond {
				s.t.Errorf("a live write took %v, and a read of the disk takes 100 ms", took)
			}
		}
	})
}

func TestADeferredSampleBringsNoDeletedOneBack(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		day, live := s.costlyDay(), point{"live", daysAgo(0)}
		s.save(point{"live", 1}.with(1))
		var sender sync.WaitGroup
		sender.Go(func() { s.save(append(day[:60:60], live.with(1))...) })
		time.Sleep(500 * time.Millisecond)
		s.must(s.writers[1].Delete(s.t.Context(), deletion("live", live.time, live.time)))
		sender.Wait()
		for _, m := range s.machines {
			m.intercept(func(errorfs.Op) error { return nil })
		}
		if _, isBack := s.read(s.leading(), 0).values[live]; isBack {
			s.t.Error("a sample was saved a second time, behind its deletion")
		}
	})
}

// Two senders' requests may meet in one call, as the parts of this request do. A run with a gap takes more room than a whole one.
func TestACallWhoseItemsCutOneAnotherIsSaved(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		at := func(minute int) point { return point{"meter", daysAgo(1) + int64(minute)*time.Minute.Milliseconds()} }
		run := write.Series{Key: at(0).with(0).Key}
		for minute := range 200 {
			run.Append(at(minute).time, 1)
		}
		s.save(at(0).with(2))
		result, err := s.writers[0].Write(s.t.Context(), []write.Series{at(100).with(2), run})
		if err != nil || result.Saved != 199 || result.Refused != 2 {
			s.t.Fatalf("the write gets %v, %v", result, err)
		}
		if got := s.read(s.leading(), 0).values; len(got) != 200 || got[at(0)] != 2 || got[at(100)] != 2 || got[at(199)] != 1 {
			s.t.Errorf("the leader has %v", got)
		}
	})
}

func TestACutoffDuringAComparisonRefusesItsSamples(t *testing.T) {
	long.Only(t)
	inShard(t, options{tendEvery: time.Minute, retention: 10 * day}, func(s *shard) {
		saved := s.costlyDay()
		leader := s.leading()
		cutoff := s.storeOf(leader).Cutoff()
		time.Sleep(time.Until(time.UnixMilli(daysAgo(-1))) - 200*time.Millisecond)
		s.machines[leader].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".samples") && s.storeOf(leader).Cutoff() == cutoff {
				time.Sleep(time.Second)
			}
			return nil
		})
		defer s.startSender().stop() // so that the replicas hear of each other's clocks
		result, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"meter0000", saved[0].Times[0] + 1}.with(1)})
		if err != nil || result.Expired != 1 {
			s.t.Errorf("the write gets %v, %v", result, err)
		}
	})
}

func TestAShardLogsAcceptedCommandsOnlyFromVersion5On(t *testing.T) {
	for knows, want := range map[uint64]command.Kind{version4: command.Write, 0: command.Accepted} {
		inShard(t, options{knows: knows}, func(s *shard) {
			s.await("at its version", func() bool { return s.status(A).Version == cmp.Or(knows, newestVersion) })
			s.save(x.with(1))
			leader := s.live(s.leading()).session.Load()
			entries, err := eventloop.Ask(s.t.Context(), leader.Loop, func() func() []raft.Entry {
				return func() []raft.Entry { return leader.entries.Read(leader.entries.Base()+1, leader.entries.Commit()) }
			})
			if !slices.ContainsFunc(entries, func(e raft.Entry) bool { return command.KindOf(e.Command()) == want }) {
				s.t.Errorf("the log of version %d has %v, %v", knows, entries, err)
			}
		})
	}
}
