package result

import (
	"bytes"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Span sums up a stretch of a result, and checks the order within it. Spans can be made side by
// side, and State.Append then joins them in a time that does not depend on their length.
//
// A stretch may begin and end inside a series. So its first and its last series stay out of the
// checksum until it is known what lies beside them. The zero Span is empty.
type Span struct {
	first series.Cursor
	// The first series moves from tally to here when a second one begins.
	headCount   int64
	headSum     uint64
	tally       series.Tally
	lastTime    int64
	oldest      int64
	nanSum      uint64
	written     stream.Tally
	generated   int64
	missing     []MissingShard
	unconfirmed []int
}

// Reset empties s and keeps its memory.
func (s *Span) Reset() {
	*s = Span{first: series.Cursor{Key: s.first.Key[:0]}, tally: series.Tally{Key: s.tally.Key[:0]}}
}

// First returns the position of the first sample, or the zero Cursor.
func (s *Span) First() series.Cursor { return s.first }

// Missing returns the stretch's gaps.
func (s *Span) Missing() []MissingShard { return s.missing }

func (s *Span) last() series.Cursor { return series.Cursor{Key: s.tally.Key, Time: s.lastTime} }

// AddRecords appends records to the stretch. It reads only their headers and keys, and keeps none of their memory.
func (s *Span) AddRecords(records []byte) error {
	for record, err := range stream.All(records) {
		if err != nil {
			return err
		}
		switch record.Kind() {
		case stream.Piece:
			if err := s.Add(record.Key(), record.Summary()); err != nil {
				return err
			}
		case stream.Gap:
			s.missing = withGap(s.missing, record.Shard(), later(s.last(), record.Position()))
		case stream.Unconfirmed:
			s.unconfirmed = append(s.unconfirmed, record.Shard())
		case stream.Progress:
		default:
			return Misplaced(record)
		}
	}
	return nil
}

// Add appends a run of one series' samples to the stretch.
func (s *Span) Add(key series.Key, run chunk.Summary) error {
	begin := series.Cursor{Key: key, Time: run.MinTime}
	switch order := bytes.Compare(s.tally.Key, key); {
	case order > 0, order == 0 && (run.MinTime <= s.lastTime || len(key) == 0):
		return Disorder(s.last(), begin)
	case s.first.IsZero():
		s.first.Set(begin)
		s.oldest = run.MinTime
	case order < 0 && s.headCount == 0:
		s.headCount, s.headSum = s.tally.Count, s.tally.Sum
		s.tally.Count = 0
	}
	s.tally.Add(key, run.Count, run.Sum)
	if key.Generated() {
		s.generated += int64(run.Count)
	} else {
		s.written.Add(key, run)
	}
	if run.NaNSum != 0 {
		s.nanSum += run.NaNSum * (key.Hash() | 1)
	}
	s.lastTime, s.oldest = run.MaxTime, min(s.oldest, run.MinTime)
	return nil
}

// Misplaced returns the error for a kind of record that an export cannot have.
func Misplaced(record stream.Record) error {
	return fmt.Errorf("a record of kind %d does not belong in an export", record.Kind())
}

// Disorder returns the error for a sample that does not lie after the one before it.
func Disorder(before, after series.Cursor) error {
	if before.Compare(after) == 0 {
		return fmt.Errorf("series %.200v is out of order: it has two samples at %s", after.Key, FormatTime(after.Time))
	}
	return fmt.Errorf("series %.200v at %s is out of order: it follows %.200v at %s",
		after.Key, FormatTime(after.Time), before.Key, FormatTime(before.Time))
}

// FormatTime formats a sample's time for a message.
func FormatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }

func later(a, b series.Cursor) series.Cursor {
	if a.Covers(b) {
		return a
	}
	return b
}
