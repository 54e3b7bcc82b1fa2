package store

// LastDeletion returns an index that is not before the last deletion applied, and not after LastEdit.
func (s *Store) LastDeletion() uint64 { return min(s.view.Load().state.Removed, s.LastEdit()) }
