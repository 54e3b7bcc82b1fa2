package version

import (
	"errors"
	"os"
	"sync"
)

// debris lists the files that have yet to be removed. They may hold samples that are deleted later.
type debris struct {
	mu sync.Mutex
	// unsure files are named by a manifest that may have reached the disk. They can go once a later one has.
	unsure []File
	// unremoved has the paths whose removal has failed.
	unremoved []string
}

func (d *debris) addUnsure(files []File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsure = append(d.unsure, files...)
}

func (d *debris) takeUnsure() (files []File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	files, d.unsure = d.unsure, nil
	return files
}

// Discard removes a file that no manifest names. If that fails, each tick tries again.
func (s *Set) Discard(path string) (isGone bool) {
	if err := s.FS.Remove(path); err == nil || errors.Is(err, os.ErrNotExist) {
		return true
	}
	s.debris.mu.Lock()
	defer s.debris.mu.Unlock()
	s.debris.unremoved = append(s.debris.unremoved, path)
	return false
}

// DiscardAll removes files that no manifest names.
func (s *Set) DiscardAll(files []File) {
	for _, f := range files {
		s.Discard(s.FilePath(f.Number, f.Suffix))
	}
}

// RetryDiscards reports whether any file is still left.
func (s *Set) RetryDiscards() (remain bool) {
	s.debris.mu.Lock()
	paths := s.debris.unremoved
	s.debris.unremoved = nil
	s.debris.mu.Unlock()
	for _, path := range paths {
		remain = !s.Discard(path) || remain
	}
	return remain
}
