package write

import (
	"context"
	"errors"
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

func editElsewhere(s *fakeShard) { s.lastEdit.Index++ }

func TestAnEditThatLayUnreadIsRefusedIfItCouldUndoAChange(t *testing.T) {
	const short, long = 2 * shortPause, 2 * longPause
	for name, c := range map[string]struct {
		unread                    time.Duration
		isEdited, isHeard, isKept bool
	}{
		"read at once, after an edit":     {0, true, false, true},
		"briefly":                         {short, false, false, true},
		"briefly, after an edit":          {short, true, false, false},
		"briefly, and a write told of it": {short, true, true, false},
		"for long":                        {long, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, func(f *fakeCluster) {
				f.change(0, editElsewhere)
				f.mustSave(one(keyOf(0), 1, 1))
				time.Sleep(time.Minute)
				if c.isEdited {
					f.change(0, editElsewhere)
				}
				if c.isHeard {
					f.mustSave(one(keyOf(1), 1, 1))
				}
				err := f.replaceAfter(f.t.Context(), c.unread, 2)
				if value, _ := f.held(keyOf(0), 1); (value == 2) != c.isKept || errors.Is(err, errStale) == c.isKept {
					f.t.Errorf("the value is %v, and the error %v", value, err)
				}
				if err := f.replaceAfter(f.t.Context(), 0, 3); err != nil {
					f.t.Errorf("sent again, it gets %v", err)
				}
			})
		})
	}
}

func TestABusyServersOwnEditsMakeNoneStale(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		var edits sync.WaitGroup
		for i := range 20 {
			time.Sleep(commitTime / 2)
			edits.Go(func() {
				if err := f.replaceAfter(f.t.Context(), 2*shortPause, float64(i)); err != nil {
					t.Error(err)
				}
			})
		}
		edits.Wait()
	})
}

func TestAnAttemptIsNeverStale(t *testing.T) {
	withCluster(t, 1, func(f *fakeCluster) {
		ctx := WithAttempt(f.t.Context(), withdrawal.Attempt{Epoch: withdrawal.FirstEpoch})
		if err := f.replaceAfter(ctx, time.Hour, 1); err != nil {
			t.Error(err)
		}
	})
}

// A server that is cut off cannot tell when the edit was made. One that has only lost the leader can.
func TestADeletionIsNotRepeatedAfterAnEditThatItsServerCouldNotHear(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		withCluster(t, 1, func(f *fakeCluster) {
			ctx := f.t.Context()
			f.mustSave(one(keyOf(0), 1, 1))
			f.change(0, func(s *fakeShard) {
				s.lastEdit.Index++
				s.frozen, s.cutOff = [topology.Replicas]bool{isCutOff, isCutOff, isCutOff}, [topology.Replicas]bool{true}
			})
			time.AfterFunc(2*longSilence, func() {
				f.change(0, func(s *fakeShard) { s.frozen, s.leader, s.term = [topology.Replicas]bool{}, 1, 2 })
			})
			err := f.Delete(WatchForPauses(ctx, 0), wire.Deletion{Selectors: []selector.Selector{{}}})
			if _, isHeld := f.held(keyOf(0), 1); isHeld != isCutOff || fault.Is(err, fault.ShardUnavailable) != isCutOff {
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
		time.Sleep(time.Minute)
		f.change(0, func(s *fakeShard) { s.lastEdit = wire.Edit{History: 1<<63 + 1, Index: 4} })
		f.mustSave(one(keyOf(0), 2, 1))
		err := f.Delete(WatchForPauses(f.t.Context(), 2*shortPause), wire.Deletion{Selectors: []selector.Selector{{}}})
		if _, isHeld := f.held(keyOf(0), 1); !isHeld || err == nil {
			t.Errorf("the sample is held: %t; the error is %v", isHeld, err)
		}
	})
}
