package replica

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/write"
)

func TestAnOverrideOfLostKeysKeepsTheLogsNewSeriesAndIsCopiedAtOnce(t *testing.T) {
	t.Parallel()
	overrideLostKeys(t, values{x: 1, y: 2}, func(s *shard) { s.save(y.with(2)) })
}

func TestAnOverrideOfLostKeysKeepsALogOfReplacements(t *testing.T) {
	long.Only(t)
	t.Parallel()
	last := point{"last", y.time}
	overrideLostKeys(t, values{x: 1, y: 2, last: 3}, func(s *shard) {
		for _, sample := range []write.Series{y.with(666), last.with(3), y.with(2)} {
			_, err := s.writers[0].Replace(s.t.Context(), []write.Series{sample})
			s.must(err)
		}
	})
}

func overrideLostKeys(t *testing.T, want values, logTail func(*shard)) {
	inShard(t, options{}, func(s *shard) {
		s.sealDay(newMeterDay(daysAgo(10), 20, 5), A, B, C)
		for _, p := range []point{{"meter0000", daysAgo(10)}, x} { // only the first is sealed at once, and x's key takes the table to apply
			time.Sleep(3 * time.Second)
			_, err := s.writers[0].Replace(s.t.Context(), []write.Series{p.with(1)})
			s.must(err)
		}
		logTail(s)
		s.crash(A, B, C)
		for i := range s.machines {
			table := s.files(i, "store/*.table")[0]
			s.damage(i, table, 0, len(s.contents(i, table)))
		}
		s.start(A, B, C)
		for i := range s.machines {
			s.await("stuck", func() bool {
				return strings.Contains(s.status(i).Waiting, "no peer can supply the keys") && s.live(i).session.Load().applier.Failure() != nil
			})
		}
		s.mustOverride()
		if took := s.awaitReady(A, B, C); took > apply.MendTimeout/2 {
			s.t.Errorf("the replicas are ready after %v", took)
		}
		s.awaitWhole(want, A, B, C)
	})
}
