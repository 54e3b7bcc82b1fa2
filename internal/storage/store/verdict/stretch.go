package verdict

import (
	"slices"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A stretch is consecutive entries of which only the last may be an edit. So a verdict whose
// base is after the edit passes over the whole stretch, and never meets a sample that the edit has taken.
type stretch struct {
	last    uint64
	isEnded bool
	// times spans the samples, and edited spans the edit.
	times, edited piece.Range
	// numbered holds the new series, and the entries that give them their numbers.
	numbered map[series.ID]uint64
	marks    marks
	bytes    int

	verdicts []*Verdict
	// samples are those of so many verdicts. Live writes never overlap the marks, and so never pay for them.
	samples *sampleIndex
	indexed int
}

// What a stretch holds for an item and for a new series, at most.
const (
	itemBytes      = int(unsafe.Sizeof(itemRange{})) + 4*markBytes
	newSeriesBytes = 80
)

func (s *stretch) add(index uint64, v *Verdict) {
	if s.numbered == nil && len(v.newIDs) > 0 {
		s.numbered = make(map[series.ID]uint64, len(v.newIDs))
	}
	for _, id := range v.newIDs {
		s.numbered[id] = index
	}
	s.last, s.bytes = index, s.bytes+len(v.command)+cap(v.claims)*itemBytes+len(v.newIDs)*newSeriesBytes
	if v.replaces() || v.attaches() {
		s.endWithEdit(index, v.times)
	} else {
		s.verdicts, s.times = append(s.verdicts, v), s.times.Hull(v.acceptedTimes())
	}
}

func (s *stretch) endWithEdit(index uint64, times piece.Range) {
	s.last, s.isEnded, s.edited = index, true, times
}

// outdates reports whether s, which ends after a verdict's base, makes that stale.
func (s *stretch) outdates(v *Verdict) bool {
	if v.attaches() && s.writesIn(v.times.Start) {
		return true
	}
	return s.edited.Overlaps(v.times) || slices.ContainsFunc(v.newIDs, func(id series.ID) bool { return s.numbered[id] > v.base })
}

// index brings s.samples up to date.
func (s *stretch) index() error {
	if s.samples == nil {
		s.samples, s.indexed = &sampleIndex{head: head.New(0), numbers: make(map[series.ID]uint64)}, 0
	}
	for ; s.indexed < len(s.verdicts); s.indexed++ {
		v := s.verdicts[s.indexed]
		err := s.samples.items.each(v.command, func(i int, item *command.Item) error { return s.samples.addItem(v.claims[i].id, item) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stretch) size() int {
	if s.samples == nil {
		return s.bytes
	}
	return s.bytes + int(s.samples.head.Bytes()) + len(s.samples.numbers)*newSeriesBytes
}

// A sampleIndex holds samples by the ID of their series. That is the same whether or not a command knows the number.
type sampleIndex struct {
	head    *head.Head
	numbers map[series.ID]uint64 // in head
	items   itemReader
	runs    batch.Decoder
	scratch head.Scratch
}

func (x *sampleIndex) numberOf(id series.ID) uint64 {
	number := x.numbers[id]
	if number == 0 {
		number = uint64(len(x.numbers)) + 1
		x.numbers[id] = number
	}
	return number
}

func (x *sampleIndex) addItem(id series.ID, item *command.Item) error {
	if item.Value != nil {
		return x.head.Add(x.numberOf(id), item.Time, item.Value, &x.scratch)
	}
	samples, err := x.runs.Decode(item.Run)
	if err != nil {
		return err
	}
	return x.add(id, samples, item.Run.Chunk())
}

// add is head.AddRun.
func (x *sampleIndex) add(id series.ID, samples chunk.Samples, encoded []byte) error {
	if samples.Len() == 0 {
		return nil
	}
	return x.head.AddRun(x.numberOf(id), samples, encoded, &x.scratch)
}

func (x *sampleIndex) compare(id series.ID, c *Case) error {
	return c.CompareHead(x.head, x.numbers[id], nil)
}
