package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/write"
)

// A damagedAdoption is a shard in which only C has a disk. A mend has taken its store beyond its log,
// and that log repeats a reading of a meter whose chunk C cannot read.
type damagedAdoption struct {
	*shard
	// saved is all that was, and readable what C has of it.
	saved, readable values
	// partial and whole are copies of B's disk, with the first readings of that meter and with all.
	partial, whole *vfs.MemFS
}

func (s *shard) damageAnAdoption() *damagedAdoption {
	a := &damagedAdoption{shard: s, saved: values{x: -1}}
	first := s.sealDay(meterDay{x.with(1)}, A, B, C)[C]
	day := newMeterDay(daysAgo(10), 20, 50)
	day.addTo(a.saved)
	s.save(write.Series{Key: day[0].Key, Samples: day[0].Between(day[0].Times[0], day[0].Times[9])})
	time.Sleep(time.Second)
	s.flush(B)
	a.partial = s.backup(B)
	second := s.sealDay(day, A, B, C)[C]
	a.whole = s.backup(B)
	repeated := point{"meter0000", day[0].Times[30]}
	s.save(repeated.with(a.saved[repeated]))
	time.Sleep(time.Second)

	node := s.machines[C].node
	heal := s.impose(false, func(r route) bool { return strings.HasSuffix(r.method, wire.Raft) && r.to == node })
	_, err := s.writers[0].Replace(s.t.Context(), []write.Series{x.with(-1)})
	s.must(err)
	s.damage(C, first, 10, 1)
	s.await("mended", func() bool { s.read(C, 0); return s.storeOf(C).Mended() > s.storeOf(C).Applied() })
	s.crash(A, B, C)
	heal()
	s.wipe(A, B)
	s.damage(C, second, 10, 1)
	a.readable = maps.Clone(a.saved)
	maps.DeleteFunc(a.readable, func(p point, _ float64) bool { return p.series == repeated.series && p != repeated })
	return a
}

// adopt starts some replicas, of which C is the last, and overrides their waits.
func (a *damagedAdoption) adopt(replicas ...int) {
	a.start(replicas...)
	a.override(C)
	for _, i := range replicas[:len(replicas)-1] {
		_, err := a.live(i).override(a.topology.Tier(1)[0], wire.OverrideRequest{})
		a.must(err)
	}
	time.Sleep(2 * apply.MendTimeout)
}

func (a *damagedAdoption) overrideDamage() (isTaken bool) {
	reply, err := a.live(C).override(a.topology.Tier(1)[0], wire.OverrideRequest{})
	a.must(err)
	time.Sleep(2 * apply.MendTimeout)
	return reply.Taken
}

func (a *damagedAdoption) requireRecovery(want values, replicas ...int) {
	a.t.Helper()
	a.awaitWhole(want, replicas...)
	maps.Copy(want, a.fill("fresh", 3))
	a.expect(want, replicas...)
}

func TestASecondOverrideGivesUpTheDamageInTheWayOfAnAdoption(t *testing.T) {
	for name, replicas := range map[string][]int{"two empty disks": {A, B, C}, "one is gone": {B, C}} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{preferred: new(A)}, func(s *shard) {
				a := s.damageAnAdoption()
				a.adopt(replicas...)
				if status := s.status(C); !strings.Contains(status.Unmendable, "meter0000") {
					s.t.Fatalf("nobody has given up the samples, and C says %+v", status)
				}
				if !a.overrideDamage() {
					s.t.Fatalf("the override is not taken: %s", s.describe())
				}
				a.requireRecovery(a.readable, replicas...)
				if !slices.Contains(replicas, A) {
					s.start(A)
					s.awaitWhole(a.readable, A)
				}
			})
		})
	}
}

func TestAnAdoptionTakesWhatAnOldDiskStillHas(t *testing.T) {
	t.Run("all", func(t *testing.T) {
		inShard(t, options{preferred: new(A)}, func(s *shard) {
			a := s.damageAnAdoption()
			s.restore(B, a.whole)
			a.adopt(A, B, C)
			a.requireRecovery(a.saved, A, B, C)
		})
	})
	t.Run("some", func(t *testing.T) {
		inShard(t, options{preferred: new(A)}, func(s *shard) {
			a := s.damageAnAdoption()
			s.restore(B, a.partial)
			a.adopt(A, B, C)
			a.overrideDamage()
			for _, t := range newMeterDay(daysAgo(10), 20, 50)[0].Times[:10] {
				a.readable[point{"meter0000", t}] = a.saved[point{"meter0000", t}]
			}
			a.requireRecovery(a.readable, A, B, C)
		})
	})
	t.Run("its answers are lost", func(t *testing.T) {
		inShard(t, options{preferred: new(A)}, func(s *shard) {
			a := s.damageAnAdoption()
			s.restore(B, a.whole)
			heal := s.impose(false, func(r route) bool { return r.to == s.machines[B].node && r.method == wire.Supply })
			a.adopt(A, B, C)
			if a.overrideDamage() {
				s.t.Error("the override is taken")
			}
			heal()
			a.requireRecovery(a.saved, A, B, C)
		})
	})
}
