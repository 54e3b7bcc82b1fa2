package remote

import (
	"context"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestParkedBatchesLeaveRoomForASmallRead(t *testing.T) {
	const refused = "a read of one block is refused"
	knownbug.Expect(t, refused, func(t *testing.T) {
		const blockBytes = 64 << 10
		client := NewClient(func(context.Context, string, []byte, int64) error { return nil }, flow.NewStorageLedger(64<<20), 1)
		fetch := func(blocks int64) error {
			b := client.Batch()
			t.Cleanup(b.Close)
			b.Plan()
			for i := range blocks {
				_, _ = b.Read(Block{Object: Object{"day", 1 << 30}, Offset: i * blockBytes, Size: blockBytes}) // it is not there yet
			}
			return b.Fetch()
		}
		for range 50 {
			_ = fetch(1000) // a large read may be refused
		}
		if err := fetch(1); err != nil {
			t.Errorf("%s: %v", refused, err)
		}
	})
}
