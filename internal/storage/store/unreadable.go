package store

import (
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// CheckComparable fails with ErrCorrupt if applying a command would read samples that the store is known
// to have lost, and returns the first item to blame. Such an entry would hold up all that follow it.
func (s *Store) CheckComparable(cmd []byte) (item int, _ error) {
	v, err := s.acquire()
	if err != nil {
		return 0, err
	}
	defer v.release()
	damaged := where(v.Segments, func(f *segmentFile) bool { return f.damaged.Load() })
	if len(damaged) == 0 || command.KindOf(cmd) != command.Write {
		return 0, nil
	}
	times := wholeDays(timesOf(damaged))
	times.Start = max(times.Start, v.state.Cutoff)
	p := probe{keys: keyFinder{view: v}, read: make(map[seriesDay]piece.Range)}
	p.saved = newReader(damaged, v.tombstones.pick(func(t *tombstone) bool { return t.times.Overlaps(times) }), 0)
	defer p.saved.close()
	p.saved.skipsDeleted = true
	return visitItems(cmd, func(number uint64, samples chunk.Samples) error {
		for rest := samples.Between(times.Start, times.End); number != 0 && rest.Len() > 0; {
			var run chunk.Samples
			run, rest = rest.Cut()
			if err := p.reach(number, piece.Range{Start: run.Times[0], End: run.Times[run.Len()-1]}); err != nil {
				return err
			}
		}
		return nil
	})
}

// A probe reads what writer.compare may: in each day of a series, all from a command's first sample to its last.
type probe struct {
	saved *reader
	keys  keyFinder
	read  map[seriesDay]piece.Range
}

type seriesDay struct {
	number uint64
	start  int64
}

// reach extends what has been read of a series to a span within one day.
func (p *probe) reach(number uint64, span piece.Range) error {
	day := seriesDay{number, chunk.WindowStart(span.Start)}
	read, begun := p.read[day]
	if !begun {
		read = piece.Range{Start: span.Start, End: span.Start - 1}
	}
	p.read[day] = piece.Range{Start: min(read.Start, span.Start), End: max(read.End, span.End)}
	if err := p.readAll(number, piece.Range{Start: span.Start, End: read.Start - 1}); err != nil {
		return err
	}
	return p.readAll(number, piece.Range{Start: read.End + 1, End: span.End})
}

func (p *probe) readAll(number uint64, span piece.Range) error {
	if span.Start > span.End {
		return nil
	}
	key, err := p.keys.keyOf(number)
	if key == nil || err != nil {
		return err
	}
	p.saved.rewind()
	p.saved.focus(key, number, span)
	for from := span.Start; from <= span.End; {
		saved, err := p.saved.Samples(from, span.End)
		if err != nil || saved.Len() == 0 {
			return err
		}
		from = saved.Times[saved.Len()-1] + 1
	}
	return nil
}

// visitItems calls visit with the series and times of each item of a write, and returns
// the index of the one at which it has stopped. A new series has the number 0.
func visitItems(cmd []byte, visit func(number uint64, samples chunk.Samples) error) (index int, _ error) {
	var (
		commands command.Reader
		runs     batch.Decoder
		item     [1]command.Item
		single   chunk.Samples
	)
	if err := commands.Reset(cmd); err != nil {
		return 0, err
	}
	commands.Numbers = make([]uint64, len(commands.Keys))
	for ; ; index++ {
		read, err := commands.Read(item[:])
		if err != nil || len(read) == 0 {
			return index, err
		}
		single.Reset()
		single.Append(item[0].Time, 0)
		samples := single
		if item[0].Value == nil {
			samples, err = runs.Decode(item[0].Run)
		}
		if err == nil {
			err = visit(item[0].Number, samples)
		}
		if err != nil {
			return index, err
		}
	}
}
