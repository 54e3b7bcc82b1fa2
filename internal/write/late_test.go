package write

import (
	"context"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A call that reads files is slow by itself. It would pass for late, or else make the late ones look usual.
func TestResultsDoNotYieldToCallsThatReadFiles(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 2, 1))
		var areTimed []bool
		f.intercept = func(ctx context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
			_, isTimed := transport.WriteOf(ctx)
			reply, err := wire.ParseWriteReply(answer())
			if areTimed = append(areTimed, isTimed); len(areTimed) == 1 {
				reply.Refusals = batch.AppendDeferred(nil, 0)
			}
			return reply.Append(nil), err
		}
		f.mustSave(one(keyOf(0), 1, 1))
		if want := []bool{true, false}; !slices.Equal(areTimed, want) {
			t.Errorf("the calls count as writes: %v, want %v", areTimed, want)
		}
	})
}
