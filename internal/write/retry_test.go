package write

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An unanswered attempt carries two requests whole. The repeat must add the first one's
// keys, and so has room for only a part of the second. The rest is still a repeat.
func TestTheRestOfACutRetryDoesNotUndoADeletion(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		const known, unknown = 200, 20
		f.mustSave(scrape(0, known, 1, 1)...)
		f.limitCalls(8 << 10)
		calls := 0
		f.intercept = func(_ context.Context, _ *topology.Node, answer func() []byte) ([]byte, error) {
			time.Sleep(commitTime)
			switch calls++; calls {
			case 2: // both requests, while they wait behind the first call
				return nil, fault.New(fault.Unavailable, "the link broke")
			case 4: // with the keys
				defer f.change(0, func(s *fakeShard) { s.lastEdit.Index++ })
			}
			return answer(), nil
		}
		var writes sync.WaitGroup
		var err error
		writes.Go(func() { f.mustSave(one(keyOf(0), 2, 1)) })
		synctest.Wait()
		writes.Go(func() { f.mustSave(scrape(known, unknown, 3, 1)...) })
		synctest.Wait()
		writes.Go(func() { _, err = f.Write(f.t.Context(), scrape(0, known, 3, 1)) })
		writes.Wait()

		_, first := f.held(keyOf(0), 3)
		if _, last := f.held(keyOf(known-1), 3); !first || last || !fault.Is(err, fault.Unavailable) {
			t.Errorf("the first sample is saved: %t; the last, after an edit: %t; the error is %v", first, last, err)
		}
	})
}
