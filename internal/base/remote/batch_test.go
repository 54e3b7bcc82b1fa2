package remote

import (
	"context"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const blockBytes = 64 << 10

func newTestClient() *Client {
	return NewClient(func(context.Context, string, []byte, int64) error { return nil }, flow.NewStorageLedger(64<<20), 1)
}

// fetch plans so many blocks in a batch that stays open.
func fetch(t *testing.T, client *Client, blocks int64) error {
	b := client.Batch()
	t.Cleanup(b.Close)
	b.Plan()
	for i := range blocks {
		_, _ = b.Read(Block{Object: Object{"day", 1 << 30}, Offset: i * blockBytes, Size: blockBytes}) // it is not there yet
	}
	return b.Fetch()
}

func TestParkedBatchesLeaveRoomForASmallRead(t *testing.T) {
	client := newTestClient()
	for range 50 {
		_ = fetch(t, client, 1000) // a large read may be refused
	}
	if err := fetch(t, client, 1); err != nil {
		t.Errorf("a read of one block is refused: %v", err)
	}
}

func TestABlockIsFetchedWhileStreamsHoldAllCommonMemory(t *testing.T) {
	client := newTestClient()
	client.ledger.Charge(flow.Large, client.ledger.Free(flow.Large))
	if err := fetch(t, client, 10); err != nil {
		t.Errorf("it is refused: %v", err)
	}
}
