package heal

import (
	"testing"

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
