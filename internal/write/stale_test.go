package write

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// replaceAfter makes a replacement whose request has lain unread.
func (f *fakeCluster) replaceAfter(ctx context.Context, unread time.Duration, value float64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, err := f.Replace(WatchForPauses(ctx, unread), []Series{one(keyOf(0), 1, value)})
	return err
}

func TestAnEditThatLayUnreadForLongIsRefused(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		for unread, isKept := range map[time.Duration]bool{longPause / 2: true, 2 * longPause: false} {
			err := f.replaceAfter(f.t.Context(), unread, unread.Seconds())
			if value, _ := f.held(keyOf(0), 1); (value == unread.Seconds()) != isKept || errors.Is(err, errStale) == isKept {
				f.t.Errorf("after %v the value is %v, and the error %v", unread, value, err)
			}
		}
	})
}

func TestABusyServersOwnEditsMakeNoneStale(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.answerEdited(false)
		var edits sync.WaitGroup
		for i := range 20 {
			time.Sleep(commitTime / 2)
			e := f.replacing(scrape(0, 1, 1, 0))
			e.Run = func(ctx context.Context) error { return f.replaceAfter(ctx, 200*time.Millisecond, float64(i)) }
			edits.Go(func() {
				if err := e.Run(f.t.Context()); err != nil || f.offer(e, f.offer(e, "")) != "" {
					t.Errorf("an edit is refused: %v", err)
				}
			})
		}
		edits.Wait()
	})
}

// answerEdited has the replicas say whether their edits were of the same samples.
func (f *fakeCluster) answerEdited(wereSame bool) {
	wire.HandleJSON(f, wire.EditedSince, func(*topology.Node, wire.EditedRequest) (bool, error) { return wereSame, nil })
}

func TestAnAttemptIsNeverStale(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		ctx := WithAttempt(f.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch})
		if err := f.replaceAfter(ctx, time.Hour, 1); err != nil {
			t.Error(err)
		}
	})
}

// deleteWith deletes everything with a ticket, after a disturbance. It returns the new ticket, if it gets one.
// The fake replicas cannot tell what their edits were of.
func (f *fakeCluster) deleteWith(ticket string, disturb func()) (string, error) {
	all := []selector.Selector{{}}
	err := f.WithTicket(f.t.Context(), ticket, Edit{Scope: wire.Scope{Selectors: all}, Run: func(ctx context.Context) error {
		disturb()
		return f.Delete(ctx, wire.Deletion{Selectors: all})
	}})
	if refusal, ok := errors.AsType[*TicketError](err); ok {
		return refusal.Ticket, nil
	}
	return "", err
}

func (f *fakeCluster) requireDeletionRefused(ticket string, disturb func()) {
	f.t.Helper()
	ticket, err := f.deleteWith(ticket, disturb)
	if _, isHeld := f.held(keyOf(0), 1); !isHeld || ticket == "" {
		f.t.Errorf("the sample is held: %t; the error is %v", isHeld, err)
	}
	if ticket, err := f.deleteWith(ticket, func() {}); ticket != "" || err != nil {
		f.t.Errorf("sent again, it gets the ticket %q and %v", ticket, err)
	}
}

func TestADeletionThatIsLateForOneOf800ShardsChangesNone(t *testing.T) {
	withCluster(t, 800, func(f *fakeCluster) {
		f.mustSave(one(keyOf(0), 1, 1))
		ticket, _ := f.deleteWith("", nil)
		if len(ticket) > 64 {
			f.t.Errorf("the ticket has %d bytes", len(ticket))
		}
		f.change((keyOf(0).Shard(800)+1)%800, func(s *fakeShard) { s.lastEdit.Index++ })
		f.requireDeletionRefused(ticket, func() {})
	})
}

// The edit was of the same samples where the server was cut off. One that has only lost the leader goes on.
func TestADeletionIsNotRepeatedAfterAnEditThatItsServerCouldNotHear(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		withCluster(t, 1, func(f *fakeCluster) {
			f.mustSave(one(keyOf(0), 1, 1))
			ticket, _ := f.deleteWith("", nil)
			f.answerEdited(isCutOff)
			ticket, err := f.deleteWith(ticket, func() {
				f.change(0, func(s *fakeShard) {
					s.lastEdit.Index++
					s.frozen, s.cutOff = [topology.Replicas]bool{isCutOff, isCutOff, isCutOff}, [topology.Replicas]bool{true}
				})
				time.AfterFunc(2*time.Second, func() {
					f.change(0, func(s *fakeShard) { s.frozen, s.leader, s.term = [topology.Replicas]bool{}, 1, 2 })
				})
			})
			if _, isHeld := f.held(keyOf(0), 1); isHeld != isCutOff || fault.Is(err, fault.ShardUnavailable) != isCutOff || ticket != "" {
				t.Errorf("cut off: %t; the sample is held: %t; the error is %v", isCutOff, isHeld, err)
			}
		})
	}
}

// An override gives indexes out again.
func TestAnEditIsStaleAfterOneWithALowerName(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		f.change(0, func(s *fakeShard) { s.lastEdit = wire.Edit{History: 1 << 63, Index: 5} })
		f.mustSave(one(keyOf(0), 1, 1))
		ticket, _ := f.deleteWith("", nil)
		f.change(0, func(s *fakeShard) { s.lastEdit = wire.Edit{History: 1<<63 + 1, Index: 4} })
		f.requireDeletionRefused(ticket, func() {})
	})
}

func TestATicketIsNotIssuedWithoutAShard(t *testing.T) {
	withCluster(t, 2, func(f *fakeCluster) {
		f.change(1, func(s *fakeShard) { s.leader = wire.NoLeader })
		if _, err := f.deleteWith("", nil); !fault.Is(err, fault.ShardUnavailable) || !slices.Equal(fault.From(err).Shards, []int{1}) {
			f.t.Errorf("the error is %v", err)
		}
	})
}
