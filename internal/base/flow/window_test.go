package flow_test

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestASmoothWindowGrantsOneSmallFrameAtATime(t *testing.T) {
	account, now := flow.NewAccount(flow.NewLedger(1<<30).Empty(flow.Pinned)), time.Unix(0, 0)
	limits := flow.WindowLimits{Floor: 64 << 10, Max: 4 << 20, MaxFrame: flow.MaxBuffer, Horizon: time.Second, Siblings: 1}
	window, last, err := flow.NewWindow(account, limits, now)
	if err != nil {
		t.Fatal(err)
	}
	window.Grant = func(g flow.Grant) { last = g }
	for _, smooth := range []bool{false, true, false} {
		window.Smooth = smooth
		for range 1000 {
			window.Consume(last.Frame, false, now)
		}
		if isSmall := last.Frame == flow.SmoothFrame && last.Bytes == last.Frame; isSmall != smooth {
			t.Errorf("with Smooth %t, a grant is %+v", smooth, last)
		}
	}
}
