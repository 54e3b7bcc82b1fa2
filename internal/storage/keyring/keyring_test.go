package keyring

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/token"
)

const roundTrip = 5 * time.Millisecond

// A rig is a node, and a map that has the token "a" and tells the node nothing by itself.
type rig struct {
	*Keyring
	t        *testing.T
	inMap    *token.Registry
	isCutOff atomic.Bool
	// brokenLinks is how many reads fail at once.
	reads, brokenLinks atomic.Int64
	freeze             context.CancelFunc
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Keyring: New(token.NewRegistry()), t: t, inMap: token.NewRegistry()}
		r.inMap.Unite(token.Set{{Hash: "a"}})
		r.run()
		test(r)
	})
}

func (r *rig) run() {
	var ctx context.Context
	ctx, r.freeze = context.WithCancel(r.t.Context())
	go r.Run(ctx, func(ctx context.Context) error {
		r.reads.Add(1)
		if r.brokenLinks.Add(-1) >= 0 {
			return errors.New("the link is broken")
		}
		if r.isCutOff.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		set, _ := r.inMap.Known()
		timing.Sleep(ctx, roundTrip)
		r.tokens.Unite(set)
		return nil
	})
}

func (r *rig) revoke() { r.inMap.Unite(token.Set{{Hash: "a", Revoked: time.Now()}}) }

// expect returns how long the check took. The code of a token that is taken is empty.
func (r *rig) expect(hash token.Hash, want fault.Code) time.Duration {
	r.t.Helper()
	began := time.Now()
	account, err := r.Check(r.t.Context(), hash)
	if err == nil {
		err = account.Revoked()
	}
	if (err == nil) != (want == "") || err != nil && !fault.Is(err, want) {
		r.t.Errorf("token %s: got %v, want %q", hash, err, want)
	}
	return time.Since(began)
}

func TestAnOldCopyLetsNobodyIn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.tokens.Unite(token.Set{{Hash: "a"}})
		r.revoke()
		r.isCutOff.Store(true)
		r.expect("a", fault.Unavailable)
		r.expect("unheard of", fault.Unavailable)
		r.isCutOff.Store(false)
		time.Sleep(Fresh)
		r.expect("a", fault.Unauthorized)
		r.expect("unheard of", fault.Unauthorized)
	})
}

func TestANodeThatIsCutOffServesAtOnceUntilItsLeaseEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect("a", "")
		r.isCutOff.Store(true)
		for cut := time.Now(); time.Since(cut) < 2*Lease; time.Sleep(100 * time.Millisecond) {
			var want fault.Code
			if time.Since(cut) >= Lease {
				want = fault.Unavailable
			}
			if took := r.expect("a", want); took > 0 {
				r.t.Fatalf("after %v, a request waits for %v", time.Since(cut), took)
			}
		}
	})
}

func TestANodeThatThawsAsksFirst(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect("a", "")
		r.freeze()
		r.revoke()
		time.Sleep(Fresh)
		r.brokenLinks.Store(2)
		r.run()
		r.expect("a", fault.Unauthorized)
	})
}

func TestANewTokenIsNotRefusedOnAReadThatBeganBeforeIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect("a", "")
		time.Sleep(readEvery - roundTrip/2)
		r.inMap.Unite(token.Set{{Hash: "b"}})
		r.expect("b", "")
	})
}

func TestTheMapIsReadSparingly(t *testing.T) {
	withRig(t, func(r *rig) {
		if time.Sleep(time.Hour); r.reads.Load() > 0 {
			r.t.Error("a node without named tokens reads the map")
		}
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() { r.expect("wrong", fault.Unauthorized) })
			time.Sleep(time.Millisecond)
		}
		if requests.Wait(); r.reads.Load() > int64(time.Second/readPause) {
			r.t.Errorf("a second of wrong tokens causes %d reads", r.reads.Load())
		}
		if time.Sleep(idleAfter / 2); r.expect("a", "") > 0 {
			r.t.Error("a request after a pause waits for the map")
		}
		time.Sleep(2 * idleAfter)
		r.reads.Store(0)
		if time.Sleep(time.Hour); r.reads.Load() > 0 {
			r.t.Error("an idle node reads the map")
		}
	})
}
