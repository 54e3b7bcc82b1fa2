package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

func TestHeirsOfAnIdleShardCanChangeSeats(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		one, other := f.heirs[0], f.heirs[1]
		from, to := f.seatOf(one), f.seatOf(other)
		_, err := f.spreader(0).Give(f.t.Context(), f.roots[0], func(_ *topology.Topology, m *clustermap.Map) error {
			names := m.Layout.Heirs[1]
			names[from.Replica], names[to.Replica] = names[to.Replica], names[from.Replica]
			m.Appoint(0, 1, names)
			return nil
		})
		f.must(err)
		f.awaitMoves("swapped", func() bool { return f.seatOf(one) == to && f.seatOf(other) == from })
		letCut()
		f.expectHalves()
	})
}

// askToChangeSeat has an heir ask as if the map had given it the next seat.
func (f *family) askToChangeSeat(machine int) error {
	next := topology.Seat{Shard: 1, Replica: (f.seatOf(machine).Replica + 1) % topology.Replicas}
	return mayAbandon(f.t.Context(), f.live(machine).session.Load(), next)
}

func TestAnHeirKeepsItsSeatForACutThatIsUnderWay(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		leader := f.live(f.awaitPause(f.arm())).session.Load()
		before := leader.view.Load().Last
		letCommit := f.block(wire.Raft)
		f.awaitMoment("appended", func() bool { return leader.view.Load().Last != before })
		time.AfterFunc(200*time.Millisecond, letCommit)
		if f.askToChangeSeat(f.heirs[0]) == nil {
			f.t.Error("it may give up a copy on which the cut counts")
		}
		f.expectHalves()
	})
}

func TestNoCutCountsOnAnHeirThatHasResigned(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFamily(t, func(f *family) {
		letCut := f.arm()
		f.must(f.askToChangeSeat(f.heirs[0]))
		letCut()
		if f.pass(10 * time.Second); f.isCut(A) {
			f.t.Error("the shard is cut")
		}
	})
}
