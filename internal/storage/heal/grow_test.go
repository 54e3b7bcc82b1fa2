package heal

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
)

// newGrowingFleet puts the spares on so many machines in turn.
func newGrowingFleet(shards, spares, machines int) *fleet {
	f := newFleet(shards, spares)
	f.Map.IsOpen = true
	for i, spare := range f.file.Spares() {
		spare.Address, spare.Rack = fmt.Sprintf("new%d:%d", i%machines, 1+i), fmt.Sprint(i%machines%topology.Replicas)
	}
	return f
}

// appoint returns the shards that have got heirs.
func (f *fleet) appoint() []int {
	due := f.Appointments()
	for child, heirs := range due {
		f.Map.Appoint(f.file.Parent(child), child, heirs)
		for seat, name := range heirs {
			f.Seen[name] = Sighting{Holds: &topology.Seat{Shard: child, Replica: seat}}
		}
	}
	f.Topology = f.file.With(f.Map.Layout)
	return slices.Sorted(maps.Keys(due))
}

func (f *fleet) cutNext() {
	child := f.Topology.Shards
	cut := clustermap.Cut{Parent: f.file.Parent(child), Child: child, Heirs: f.Map.Layout.Heirs[child]}
	cut.In, cut.Birth.History.ID = f.Map.Rows[cut.Parent].Reseed.History.ID, logid.NewHistoryID(1)
	f.Map.Apply(clustermap.Update{Cut: &cut})
	f.Topology = f.file.With(f.Map.Layout)
}

func TestAGrowthIsRefusedBeforeAnyWork(t *testing.T) {
	for _, c := range []struct {
		spares, machines, silent, goal int
		refusal                        string
	}{
		{6, 3, 0, 4, ""},
		{6, 4, 0, 4, ""},
		{5, 5, 0, 4, "too few spares"},
		{6, 6, 1, 4, "too few spares"},
		{60, 2, 0, 3, "different machines"},
		{6, 3, 0, 1, "never joined"},
	} {
		f := newGrowingFleet(2, c.spares, c.machines)
		err := f.give(Grow(f.file.Spares()[:c.silent], c.goal))
		if begun := f.appoint(); (err == nil) != (c.refusal == "") || err != nil && (!strings.Contains(err.Error(), c.refusal) || begun != nil) {
			t.Errorf("%+v: %v, and copies for %v", c, err, begun)
		}
	}
}

func TestShardsAreCopiedInWavesToAllRacksWithEvenLeaders(t *testing.T) {
	for _, machines := range []int{3, 6, 12} {
		f := newGrowingFleet(2, 3*96, machines)
		if err := f.give(Grow(nil, 98)); err != nil {
			t.Fatal(err)
		}
		if first := f.appoint(); !slices.Equal(first, []int{2, 3}) {
			t.Errorf("the first copies are for %v", first)
		}
		for ; f.Topology.Shards < 98; f.appoint() {
			if copies, shards := len(f.Map.Layout.Heirs), f.Topology.Shards; copies == 0 || copies > max(4, shards/8) {
				t.Fatalf("%d shards of %d are copied at once", copies, shards)
			}
			f.cutNext()
		}
		leads := map[string]int{}
		for shard := 2; shard < 98; shard++ {
			r := f.Topology.Replicas(shard)
			if leads[r[leadership.Preferred(f.Topology, shard)].Host()]++; r[0].Rack == r[1].Rack || r[1].Rack == r[2].Rack || r[0].Rack == r[2].Rack {
				t.Errorf("shard %d has two replicas in a rack", shard)
			}
		}
		if most := slices.Max(slices.Collect(maps.Values(leads))); most > 96/machines+1 {
			t.Errorf("the new machines lead %v", leads)
		}
	}
}

func TestASilentHeirIsReplacedAndMayReturnToItsSeat(t *testing.T) {
	f := newGrowingFleet(1, 4, 4)
	if err := f.give(Grow(nil, 2)); err != nil {
		t.Fatal(err)
	}
	f.appoint()
	first := f.Map.Layout.Heirs[1]
	if f.Seen[first[1]] = (Sighting{SilentFor: DefaultAfter - time.Second}); f.appoint() != nil {
		t.Error("a reboot costs a copy")
	}
	f.Seen[first[1]] = Sighting{SilentFor: time.Hour}
	f.appoint()
	second := f.Map.Layout.Heirs[1]
	if second[0] != first[0] || second[1] == first[1] || second[2] != first[2] {
		t.Errorf("%v have become %v", first, second)
	}
	f.Seen[first[1]], f.Seen[second[1]] = f.Seen[second[1]], Sighting{} // which has no room
	if f.appoint(); f.Map.Layout.Heirs[1] != first {
		t.Errorf("%v have become %v", second, f.Map.Layout.Heirs[1])
	}
}
