package store

import (
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// CheckComparable fails with ErrCorrupt if a command's samples would have to be compared with
// some that the store is known to have lost. Such an entry would hold up all that follow it.
func (s *Store) CheckComparable(cmd []byte) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer v.release()
	damaged := where(v.Segments, func(f *segmentFile) bool { return f.damaged.Load() })
	if len(damaged) == 0 || command.KindOf(cmd) != command.Write {
		return nil
	}
	times, keys := timesOf(damaged), keyFinder{view: v}
	times.Start = max(times.Start, v.state.Cutoff)
	r := newReader(damaged, v.tombstones.pick(func(t *tombstone) bool { return t.times.Overlaps(times) }), 0)
	defer r.close()
	r.skipsDeleted = true
	return visitSpans(cmd, func(number uint64, span piece.Range) error {
		if span.Start = max(span.Start, times.Start); number == 0 || span.Start > min(span.End, times.End) {
			return nil
		}
		key, err := keys.keyOf(number)
		if key == nil || err != nil {
			return err
		}
		r.rewind()
		r.focus(key, number, span)
		for from := span.Start; from <= span.End; {
			saved, err := r.Samples(from, span.End)
			if err != nil || saved.Len() == 0 {
				return err
			}
			from = saved.Times[saved.Len()-1] + 1
		}
		return nil
	})
}

// visitSpans calls visit with the series and times of each item of a write. A new series has the number 0.
func visitSpans(cmd []byte, visit func(number uint64, span piece.Range) error) error {
	var (
		commands command.Reader
		runs     batch.Decoder
		item     [1]command.Item
	)
	if err := commands.Reset(cmd); err != nil {
		return err
	}
	commands.Numbers = make([]uint64, len(commands.Keys))
	for {
		if read, err := commands.Read(item[:]); err != nil || len(read) == 0 {
			return err
		}
		span := piece.Range{Start: item[0].Time, End: item[0].Time}
		if item[0].Value == nil {
			samples, err := runs.Decode(item[0].Run)
			if err != nil {
				return err
			}
			span = piece.Range{Start: samples.Times[0], End: samples.Times[samples.Len()-1]}
		}
		if err := visit(item[0].Number, span); err != nil {
			return err
		}
	}
}
