package result

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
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
	// Unconfirmed is the Trailer's. A change makes a new list.
	Unconfirmed []int `json:",omitempty"`
	// NaNSum covers the bits of NaNs, and so staleness markers, which the checksum takes all alike.
	NaNSum uint64 `json:",omitempty"`
	// Written tallies the samples that are not Generated. Both fall short if fd531f7c has had a hand in the State.
	Written   stream.Tally `json:",omitzero"`
	Generated int64        `json:",omitempty"`
	// Oldest is the time of the earliest sample. It is nil if there is none, or if an earlier release made the State.
	Oldest *int64 `json:",omitempty"`
}

// ErrExpiredMidway means that retention has removed a stretch of time of which a result already had samples.
var ErrExpiredMidway = errors.New("only some series would have them; export again, or give a start that will not expire meanwhile")

// CheckWholeFrom fails if s has samples before start, from where on the rest of the result was read.
func (s *State) CheckWholeFrom(start int64) error {
	if s.Oldest == nil || *s.Oldest >= start {
		return nil
	}
	return ExpiredMidway(start)
}

// ExpiredMidway returns an ErrExpiredMidway for the samples before start.
func ExpiredMidway(start int64) error {
	return fmt.Errorf("%w, so %w",
		fault.New(fault.BadRequest, "samples before %s have expired during the export", FormatTime(start)), ErrExpiredMidway)
}

// Add follows the next run of records and checks their order. It reads only their headers and keys.
func (s *State) Add(records []byte) error {
	var span Span
	if err := span.AddRecords(records); err != nil {
		return err
	}
	return s.Append(&span)
}

// Append follows the stretch that span sums up. It keeps none of span's memory.
func (s *State) Append(span *Span) error {
	if !span.first.IsZero() && s.Position.Covers(span.first) {
		return Disorder(s.Position, span.first)
	}
	for _, gap := range span.missing {
		// What came before the gap is whole, even if the response that
		// reports it began later and has had nothing from the shard.
		s.Missing = withGap(s.Missing, gap.Shard, later(s.Position, gap.After))
	}
	if len(span.unconfirmed) > 0 {
		s.Unconfirmed = stream.UnionOfShards(s.Unconfirmed, span.unconfirmed)
	}
	if span.first.IsZero() {
		return nil
	}
	s.NaNSum += span.nanSum
	s.Written, s.Generated = s.Written.Plus(span.written), s.Generated+span.generated
	if s.Oldest == nil || span.oldest < *s.Oldest {
		s.Oldest = new(span.oldest)
	}
	if span.headCount > 0 {
		s.Tally.Add(span.first.Key, int(span.headCount), span.headSum)
	}
	s.Tally.Add(span.tally.Key, int(span.tally.Count), span.tally.Sum)
	s.Tally.Closed.Join(span.tally.Closed) // the series between the first and the last
	s.Position.Set(span.last())
	return nil
}

// Trailer returns the trailer of a result that ends here.
func (s *State) Trailer() Trailer {
	return Trailer{Totals: s.Tally.Totals(), Missing: s.Missing, Unconfirmed: s.Unconfirmed}
}

// MissingShards lists the shards that have a gap.
func (s *State) MissingShards() (shards []int) {
	for _, gap := range s.Missing {
		shards = append(shards, gap.Shard)
	}
	return shards
}

// GapsSince returns the gaps that s has gained since its Missing was known.
func (s *State) GapsSince(known []MissingShard) (news []MissingShard) {
	if len(known) == len(s.Missing) && (len(known) == 0 || &known[0] == &s.Missing[0]) { // any change makes a new list
		return nil
	}
	for _, gap := range s.Missing {
		if !slices.ContainsFunc(known, func(k MissingShard) bool { return k.Shard == gap.Shard && gap.After.Covers(k.After) }) {
			news = append(news, gap)
		}
	}
	return news
}

// Clone returns a copy that later records do not change.
func (s *State) Clone() State {
	clone := *s
	clone.Position, clone.Tally.Key = s.Position.Clone(), bytes.Clone(s.Tally.Key)
	return clone
}
