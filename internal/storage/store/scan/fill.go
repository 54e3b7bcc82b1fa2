package scan

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/read"
)

// Fill looks at the clock after each seriesPerClock series, and ends after maxFillTime, so that the pump can yield to writes.
const (
	seriesPerClock = 16
	maxFillTime    = 250 * time.Microsecond
)

// Fill implements stream.Filler. It takes whole series for as long as they are plain, as read.Joiner has it, and stops at the first other.
func (s *scan) Fill(dst []byte) stream.Batch {
	batch := stream.Batch{Bytes: dst}
	defer s.unpin()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil || !s.finished || s.listsEmpty || s.view != s.scanner.versions.Current() {
		return batch
	}
	kind := s.record.Kind()
	joiner := s.reader.Joiner(kind)
	if joiner == nil {
		return batch
	}
	s.effort = 0
	for count, began := 1, time.Now(); s.effort < read.MaxEffort && s.fillSeries(&batch, joiner); count++ {
		if count%seriesPerClock == 0 && time.Since(began) > maxFillTime {
			break
		}
	}
	if batch.Last != nil { // the scan needs only its position
		s.record = stream.AppendDigest(s.record[:0], batch.Last.Key(), batch.Last.Summary())
	}
	return batch
}

// fillSeries goes to the next series, and reports whether it has finished that. Otherwise Next begins there.
func (s *scan) fillSeries(batch *stream.Batch, joiner *read.Joiner) bool {
	if s.err = s.walk.Next(); s.err != nil {
		return false
	}
	s.from, s.focused, s.finished = s.span.Start, false, false
	row, before := s.walk.Row, len(batch.Bytes)
	if !row.Selected || len(row.Key) > stream.UsualKeyBytes || s.filter.HasGuessed() {
		return false
	}
	if s.req.Wants(row.Key) {
		if !joiner.Append(batch, row) {
			return false
		}
		if len(batch.Bytes) == before {
			s.noteVain()
		}
	}
	s.finished = true
	return true
}
