package export

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
)

func TestAHistoryKeepsTheLastFramesThatFitAndThenLetsGo(t *testing.T) {
	for allowed, wantKept := range map[int64]int{100 << 20: 5, 2 << 20: 2, 1000: 0} {
		synctest.Test(t, func(t *testing.T) {
			ledger, allowance := flow.NewLedger(1<<30), semaphore.NewWeighted(allowed)
			h := newHistory(ledger, allowance)
			payload := func(sequence uint64) []byte { return bytes.Repeat([]byte{byte(sequence)}, flow.MaxBuffer) }
			kept := func() (n int) {
				for sequence := range uint64(10) {
					dst := flow.NewBuffer(flow.MaxBuffer)
					if _, ok := h.find(9-sequence, dst); ok && bytes.Equal(dst.Bytes, payload(9-sequence)) {
						n++
					}
				}
				if reserved := ledger.Reserved(); reserved != int64(n*flow.MaxBuffer) {
					t.Errorf("%d frames are kept, on %d bytes", n, reserved)
				}
				return n
			}
			for sequence := range uint64(10) {
				h.release()
				buffer := flow.NewBuffer(flow.MaxBuffer)
				buffer.Bytes = append(buffer.Bytes, payload(sequence)...)
				h.keep(frame{kind: native.Records, sequence: sequence, payload: buffer.Bytes, records: buffer})
				buffer.Release()
			}
			if n := kept(); n != wantKept {
				t.Errorf("with %d bytes allowed, %d frames are kept", allowed, n)
			}
			time.Sleep(2 * historyTime) // the last write is stuck
			if n := kept(); n != min(wantKept, 1) {
				t.Errorf("%d frames are kept during a long write", n)
			}
			h.release()
			time.Sleep(2 * historyTime)
			if n := kept(); n != 0 || !allowance.TryAcquire(allowed) {
				t.Errorf("%d frames are kept for good, or their allowance is", n)
			}
		})
	}
}
