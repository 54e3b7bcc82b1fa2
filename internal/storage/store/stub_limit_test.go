package store

import (
	"errors"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/offload"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

func TestAStoreTakesNoMoreStubsThanItsMemoryBears(t *testing.T) {
	archive := newTestArchive(1 << 30)
	s, pending := newStore(t, Options{Archive: archive.Client, Memory: 8 << 20}), new(verdict.Pending)
	publish := func(d int) publishedDay {
		m, start := model{}, epoch+int64(d)*day
		m.add(numbered(0), evenly(start, minute, 1, 1))
		m.add(numbered(1), evenly(start, minute, 1, 1))
		return archive.backUp(m, start, 1)
	}
	most := s.versions.Budget.Stubs()
	first, further := publish(0), publish(most)
	for d := range most {
		p := publish(d)
		check(t, s.Offload.CheckRoomFor(p.ArchivedDay))
		must(apply(s, command.Attachment{Day: p.Start, Source: p.Source, Series: p.series[:1]}.Encode()))
	}
	pending.Lead(s.Applied(), math.MaxInt)
	if _, counts, err := s.JudgeAttachment(pending, further.ArchivedDay, further.series); err != nil || counts.Left != 2 {
		t.Errorf("a further day is not left to be written: %+v, %v", counts, err)
	}
	if _, counts, err := s.JudgeAttachment(pending, first.ArchivedDay, first.series); err != nil || counts.Added != 1 {
		t.Errorf("a day that has a stub is not completed: %+v, %v", counts, err)
	}
	if err := s.Offload.CheckRoomFor(further.ArchivedDay); !errors.Is(err, offload.ErrTooManyStubs) {
		t.Errorf("a further day may leave the disk: %v", err)
	}
	check(t, s.Offload.Archive(t.Context(), stub.ArchivedDay{Start: first.Start}, stub.DayFiles{}))
	check(t, s.Offload.CheckRoomFor(further.ArchivedDay))
}
