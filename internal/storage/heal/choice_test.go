package heal

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// cutOff has a node fail to get to its seat while something is decided.
func (f *fleet) cutOff(name string, decide func()) {
	f.Now = f.Now.Add(time.Hour)
	holds := f.Seen[name].Holds
	f.Seen[name] = Sighting{Holds: holds, FailedAt: f.Now, CutOffFor: time.Hour}
	decide()
	f.Seen[name] = Sighting{Holds: holds, FailedAt: f.Now}
}

func TestEachSpareIsTriedAsAnHeirBeforeOneIsTriedAgain(t *testing.T) {
	f := newGrowingFleet(1, 6, 6)
	if err := f.give(Grow(nil, 2)); err != nil {
		t.Fatal(err)
	}
	f.appoint()
	var tried []string
	for range 8 {
		heir := f.Map.Layout.Heirs[1][0]
		tried = append(tried, heir)
		f.cutOff(heir, func() { f.appoint() })
	}
	if len(slices.Compact(slices.Sorted(slices.Values(tried[:4])))) != 4 || !slices.Equal(tried[:4], tried[4:]) {
		t.Errorf("the seat goes to %v", tried)
	}
}

func TestAFormerLearnerThatHasFailedComesAfterASoundOne(t *testing.T) {
	for _, holds := range []topology.Seat{topology.NoSeat, {Replica: 2}} {
		f := newFleet(1, 2)
		f.lose(time.Hour, "storage-0-c")
		f.Seen["spare-0"] = Sighting{Holds: &topology.Seat{Replica: 2}, FailedAt: f.Now}
		f.Seen["spare-1"] = Sighting{Holds: &holds}
		expectSound := func() {
			if plan := f.Plan(); plan[0].Node != "spare-1" {
				t.Errorf("beside a sound spare that holds %v, the plan is %v", holds, plan)
			}
		}
		expectSound()
		f.learn("spare-0", "storage-0-c")
		f.cutOff("spare-0", expectSound)
	}
}

func TestAGrowthThatLacksASpareAlreadyStopsNoDrain(t *testing.T) {
	f := newFleet(1, 3)
	f.Map.IsOpen = true
	if err := f.give(Grow(nil, 2)); err != nil {
		t.Fatal(err)
	}
	if err := f.give(DrainDespite(f.file.Spares()[2:], []string{"storage-0-a"})); err != nil {
		t.Error(err)
	}
}
