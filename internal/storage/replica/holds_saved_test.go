package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// loseY leaves all replicas down, on disks that lack a write which the first writer has confirmed.
func (s *shard) loseY() (leader int) {
	s.save(x.with(1))
	time.Sleep(time.Minute)
	a, b, c := s.backup(A), s.backup(B), s.backup(C)
	s.save(y.with(2))
	leader = s.leading()
	s.restore(A, a)
	s.restore(B, b)
	s.restore(C, c)
	return leader
}

// standingFor returns what a replica tells a reader who knows that an entry is saved.
func (s *shard) standingFor(replica int, confirmed map[int]stream.Entry) (*stream.Standing, error) {
	req := stream.Request{Confirmed: confirmed, KnownEdit: stream.NoEditKnown}
	source, err := s.live(replica).Scan(s.t.Context(), req, selector.Filter{})
	if err != nil {
		return nil, err
	}
	defer source.Close()
	record, err := source.Next()
	s.must(err)
	return record.Standing(), nil
}

func TestAWriterConfirmsNothingInAHistoryThatLacksItsWrites(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		leader := s.loseY()
		s.impose(false, func(r route) bool { return r.method == wire.LastSaved }) // it is silent while they start
		s.start(A, B, C)
		for time.Sleep(time.Minute); s.leading() != leader; time.Sleep(time.Minute) { // so that the writer's route looks good
			other := s.leading()
			s.stop(other)
			s.start(other)
		}
		for _, sample := range []write.Series{x.with(1), y.with(3)} {
			if _, err := s.writers[0].Write(s.t.Context(), []write.Series{sample}); err == nil || !strings.Contains(err.Error(), "has confirmed") {
				s.t.Errorf("a write gets %v", err)
			}
		}
		for i := range raft.Size {
			if _, err := s.standingFor(i, s.writers[0].Confirmed([]int{0})); !errors.Is(err, errLacksConfirmed) {
				s.t.Errorf("a scan of %s gets %v", letter(i), err)
			}
		}
	})
}

func TestAQuietServerReadsAShardThatHasForgottenItsLeaps(t *testing.T) {
	knownbug.Expect(t, "has gone on without writes", func(t *testing.T) {
		inStory(t, options{limits: tinyLimits}, func(s *story) {
			s.restartAll(1)
			confirmed := map[int]stream.Entry{0: stream.Entry(s.raftStatus(A).Commit)}
			s.restartAll(manyRestarts)
			s.write("since", 200, A, B, C)
			s.dropLeaps(A, B, C)
			s.restartAll(1)
			_, err := s.standingFor(A, confirmed)
			s.must(err)
		})
	})
}

func TestAWriterGoesOnAfterAnOverride(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.loseY()
		s.start(A, B, C)
		time.Sleep(noticeTime)
		s.mustOverride()
		s.awaitReady(A, B, C)
		if standing, err := s.standingFor(A, s.writers[0].Confirmed([]int{0})); err != nil || standing.IsBehind {
			s.t.Errorf("a scan gets %+v, %v", standing, err)
		}
		s.save(y.with(3))
	})
}

func TestAReplicaSaysThatItIsBehindWhatWasConfirmed(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		time.Sleep(time.Minute)
		_, _, laggard := s.leader()
		s.freeze(laggard)
		s.save(y.with(2))
		for i := range raft.Size {
			if standing, err := s.standingFor(i, s.writers[0].Confirmed([]int{0})); err != nil || standing.IsBehind != (i == laggard) {
				s.t.Errorf("%s says %+v, %v", letter(i), standing, err)
			}
		}
	})
}
