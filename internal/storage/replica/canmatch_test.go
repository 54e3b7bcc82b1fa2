package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// rulesOut asks a replica for the series of a name.
func (s *shard) rulesOut(replica int, name string, confirmed stream.Floors) (bool, error) {
	terms, _ := selector.Selector{{Name: "__name__", Value: name}}.Terms()
	reply, err := s.live(replica).CanMatch(s.t.Context(), wire.MatchRequest{Selectors: 1, Terms: terms, Confirmed: confirmed})
	return err == nil && !reply.Matches.Has(0), err
}

func TestNoTwoReplicasRuleOutASavedSeries(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		count := func(name string) (denials int) {
			for replica := range raft.Size {
				if isOut, _ := s.rulesOut(replica, name, nil); isOut {
					denials++
				}
			}
			return denials
		}
		s.awaitReady(A, B, C)
		if denials := count("absent"); denials != raft.Size {
			s.t.Errorf("%d replicas rule out a series that was never written", denials)
		}
		for i := range 60 {
			switch i % 20 {
			case 5:
				s.isolate(i / 20)
			case 10:
				s.healAll()
			case 15:
				s.flush(A, B, C)
			}
			p := point{fmt.Sprint("new", i), daysAgo(0)}
			if s.save(p.with(1)); count(p.series) > 1 {
				s.t.Fatalf("broken promise: two replicas rule out %s", p.series)
			}
		}
	})
}

func TestAStoreThatIsBehindItsLogRulesNothingOut(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		_, stuck, _ := s.leader()
		s.machines[stuck].stickStore()
		defer s.machines[stuck].resume()
		session, name := s.live(stuck).session.Load(), ""
		for i := 0; session.store.Load().Applied() >= session.view.Load().Commit.Index; i++ { // until its memtables are full
			name = fmt.Sprint(i, strings.Repeat("long", 2000))
			s.save(point{name, daysAgo(0)}.with(1))
			time.Sleep(time.Second)
		}
		if isOut, _ := s.rulesOut(stuck, name, nil); isOut {
			s.t.Error("broken promise: a replica rules out a series that it knows to be committed")
		}
	})
}

func TestAReplicaThatHasLostAConfirmedWriteRulesNothingOut(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.loseY()
		s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		s.leader()
		if _, err := s.rulesOut(A, y.series, s.confirmed()); !errors.Is(err, errLacksConfirmed) {
			s.t.Errorf("the replica answers with %v", err)
		}
	})
}

func TestAReplicaThatIsCutRulesNothingOutOfTheWholeShard(t *testing.T) {
	inFamily(t, func(f *family) {
		f.arm()()
		f.await("cut", func() bool { return f.isCut(A) })
		if _, err := f.rulesOut(A, "absent", nil); fault.ReasonOf(err) != fault.Split {
			f.t.Errorf("the replica answers with %v", err)
		}
	})
}
