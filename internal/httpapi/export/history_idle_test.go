package export

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
)

// Nothing touches the history between its making and its timer. The race detector is the judge.
func TestAHistoryThatIsNeverUsedExpiresSafely(t *testing.T) {
	long.Only(t)
	t.Parallel()
	h := newHistory(flow.NewLedger(1<<20), nil)
	time.Sleep(historyTime + historyTime/4)
	if h.retire(); !h.isExpired() {
		t.Error("an empty history has not expired")
	}
}
