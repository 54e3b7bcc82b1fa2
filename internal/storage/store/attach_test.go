package store

import (
	"errors"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

func TestAWriteInItsDayMakesAnAttachmentStale(t *testing.T) {
	archive, archived := newTestArchive(1<<30), model{}
	archived.add(numbered(0), evenly(epoch, minute, 10, 1))
	published := archive.backUp(archived, epoch, 1)
	for at, want := range map[int64]error{epoch - 1: nil, epoch: verdict.ErrStale, epoch + day - 1: verdict.ErrStale, epoch + day: nil} {
		s, pending := newStore(t, Options{Archive: archive.Client}), new(verdict.Pending)
		must(put(s, itemsOf(numbered(0), evenly(epoch+9*day, minute, 1, 1))...)) // a new series would be stale for its number
		pending.Lead(s.Applied(), math.MaxInt)
		attachment, _, err := s.JudgeAttachment(pending, published.ArchivedDay, published.series)
		check(t, err)
		written := must(judge(s, pending, itemsOf(numbered(0), evenly(at, minute, 1, 2)), false, toTheEnd()))
		check(t, pending.Admit(s.Applied()+1, written))
		if err := pending.Admit(s.Applied()+2, attachment); !errors.Is(err, want) {
			t.Errorf("after a write %d ms into the day, got %v", at-epoch, err)
		}
	}
}

func TestASeriesWithASampleInTheDayIsNotAttached(t *testing.T) {
	archive, archived := newTestArchive(1<<30), model{}
	archived.add(numbered(0), evenly(epoch, minute, 10, 1))
	archived.add(numbered(1), evenly(epoch, minute, 3, 1))
	published, s := archive.backUp(archived, epoch, 1), newStore(t, Options{Archive: archive.Client})
	save(t, s, numbered(0), evenly(epoch+day-1, minute, 1, 2))
	if _, counts, err := s.JudgeAttachment(new(verdict.Pending), published.ArchivedDay, published.series); err != nil || counts.Left != 10 {
		t.Errorf("got %+v, %v", counts, err)
	}
}
