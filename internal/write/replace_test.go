package write

import (
	"context"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Each part of a replacement is an edit, which the next part must not take for another client's.
func TestALargeReplacementGoesOnAfterAnAttemptThatWasLost(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		const n = 1000
		f.mustSave(scrape(0, n, 1, 1)...)
		f.limitCalls(8 << 10)
		calls := 0
		f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
			if calls++; calls == 1 {
				return nil, fault.New(fault.Unavailable, "the link broke")
			}
			return answer(), nil
		}
		_, err := f.Replace(f.t.Context(), scrape(0, n, 1, 2))
		if value, _ := f.held(keyOf(n-1), 1); err != nil || value != 2 || calls < 3 {
			t.Errorf("after %d calls the last value is %v, and the error %v", calls, value, err)
		}
	})
}
