package store

// LastDeletion returns an index that is not before the last deletion applied, and not after LastEdit.
func (s *Store) LastDeletion() uint64 { return min(s.versions.Current().Latest.Removed, s.LastEdit()) }

// DeletedThrough is like LastDeletion, but a split or the retention does not raise it.
func (s *Store) DeletedThrough() uint64 { return s.versions.Current().Latest.DeletedThrough() }

// LastRemoval returns the last entry that may have changed or taken away a sample, rather than only added some.
func (s *Store) LastRemoval() uint64 {
	v := s.versions.Current()
	return max(v.Active.Extent().Edit, v.Latest.Removed)
}
