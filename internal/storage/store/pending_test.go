package store

import (
	"errors"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// A scriptedLeader appends entries that its store, which knows one series, has yet to apply.
type scriptedLeader struct {
	*Store
	pending verdict.Pending
	last    uint64
}

func newScriptedLeader(t *testing.T) *scriptedLeader {
	l := &scriptedLeader{Store: newStore(t, Options{})}
	save(t, l.Store, numbered(0), evenly(epoch+9*day, minute, 1, 1))
	must(apply(l.Store, CutoffCommand(epoch)))
	l.last = l.Applied()
	l.lead()
	return l
}

func (l *scriptedLeader) lead() { l.pending.Lead(l.last, math.MaxInt) }

func (l *scriptedLeader) judge(at int64) *verdict.Verdict {
	return must(judge(l.Store, &l.pending, itemsOf(numbered(0), evenly(at, minute, 1, 1)), false, toTheEnd()))
}

func (l *scriptedLeader) admit(v *verdict.Verdict) error {
	l.last++
	return l.pending.Admit(l.last, v)
}

func (l *scriptedLeader) note(cmd []byte) {
	l.last++
	l.pending.Note(l.last, cmd)
}

func TestWhatMakesAVerdictStale(t *testing.T) {
	for name, c := range map[string]struct {
		at      int64
		between func(*scriptedLeader)
		want    error
	}{
		"an earlier cutoff":      {epoch + 2*day, func(l *scriptedLeader) { l.note(CutoffCommand(epoch + day)) }, nil},
		"a later cutoff":         {epoch, func(l *scriptedLeader) { l.note(CutoffCommand(epoch + day)) }, verdict.ErrStale},
		"a cutoff that retreats": {epoch - 1, func(l *scriptedLeader) { l.note(CutoffCommand(epoch - day)) }, verdict.ErrStale},
		"a drop of series":       {epoch, func(l *scriptedLeader) { l.note(command.WithInteger(command.Drop, 0)) }, verdict.ErrStale},
		"a new term":             {epoch, (*scriptedLeader).lead, verdict.ErrStale},
	} {
		l := newScriptedLeader(t)
		v := l.judge(c.at)
		c.between(l)
		if err := l.admit(v); !errors.Is(err, c.want) {
			t.Errorf("after %s, got %v", name, err)
		}
	}
}

func TestADeletedSampleIsNoLongerPending(t *testing.T) {
	l := newScriptedLeader(t)
	first, removal := l.judge(epoch), deletion(l.Store, `{id="meter-0000000"}`, epoch, epoch)
	check(t, l.admit(first))
	l.note(removal)
	must(apply(l.Store, first.Command(true)))
	must(apply(l.Store, removal))
	again := l.judge(epoch)
	size := again.Size()
	check(t, l.admit(l.judge(epoch+day)))
	if err := l.admit(again); err != nil || again.Size() != size {
		t.Errorf("writing it again takes %d of %d bytes: %v", again.Size(), size, err)
	}
}
