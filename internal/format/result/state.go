package result

import (
	"bytes"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A State is all that is known of a result up to some position, and so all that
// is needed to go on from there.
type State struct {
	Position series.Cursor
	Tally    series.Tally
	// Missing holds each shard's earliest gap.
	Missing []MissingShard
}

// Add follows the next run of records and checks their order. It reads only
// their headers.
func (s *State) Add(records []byte) error {
	position := s.Position
	for record, err := range stream.All(records) {
		if err != nil {
			return err
		}
		switch record.Kind() {
		case stream.Piece:
			if position.Covers(record.First()) {
				return fmt.Errorf("series %.200v at %d is out of order: it follows %.200v at %d",
					record.Key(), record.First().Time, position.Key, position.Time)
			}
			summary := record.Summary()
			s.Tally.Add(record.Key(), summary.Count, summary.Sum)
			position = record.Position()
		case stream.Gap:
			// What came before the gap is whole, even if the response that
			// reports it began later and has had nothing from the shard.
			after := record.Position()
			if position.Covers(after) {
				after = position
			}
			s.Missing = withGap(s.Missing, MissingShard{record.Shard(), after.Clone()})
		case stream.Progress:
		default:
			return fmt.Errorf("a record of kind %d does not belong in an export", record.Kind())
		}
	}
	s.Position.Set(position)
	return nil
}

// Trailer returns the trailer of a result that ends here.
func (s *State) Trailer() Trailer { return Trailer{s.Tally.Totals(), s.Missing} }

// Clone returns a copy that later records do not change.
func (s *State) Clone() State {
	clone := *s
	clone.Position, clone.Tally.Key = s.Position.Clone(), bytes.Clone(s.Tally.Key)
	return clone
}
