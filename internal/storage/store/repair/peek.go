package repair

// Peek reads a byte of one file, as the scrub would. It hangs if the disk does. Errors are left to the scrub.
func (s *Repairer) Peek() {
	v, err := s.versions.Acquire()
	if err != nil {
		return
	}
	defer v.Release()
	for f := range v.Files {
		if f.Extent.Size > 0 {
			_, _ = f.Sequential().Fetch(nil, 0, 1)
			return
		}
	}
}
