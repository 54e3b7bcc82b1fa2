package heal

import (
	"testing"
	"time"
)

func TestADrainOfAnHeirNeedsASpare(t *testing.T) {
	for spares, isAccepted := range map[int]bool{3: false, 4: true} {
		f := newFleet(1, spares)
		f.Map.IsOpen = true
		if err := f.give(Grow(nil, 2)); err != nil || len(f.appoint()) != 1 {
			t.Fatalf("the growth does not begin: %v", err)
		}
		if err := f.give(Drain([]string{"spare-0"})); (err == nil) != isAccepted {
			t.Errorf("with %d spares, the drain gives %v", spares, err)
		}
		if f.give(Drain([]string{"storage-0-a"})) == nil {
			t.Errorf("with %d spares, a voter is promised the heir's successor", spares)
		}
	}
}

func TestAGrowthLeavesADrainItsSpare(t *testing.T) {
	for spares, isAccepted := range map[int]bool{3: false, 4: true} {
		f := newFleet(1, spares)
		f.Map.IsOpen = true
		if err := f.give(Drain([]string{"storage-0-a"})); err != nil {
			t.Fatal(err)
		}
		if err := f.give(Grow(nil, 2)); (err == nil) != isAccepted {
			t.Errorf("with %d spares, the growth gives %v", spares, err)
		}
	}
}

// replaceTwoHeirs drains one until it is replaced, and then lets another die. It reports whether that is replaced too.
func replaceTwoHeirs(t *testing.T, spares int) bool {
	t.Helper()
	f := newGrowingFleet(1, spares, spares)
	order := func(o Order) {
		if err := f.give(o); err != nil {
			t.Fatal(err)
		}
		f.appoint()
	}
	order(Grow(nil, 2))
	first := f.Map.Layout.Heirs[1]
	order(Drain(first[1:2]))
	order(Undrain(first[1:2]))
	f.Seen[first[0]] = Sighting{SilentFor: time.Hour}
	f.appoint()
	return f.Map.Layout.Heirs[1][0] != first[0]
}

func TestTwoMoreSparesReplaceTwoHeirs(t *testing.T) {
	if !replaceTwoHeirs(t, 5) {
		t.Error("the dead heir keeps its seat")
	}
}

func TestAReplacedHeirCanTakeAnotherSeat(t *testing.T) {
	if !replaceTwoHeirs(t, 4) {
		t.Error("the dead heir keeps its seat, though three nodes are sound")
	}
}

func TestADrainLeavesAGrowthTheSparesOfItsLaterSplits(t *testing.T) {
	for _, drained := range []string{"storage-0-a", "spare-0", "spare-5"} {
		for spares, isAccepted := range map[int]bool{6: false, 7: true} {
			f := newFleet(1, spares)
			f.Map.IsOpen = true
			if err := f.give(Grow(nil, 3)); err != nil || len(f.appoint()) != 1 {
				t.Fatalf("the growth does not begin: %v", err)
			}
			voters := f.Topology.Replicas(0) // a query server calls only spares, and lists all others as silent
			if err := f.give(DrainDespite(voters[:], []string{drained})); (err == nil) != isAccepted {
				t.Errorf("with %d spares, the drain of %s gives %v", spares, drained, err)
			}
		}
	}
}
