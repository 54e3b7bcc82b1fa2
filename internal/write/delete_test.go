package write

import (
	"context"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestADeletionThatSomeShardsRefuseSaysThatOthersHaveSavedIt(t *testing.T) {
	for _, refusing := range [][]int{{0}, {1}, {0, 1}} {
		withCluster(t, 2, func(f *fakeCluster) {
			f.intercept = func(_ context.Context, to *topology.Node, answer func() []byte) ([]byte, error) {
				if slices.Contains(refusing, to.Shard) {
					return nil, fault.New(fault.BadRequest, "too costly")
				}
				return answer(), nil
			}
			err := fault.From(f.Delete(f.t.Context(), wire.Deletion{Selectors: []selector.Selector{{}}}))
			isPartial := len(refusing) == 1
			if err.Code != fault.BadRequest || strings.Contains(err.Message, "the others have") != isPartial ||
				isPartial && !slices.Equal(err.Shards, refusing) {
				t.Errorf("shards %v refuse, and the error is %+v", refusing, *err)
			}
		})
	}
}
