package heal

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestADrainOfAnHeirNeedsASpare(t *testing.T) {
	knownbug.Expect(t, "the drain is accepted", func(t *testing.T) {
		f := newFleet(1, 3)
		f.Map.IsOpen = true
		if err := f.give(Grow(nil, 2)); err != nil || len(f.appoint()) != 1 {
			t.Fatalf("the growth does not begin: %v", err)
		}
		if f.give(Drain([]string{"spare-0"})) == nil {
			t.Error("the drain is accepted, though no spare is left")
		}
	})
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
	knownbug.Expect(t, "the dead heir keeps its seat", func(t *testing.T) {
		if !replaceTwoHeirs(t, 4) {
			t.Error("the dead heir keeps its seat, though three nodes are sound")
		}
	})
}
