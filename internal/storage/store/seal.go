package store

import (
	"cmp"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// replace seals one head, or merges segments.
func (s *Store) replace(inputs layers) error {
	outputs, err := s.writeSegments(inputs)
	if err == nil {
		err = disk.SyncDir(s.fs, s.dir)
	}
	if err == nil {
		err = s.commit(func(v *view) {
			at := len(v.segments)
			if n := len(inputs.segments); n > 0 {
				at = slices.Index(v.segments, inputs.segments[n-1])
			}
			v.segments = slices.DeleteFunc(slices.Insert(v.segments, at, outputs...),
				func(layer *sealed) bool { return slices.Contains(inputs.segments, layer) })
			v.heads = slices.Delete(v.heads, 0, len(inputs.heads))
		})
	}
	s.unpinScans()
	unused := inputs
	if err != nil {
		unused = layers{segments: outputs}
	}
	_ = unused.close() // nothing in these files is needed any more
	if errors.Is(err, disk.ErrUnsure) {
		return err
	}
	for _, layer := range unused.segments {
		s.discard(s.segmentPath(layer.number))
	}
	for _, h := range unused.heads {
		s.discard(s.logPath(h.number))
	}
	return err
}

// writeSegments returns what it has written even if it fails.
func (s *Store) writeSegments(inputs layers) (outputs []*sealed, err error) {
	start := s.Horizon()
	days, err := digest.Collect(nil, inputs.within(start, series.MaxTime).digests(), digest.Day, start, series.MaxTime)
	if err != nil {
		return nil, err
	}
	ends := []int64{series.MaxTime}
	if len(inputs.heads) > 0 {
		ends = planSeal(days)
	}
	for _, end := range ends {
		n, _ := slices.BinarySearchFunc(days, end, func(c digest.Cell, t int64) int { return cmp.Compare(c.Start, t) })
		layer, err := s.writeSegment(inputs.within(start, end), start, end, days[:n])
		if err != nil {
			return outputs, err
		}
		if layer != nil {
			outputs = append(outputs, layer)
		}
		start, days = max(start, end+1), days[n:]
	}
	return outputs, nil
}

// writeSegment writes the samples from start to end, which are day borders. It returns nil if there are none.
func (s *Store) writeSegment(inputs layers, start, end int64, days []digest.Cell) (layer *sealed, err error) {
	record, maxSeries := segmentRecord{Number: s.numbers.Add(1)}, int64(0)
	for _, input := range inputs.segments {
		record.Overrides, maxSeries = record.Overrides || input.overrides, maxSeries+input.Series
	}
	for _, input := range inputs.heads {
		record.Overrides, maxSeries = record.Overrides || input.overrides, maxSeries+int64(input.Len())
	}
	if maxSeries == 0 || start > end {
		return nil, nil
	}
	path := s.segmentPath(record.Number)
	defer func() {
		if layer == nil {
			s.discard(path)
		}
	}()
	w, err := segment.Create(s.fs, path, maxSeries, s.budget.job())
	if err != nil {
		return nil, err
	}
	if err = s.copySamples(w, inputs, start, end); err == nil {
		err = s.copyDigests(w, inputs, days)
	}
	if err != nil {
		w.Abandon()
		return nil, err
	}
	if record.Info, err = w.Finish(); err != nil || record.Info.Samples == 0 {
		return nil, err
	}
	return s.openSealed(record)
}

func (s *Store) copySamples(w *segment.Writer, inputs layers, start, end int64) error {
	var u piece.Union
	err := u.Seek(inputs.cursors(selector.Filter{nil}, nil, false), nil)
	for ; err == nil && u.Key() != nil; err = u.Next() {
		for from, last := start, false; !last; {
			p, err := u.Piece(from, end, piece.Compact)
			if err == nil && p.Count > 0 {
				err = w.Add(u.Key(), p.Summary, p.Encoded)
			}
			if err = cmp.Or(err, s.err()); err != nil {
				return err
			}
			from, last = p.MaxTime+1, p.Last
		}
	}
	return err
}

func (s *Store) copyDigests(w *segment.Writer, inputs layers, days []digest.Cell) (err error) {
	sources := inputs.digests()
	var minutes []digest.Cell
	for _, day := range days {
		minutes, err = digest.Collect(minutes, sources, digest.Minute, day.Start, day.Start+digest.Day-1)
		if err = cmp.Or(err, s.err()); err != nil {
			return err
		}
		w.AddCells(digest.Minute, minutes)
	}
	w.AddCells(digest.Day, days)
	return nil
}
