package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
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

// confirmed returns the first writer's floors.
func (s *shard) confirmed() stream.Floors {
	return s.writers[0].Floors().For(s.topology.Placement(), s.topology.AllShards())
}

// standingFor returns what a replica tells a reader who knows that an entry is saved.
func (s *shard) standingFor(replica int, confirmed stream.Floors) (*stream.Standing, error) {
	req := stream.Request{Confirmed: confirmed, KnownEdit: stream.NoEditKnown}
	source, err := s.live(replica).Scan(s.t.Context(), stream.Scan{Request: req}, selector.Filter{})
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
			if _, err := s.standingFor(i, s.confirmed()); !errors.Is(err, errLacksConfirmed) {
				s.t.Errorf("a scan of %s gets %v", letter(i), err)
			}
		}
	})
}

func TestAQuietServerReadsAShardThatHasForgottenItsLeaps(t *testing.T) {
	long.Only(t)
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.restartAll(1)
		confirmed := stream.Floors{1: {0: stream.Entry(s.raftStatus(A).Commit)}}
		s.restartAll(manyRestarts)
		s.write("since", 200, A, B, C)
		s.dropLeaps(A, B, C)
		s.restartAll(1)
		_, err := s.standingFor(A, confirmed)
		s.must(err)
	})
}

func TestAWriterGoesOnAfterAnOverride(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.loseY()
		s.start(A, B, C)
		time.Sleep(noticeTime)
		s.mustOverride()
		s.awaitReady(A, B, C)
		if standing, err := s.standingFor(A, s.confirmed()); err != nil || standing.IsBehind {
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
			if standing, err := s.standingFor(i, s.confirmed()); err != nil || standing.IsBehind != (i == laggard) {
				s.t.Errorf("%s says %+v, %v", letter(i), standing, err)
			}
		}
	})
}

// goBackUnnoticed returns all three disks to where they were before some changes. The servers are silent while the replicas start.
func (s *shard) goBackUnnoticed(change func()) {
	a, b, c := s.backup(A), s.backup(B), s.backup(C)
	change()
	s.restore(A, a)
	s.restore(B, b)
	s.restore(C, c)
	s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
	s.start(A, B, C)
	s.awaitReady(A, B, C)
	time.Sleep(noticeTime)
}

func TestAWriterSendsNothingToANewLeaderThatLacksItsWrites(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		var former int
		s.goBackUnnoticed(func() { s.save(y.with(2)); former = s.leading() })
		s.stop(former)
		time.Sleep(time.Minute)
		before := s.raftStatus(s.leading()).Last
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(3)}); err == nil || s.raftStatus(s.leading()).Last != before {
			s.t.Errorf("a write gets %v, and takes the log from %v to %v", err, before, s.raftStatus(s.leading()).Last)
		}
	})
}

func TestALossThatOneServerShowsStopsAllUntilAnOverride(t *testing.T) {
	long.Only(t)
	inShard(t, options{writersRecord: true}, func(s *shard) {
		s.save(x.with(1))
		s.goBackUnnoticed(func() { s.save(y.with(2)); time.Sleep(noticeTime) })
		time.Sleep(time.Minute) // the server neither reads nor writes
		if _, err := s.writers[1].Write(s.t.Context(), []write.Series{y.with(3)}); err == nil || !strings.Contains(err.Error(), "has confirmed") {
			s.t.Errorf("another server's write gets %v", err)
		}
		for i := range raft.Size {
			if _, err := s.standingFor(i, nil); !errors.Is(err, errLacksConfirmed) || !s.status(i).Blocked {
				s.t.Errorf("another server's scan of %s gets %v", letter(i), err)
			}
		}
		s.mustOverride()
		time.Sleep(noticeTime)
		s.awaitReady(A, B, C)
		_, err := s.standingFor(A, s.confirmed())
		s.must(err)
		s.save(y.with(3))
	})
}

func TestAServerRemembersItsAttachments(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		s.save(x.with(1))
		day := s.publish(map[point]float64{{"old", daysAgo(5)}: 1}).Days[0]
		s.goBackUnnoticed(func() {
			_, err := s.attachDay(day)
			s.must(err)
		})
		if _, err := s.attachDay(day); err == nil || !strings.Contains(err.Error(), "has confirmed") {
			s.t.Errorf("another attachment gets %v", err)
		}
		if _, err := s.standingFor(A, s.confirmed()); !errors.Is(err, errLacksConfirmed) {
			s.t.Errorf("a scan gets %v", err)
		}
	})
}

func TestANewShardMustHoldWhatItsParentHadConfirmed(t *testing.T) {
	long.Only(t)
	for name, want := range map[string]error{"sound": nil, "lost": errLacksConfirmed} {
		t.Run(name, func(t *testing.T) {
			inFamily(t, func(f *family) {
				if want != nil {
					f.goBackUnnoticed(func() { f.saveMore() })
				}
				for range 10 { // so that the log is the longer one
					f.must(f.writers[1].Probe(f.t.Context()))
				}
				f.arm()()
				f.pass(time.Minute)
				for _, i := range f.heirs {
					source, err := f.live(i).Scan(f.t.Context(), stream.Scan{Request: stream.Request{Confirmed: f.confirmed(), Modulus: 2}}, selector.Filter{})
					if err == nil {
						source.Close()
					}
					if !errors.Is(err, want) {
						f.t.Errorf("a scan of %s gets %v", letter(i), err)
					}
				}
			})
		})
	}
}
