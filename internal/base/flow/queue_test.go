package flow_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// An office is a ledger of 1,000 bytes, which has 8 places in each queue, and its clients.
type office struct {
	*flow.Ledger
	t      *testing.T
	mu     sync.Mutex
	events []string
	held   map[string]*flow.Reservation
}

func inOffice(t *testing.T, test func(o *office)) {
	synctest.Test(t, func(t *testing.T) {
		test(&office{Ledger: flow.NewLedger(1000), t: t, held: map[string]*flow.Reservation{}})
	})
}

// ask has a client wait for up to a second. Calling leave cancels it.
func (o *office) ask(name string, class flow.Class, bytes int64) (leave func()) {
	return o.askMore(name, class, 0, bytes)
}

func (o *office) askMore(name string, class flow.Class, held, bytes int64) (leave func()) {
	return o.send(name, func(ctx context.Context) (*flow.Reservation, error) { return o.AwaitMore(ctx, class, held, bytes) })
}

func (o *office) send(name string, claim func(context.Context) (*flow.Reservation, error)) (leave func()) {
	ctx, leave := context.WithTimeout(o.Arrive(o.t.Context(), "host"), time.Second)
	o.Identify(ctx, name)
	go func() {
		memory, err := claim(ctx)
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.held[name] = memory; err != nil {
			name = "!" + name
		}
		o.events = append(o.events, name)
	}()
	time.Sleep(time.Millisecond)
	return leave
}

func (o *office) finish(name string) {
	synctest.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held[name].Release()
}

// expect checks who was served since its last call, and who was refused, with a "!".
func (o *office) expect(want string) {
	o.t.Helper()
	synctest.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	if got := strings.Join(o.events, " "); got != want {
		o.t.Fatalf("got %q, want %q", got, want)
	}
	o.events = nil
}

func TestARefusedClientKeepsItsPlace(t *testing.T) {
	inOffice(t, func(o *office) {
		for _, name := range []string{"a", "b", "c"} {
			o.ask(name, flow.Background, 600)
		}
		time.Sleep(10 * time.Second)
		o.expect("a !b !c")
		for _, name := range []string{"d", "b", "e", "c"} {
			o.ask(name, flow.Background, 600)
		}
		for _, turn := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "e"}} {
			o.finish(turn[0])
			o.expect(turn[1])
		}
	})
}

func TestAPlaceIsLostByLeavingOrStayingAway(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Background, 600)
		o.ask("late", flow.Background, 600)
		time.Sleep(2 * time.Minute)
		o.ask("gone", flow.Background, 600)()
		o.expect("a !late !gone")
		for _, name := range []string{"new", "gone", "late"} {
			o.ask(name, flow.Background, 600)
		}
		o.finish("a")
		o.expect("new")
	})
}

func TestAFullQueueRefusesTheLatestAtOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Background, 600)
		o.ask("early", flow.Background, 600)
		time.Sleep(10 * time.Second)
		for i := range 9 {
			o.ask(fmt.Sprint(i), flow.Background, 600)
		}
		o.expect("a !early !8")
		o.ask("early", flow.Background, 600)
		o.expect("!7")
		o.finish("a")
		o.expect("early")
	})
}

func TestALargeClaimKeepsWhatWasFreedWhileItIsAway(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Pinned, 400)
		o.ask("b", flow.Pinned, 400)
		o.ask("large", flow.Pinned, 800)
		o.finish("a")
		time.Sleep(1500 * time.Millisecond)
		if _, ok := o.TryAwait(t.Context(), flow.Pinned, 1); ok {
			t.Error("a newcomer passed the queue")
		}
		o.ask("small", flow.Pinned, 100)
		o.ask("large", flow.Pinned, 800)
		o.expect("a b !large")
		o.finish("b")
		o.expect("large")
	})
}

func TestAClientThatNeverReturnsHoldsNobodyUpForLong(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Pinned, 400)
		o.ask("large", flow.Pinned, 800)
		time.Sleep(3500 * time.Millisecond)
		o.ask("small", flow.Pinned, 100)
		o.expect("a !large")
		time.Sleep(600 * time.Millisecond)
		o.expect("small")
	})
}

func TestOtherClassesGiveWayToAQueueButKeepTheirShare(t *testing.T) {
	inOffice(t, func(o *office) {
		windows, _ := o.Reserve(flow.Elastic, 100)
		o.ask("export", flow.Pinned, 300)
		o.ask("bulk", flow.Background, 650)
		if windows.Resize(101) == nil {
			t.Error("a window grew into memory that a write waits for")
		}
		o.ask("write", flow.Work, 100)
		o.ask("query", flow.Pinned, 100)
		o.ask("another export", flow.Pinned, 100)
		o.expect("export write query")
		if subtree, err := o.Reserve(flow.Pinned, 10); err != nil {
			t.Errorf("a stream that was admitted on another server got %v", err)
		} else {
			subtree.Release()
		}
		o.finish("write")
		o.finish("query")
		o.expect("another export")
		o.finish("export")
		o.expect("bulk")
	})
}

func TestAClaimThatExportsKeepOutDoesNotCloseItsClass(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("export", flow.Pinned, 600)
		o.ask("huge", flow.Background, 650)
		o.ask("large", flow.Background, 200)
		o.expect("export large")
	})
}

func TestQueuesLeaveRoomForThoseThatCannotWait(t *testing.T) {
	inOffice(t, func(o *office) {
		for _, name := range []string{"a", "b", "c"} {
			o.ask(name, flow.Work, 250)
		}
		o.expect("a b")
		if _, err := o.Reserve(flow.Work, 80); err != nil {
			t.Error(err)
		}
	})
}

func TestHeadroomGivesWayOnlyWhenWaitersHoldAllOfTheirClass(t *testing.T) {
	inOffice(t, func(o *office) {
		o.Charge(flow.Pinned, 800)
		o.Charge(flow.Work, 30) // what a, b and c hold
		running := o.Charge(flow.Work, 10)
		for _, name := range []string{"a", "b", "c"} {
			o.askMore(name, flow.Work, 10, 100)
		}
		o.expect("")
		running.Release()
		o.expect("a")
		o.finish("a")
		o.expect("") // a still holds its 10, and will free them
		time.Sleep(time.Second)
	})
}

func TestSmallWorkPassesAWriteThatWaitsOnlyForOtherClasses(t *testing.T) {
	inOffice(t, func(o *office) {
		o.Charge(flow.Pinned, 800)
		o.Charge(flow.Work, 10)                // the large write's body
		o.askMore("large", flow.Work, 10, 200) // 190 are free
		o.ask("small", flow.Work, 10)
		o.expect("small")
	})
}

func TestAClientThatIsAwayHoldsNothing(t *testing.T) {
	inOffice(t, func(o *office) {
		o.Charge(flow.Pinned, 800)
		o.Charge(flow.Work, 10) // running
		body := o.Charge(flow.Work, 10)
		o.askMore("away", flow.Work, 10, 150)
		time.Sleep(time.Second)
		o.expect("!away")
		body.Release()
		o.ask("small", flow.Work, 10)
		time.Sleep(time.Second)
		o.expect("!small")
	})
}

func TestShortWorkPassesLongWorkButNeverStopsIt(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("exports", flow.Pinned, 450)
		for _, name := range []string{"a", "b", "c", "d"} {
			o.ask(name, flow.Background, 200)
		}
		o.ask("short", flow.Work, 200)
		o.ask("another", flow.Work, 200)
		o.expect("exports a b")
		o.finish("a")
		o.expect("short")
		o.finish("b")
		o.expect("c")
	})
}
