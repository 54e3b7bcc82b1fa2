package store

// LastDeletion returns an index that is not before the last deletion applied, and not after LastEdit.
func (s *Store) LastDeletion() uint64 { return min(s.versions.Current().Latest.Removed, s.LastEdit()) }

// DeletedThrough is like LastDeletion, but a split or the retention does not raise it.
func (s *Store) DeletedThrough() uint64 { return s.versions.Current().Latest.DeletedThrough() }
