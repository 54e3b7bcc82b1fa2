package store

import (
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// These let a replica tell how much of the disk it may use for its peers.

// SpareBytes returns how much more can be put on the disk before the store is Full.
func (s *Store) SpareBytes() int64 { return s.versions.SpareRoom() }

// CanSpare reports whether SpareBytes is at least so many. It asks the disk only if that had less when
// it was last asked, as by Full. So it is cheap enough for every step of a replica.
func (s *Store) CanSpare(bytes int64) bool {
	return bytes <= s.versions.LastRoom.Load() || bytes <= s.versions.SpareRoom()
}

// MergeBytes returns the most that a merge of the present files may write: all tables, or the segments of one period.
func (s *Store) MergeBytes() (most int64) {
	v := s.versions.Current()
	for _, f := range v.Tables {
		most += f.Size
	}
	periods := make(map[version.Period]int64)
	for _, f := range v.Segments {
		p := version.PeriodOf(f.Times)
		periods[p] += f.Size
		most = max(most, periods[p])
	}
	return most
}
