package flow_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// An office is a ledger of 1,000 bytes, and its clients. 650 bytes are common, and 8 queries may wait.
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
func (o *office) ask(name string, pool flow.Pool, bytes int64) (leave func()) {
	ctx, leave := context.WithTimeout(o.Arrive(o.t.Context(), "host"), time.Second)
	o.Identify(ctx, name)
	go func() {
		memory, err := o.Await(ctx, pool, bytes)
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
			o.ask(name, flow.Large, 600)
		}
		time.Sleep(10 * time.Second)
		o.expect("a !b !c")
		for _, name := range []string{"d", "b", "e", "c"} {
			o.ask(name, flow.Large, 600)
		}
		for _, turn := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "e"}} {
			o.finish(turn[0])
			o.expect(turn[1])
		}
	})
}

func TestAPlaceIsLostByLeavingOrStayingAway(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Large, 600)
		o.ask("late", flow.Large, 600)
		time.Sleep(2 * time.Minute)
		o.ask("gone", flow.Large, 600)()
		o.expect("a !late !gone")
		for _, name := range []string{"new", "gone", "late"} {
			o.ask(name, flow.Large, 600)
		}
		o.finish("a")
		o.expect("new")
	})
}

func TestAFullQueueRefusesTheLatestAtOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Large, 600)
		o.ask("early", flow.Large, 600)
		time.Sleep(10 * time.Second)
		for i := range 9 {
			o.ask(fmt.Sprint(i), flow.Large, 600)
		}
		o.expect("a !early !8")
		o.ask("early", flow.Large, 600)
		o.expect("!7")
		o.finish("a")
		o.expect("early")
	})
}

func TestALargeClaimKeepsWhatWasFreedWhileItIsAway(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Large, 325)
		o.ask("b", flow.Large, 325)
		o.ask("large", flow.Large, 650)
		o.finish("a")
		time.Sleep(1500 * time.Millisecond)
		if _, err := o.Try(t.Context(), flow.Large, 1); err == nil {
			t.Error("a newcomer passed the queue")
		}
		o.ask("small", flow.Large, 100)
		o.ask("large", flow.Large, 650)
		o.expect("a b !large")
		o.finish("b")
		o.expect("large")
	})
}

func TestAClientThatNeverReturnsHoldsNobodyUpForLong(t *testing.T) {
	inOffice(t, func(o *office) {
		o.ask("a", flow.Large, 325)
		o.ask("large", flow.Large, 650)
		time.Sleep(3500 * time.Millisecond)
		o.ask("small", flow.Large, 100)
		o.expect("a !large")
		time.Sleep(600 * time.Millisecond)
		o.expect("small")
	})
}

func TestAnotherServersClientFindsItsMemoryKept(t *testing.T) {
	inOffice(t, func(o *office) {
		try := func(place, bytes int64) bool {
			_, err := o.Try(flow.WithPlace(o.t.Context(), place), flow.Large, bytes)
			return err == nil
		}
		full := o.Charge(flow.Large, 650)
		try(1, 400)
		full.Release()
		if try(2, 400) || !try(3, 250) || !try(1, 400) {
			t.Error("later clients may take only what the first does not need")
		}
	})
}

func TestAQueryThatWaitsForPinnedMemoryHoldsUpNoWrite(t *testing.T) {
	inOffice(t, func(o *office) {
		o.Charge(flow.Large, 650)
		o.Charge(flow.Forms, 1)
		o.ask("query", flow.Large, 100)
		o.ask("large", flow.Saving, o.Own(flow.Saving))
		o.ask("small", flow.Saving, 10)
		o.expect("large")
		o.finish("large")
		o.expect("small")
	})
}

func TestTheEmptiestPoolGetsTheCommonBytesFirst(t *testing.T) {
	inOffice(t, func(o *office) {
		for _, name := range []string{"a", "b", "c", "d"} {
			o.ask(name, flow.Large, 200)
		}
		for _, name := range []string{"x", "y", "z"} {
			o.ask(name, flow.Saving, 140)
		}
		o.expect("a b c x")
		o.finish("a")
		o.expect("y")
		o.finish("b") // Large now holds under half
		o.expect("d")
	})
}

func TestWhatOnlyBuysSpeedGetsNothingWhileAClaimWaits(t *testing.T) {
	inOffice(t, func(o *office) {
		cache, _ := o.Reserve(flow.Elastic, 100)
		o.ask("bulk", flow.Background, 550)
		if cache.Resize(101) == nil || !flow.IsClosed(o.Crowded()) {
			t.Error("a cache may grow into memory that a write waits for")
		}
		cache.Release()
		o.expect("bulk")
	})
}

// Clients of every kind take their pools in order, and wait without a limit.
// Those that need common bytes leave room for the forms that wait with them. In half of the runs, streams never end.
func TestEveryRequestEndsAndTheLedgerIsNeverExceeded(t *testing.T) {
	kinds := [][]flow.Pool{{flow.Forms, flow.Small}, {flow.Connections, flow.Bodies, flow.Saving, flow.Calls}, {flow.Forms, flow.Large}, {flow.Background}}
	for seed := range uint64(200) {
		inOffice(t, func(o *office) {
			kinds := kinds
			if seed%2 == 0 {
				o.Charge(flow.Large, 650-int64(seed))
				kinds = kinds[:2]
			}
			var clients sync.WaitGroup
			for client := range uint64(8) {
				random := rand.New(rand.NewPCG(seed, client))
				clients.Go(func() {
					for range 20 {
						o.takeInOrder(random, kinds[random.IntN(len(kinds))])
					}
				})
			}
			if clients.Wait(); o.IsCrowded() {
				t.Errorf("seed %d: an idle ledger is crowded", seed)
			}
		})
	}
}

func (o *office) takeInOrder(random *rand.Rand, pools []flow.Pool) {
	for _, pool := range pools {
		memory, err := o.Await(o.t.Context(), pool, 1+random.Int64N(cmp.Or(o.Own(pool), o.Limit(pool)*3/4)))
		if err != nil || o.Reserved() > 1000 {
			o.t.Errorf("%d bytes are reserved: %v", o.Reserved(), err)
		}
		defer memory.Release()
		time.Sleep(time.Duration(random.IntN(10)))
	}
}
