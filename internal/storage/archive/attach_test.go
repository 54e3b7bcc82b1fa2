package archive

import (
	"context"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

func TestADayIsLeftToBeWrittenIfALeaderHasYetToBeUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := topology.New(topology.Shape{Shards: 2, Tiers: []int{1}})
		day := catalog.Attachment{Day: catalog.Day{Tally: stream.Tally{Samples: 7}}}
		for old := range topology.Replicas + 1 {
			network := &loopback{func(_ context.Context, to *topology.Node, _ []byte) ([]byte, error) {
				if to.Replica < old {
					return nil, fault.New(fault.Unavailable, "nothing serves that here").Because(fault.Unserved)
				}
				return []byte("null"), nil
			}}
			counts, err := Attach(t.Context(), cluster, network, confirmed.Open(confirmed.Config{Network: new(loopback)}), withdrawal.Attempt{}, day)
			if isLeft := err == nil && counts == (catalog.Attached{Left: 7}); isLeft != (old > 0) {
				t.Errorf("with %d old replicas and no new leader, the answer is %+v, %v", old, counts, err)
			}
		}
	})
}
