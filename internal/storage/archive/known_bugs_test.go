package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A networkWithAKeeper has a spare that has set a store aside, which reads the list "old".
type networkWithAKeeper struct{ partlyOffNetwork }

func (n networkWithAKeeper) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if to.IsSpare() && method == overriddenCall && !n.isOff(to) {
		return []byte(`{"Lists":["old"]}`), nil
	}
	return n.partlyOffNetwork.Call(ctx, to, method, request)
}

func TestAStoppedSpareStillHoldsWhatItsOverriddenDiskReads(t *testing.T) {
	knownbug.Expect(t, "with the spare stopped: true", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster := topology.New(topology.Shape{Shards: 1, Spares: 1, Tiers: []int{1}})
			for _, isStopped := range []bool{false, true} {
				network := networkWithAKeeper{partlyOffNetwork{func(n *topology.Node) bool { return isStopped && n.IsSpare() }}}
				if lists, err := Held(t.Context(), cluster, network); err == nil && !slices.Contains(lists, "old") {
					t.Fatalf("only %q are held, with the spare stopped: %v", lists, isStopped)
				}
			}
		})
	})
}
