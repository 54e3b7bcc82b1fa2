package store

// Peek reads a byte of one file, as the scrub would. It hangs if the disk does. Errors are left to the scrub.
func (s *Store) Peek() {
	v, err := s.acquire()
	if err != nil {
		return
	}
	defer v.release()
	for f := range v.files {
		if f.extent.Size > 0 {
			_, _ = f.sequential().Fetch(nil, 0, 1)
			return
		}
	}
}
