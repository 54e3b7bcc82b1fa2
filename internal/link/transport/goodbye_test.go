package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestACallThatCrossesAGoodbyeIsUnsent(t *testing.T) {
	for name, goodbyeIsLate := range map[string]bool{"the request is late": false, "the goodbye is late": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				parent, child, slow, up := valvedPair(t, true)
				served := 0
				child.Handle("hang", func(ctx context.Context, _ *topology.Node, _ []byte) ([]byte, error) {
					served++
					<-ctx.Done()
					return nil, ctx.Err()
				})
				call := func() <-chan error {
					outcome := make(chan error, 1)
					go func() {
						_, err := parent.Call(t.Context(), child.cfg.Self, "hang", nil)
						outcome <- err
					}()
					synctest.Wait()
					return outcome
				}
				begun := call()
				if goodbyeIsLate {
					slow = up
				}
				time.AfterFunc(goodbyeTimeout/2, slow.shut())
				var crossing <-chan error
				if goodbyeIsLate {
					go child.Close()
					synctest.Wait()
					crossing = call()
				} else {
					crossing = call()
					child.Close()
				}
				if err := <-crossing; !IsUnsent(err) || served != 1 {
					t.Errorf("%d calls were served, and the second has failed with %v", served, err)
				}
				if err := <-begun; err == nil || IsUnsent(err) {
					t.Errorf("the call that was begun has ended with %v", err)
				}
			})
		})
	}
}

func TestAFrozenCallerHoldsUpNoClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, child, _, up := valvedPair(t, true)
		up.shut()
		began := time.Now()
		if child.Close(); time.Since(began) > goodbyeTimeout {
			t.Errorf("closing took %v", time.Since(began))
		}
	})
}
