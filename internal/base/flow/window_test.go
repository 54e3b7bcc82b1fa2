package flow_test

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestAWindowThatReadsAheadGrantsHalvesInLargeFramesHoweverSlowItsReaderIs(t *testing.T) {
	const size, frame = 512 << 10, 128 << 10
	account, now := flow.NewAccount(flow.NewLedger(1<<30).Empty(flow.Large)), time.Unix(0, 0)
	limits := flow.WindowLimits{Floor: size, Max: 4 << 20, MaxFrame: frame, Horizon: time.Second, Siblings: 1, ReadsAhead: true}
	window, first, err := flow.NewWindow(account, limits, now)
	if want := (flow.Grant{Bytes: size, Frame: frame}); err != nil || first != want {
		t.Fatalf("the first grant is %+v, %v; want %+v", first, err, want)
	}
	var grants []flow.Grant
	window.Grant = func(g flow.Grant) { grants = append(grants, g) }
	for range 10 {
		now = now.Add(time.Minute)
		window.Consume(frame, true, now)
	}
	if want := slices.Repeat([]flow.Grant{{Bytes: size / 2, Frame: frame}}, 5); !slices.Equal(grants, want) {
		t.Errorf("ten frames brought the grants %+v, want %+v", grants, want)
	}
}

func TestAWindowThatReadsAheadAsksForFramesOfHalfItsSize(t *testing.T) {
	const size = 128 << 10
	account := flow.NewAccount(flow.NewLedger(1 << 30).Empty(flow.Large))
	limits := flow.WindowLimits{Floor: size, Max: size, MaxFrame: flow.MaxBuffer, Siblings: 1, ReadsAhead: true}
	_, first, err := flow.NewWindow(account, limits, time.Unix(0, 0))
	if want := (flow.Grant{Bytes: size, Frame: size / 2}); err != nil || first != want {
		t.Errorf("the first grant is %+v, %v; want %+v", first, err, want)
	}
}

// Short frames, and a reader whose speed changes, leave it with a size or a rest that is not whole frames.
func TestAWindowThatReadsAheadAlwaysHasAFrameOnItsWay(t *testing.T) {
	account, now := flow.NewAccount(flow.NewLedger(1<<30).Empty(flow.Large)), time.Unix(0, 0)
	limits := flow.WindowLimits{Floor: 128 << 10, Max: 4 << 20, MaxFrame: 128 << 10, Horizon: time.Second, Siblings: 1, ReadsAhead: true}
	window, credit, err := flow.NewWindow(account, limits, now)
	if err != nil {
		t.Fatal(err)
	}
	window.Grant = func(g flow.Grant) { credit = flow.Grant{Bytes: credit.Bytes + g.Bytes, Frame: g.Frame} }
	var sent []int
	for i := range 1000 {
		for credit.Bytes >= credit.Frame {
			size := credit.Frame
			if (i+len(sent))%7 == 0 {
				size /= 4
			}
			sent, credit.Bytes = append(sent, size), credit.Bytes-size
		}
		if len(sent) < 2 {
			t.Fatalf("frame %d is the last that the sender has credit for", i)
		}
		now = now.Add(time.Duration(4+i/100) * 100 * time.Millisecond)
		window.Consume(sent[0], false, now)
		sent = sent[1:]
	}
}
