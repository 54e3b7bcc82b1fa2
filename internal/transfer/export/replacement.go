package export

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/sluice/internal/format/envelope"
)

const replacementVersion = 1

// A replacement puts files in the place of others, which takes several renames. It is recorded before the
// first, and counts from the last on. Until then an error, or the run that follows a kill, takes it back.
//
// All earlier files leave before a new one comes, and each rename has one end in the staging folder.
// So that folder alone shows how far a replacement has come.
type replacement struct {
	// Inside says that the names are those of a folder's entries. Otherwise they lie beside the output's.
	Inside bool `json:"inside,omitempty"`
	// Old and New are in the order of their renames.
	Old []string `json:"old"`
	New []string `json:"new"`
}

// folders returns where r's files are published, where the new ones wait, and where the old ones go.
func (s *staging) folders(r replacement) (public, waiting, aside string) {
	if r.Inside {
		return s.out, s.ready(), s.path(earlierName)
	}
	return filepath.Dir(s.out), s.path(readyName), s.path(earlierName)
}

// replace carries r out. If it fails, the output is as it was, or else the error says so.
func (s *staging) replace(r replacement) error {
	err := s.advance(r)
	if err == nil {
		return nil
	}
	if stuck := s.undo(r); stuck != nil {
		return fmt.Errorf("%w; %w", err, s.errHalfReplaced(stuck))
	}
	return err
}

func (s *staging) errHalfReplaced(cause error) error {
	return fmt.Errorf("%s may be half replaced, so keep %s, from which the next export to that path mends it: %w",
		s.out, s.dir, cause)
}

func (s *staging) advance(r replacement) error {
	public, waiting, aside := s.folders(r)
	if err := s.disk.mkdirAll(aside); err != nil {
		return err
	}
	if err := s.disk.do(func() error { return envelope.WriteFile(s.path(replacementName), replacementVersion, r) }); err != nil {
		return err
	}
	if err := s.disk.sync(s.dir); err != nil {
		return err
	}
	if r.Inside {
		if err := s.writeGuard(s.out); err != nil {
			return err
		}
	}
	if err := s.move(r.Old, public, aside); err != nil {
		return err
	}
	last := len(r.New) - 1
	if err := s.move(r.New[:last], waiting, public); err != nil {
		return err
	}
	if err := s.move(r.New[last:], waiting, public); err != nil {
		return err
	}
	return s.forget(r)
}

// undo may itself be cut short, and repeated.
func (s *staging) undo(r replacement) error {
	public, waiting, aside := s.folders(r)
	left, entered, err := s.progress(r)
	if err != nil {
		return err
	}
	if len(left)+len(entered) == 0 {
		return s.forget(r)
	}
	for _, dir := range []string{public, waiting} { // which somebody may have cleared away
		if err := s.disk.mkdirAll(dir); err != nil {
			return err
		}
	}
	if guard := filepath.Join(s.out, incompleteName); r.Inside && !exists(guard) {
		if err := s.disk.writeFile(guard, ""); err != nil { // an empty one needs no room on a full disk
			return err
		}
	}
	slices.Reverse(entered)
	if err := s.move(entered, public, waiting); err != nil {
		return err
	}
	slices.Reverse(left)
	if err := s.move(left, aside, public); err != nil {
		return err
	}
	return s.forget(r)
}

// progress returns those of r's old files that have left, and those of its new ones that have come.
func (s *staging) progress(r replacement) (left, entered []string, err error) {
	public, waiting, aside := s.folders(r)
	if left, _, err = s.sortOut(r.Old, aside); err != nil || len(left) < len(r.Old) {
		return left, nil, err
	}
	_, gone, err := s.sortOut(r.New, waiting)
	if err == nil {
		entered, _, err = s.sortOut(gone, public)
	}
	return left, entered, err
}

// sortOut returns the names that dir has, and the others.
func (s *staging) sortOut(names []string, dir string) (present, absent []string, _ error) {
	for _, name := range names {
		switch has, err := s.disk.has(filepath.Join(dir, name)); {
		case err != nil:
			return nil, nil, err
		case has:
			present = append(present, name)
		default:
			absent = append(absent, name)
		}
	}
	return present, absent, nil
}

func (s *staging) move(names []string, from, to string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := s.disk.rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return s.disk.sync(to, from)
}

// forget ends r, once it is wholly done or undone.
func (s *staging) forget(r replacement) error {
	if r.Inside {
		if err := s.disk.removeAll(filepath.Join(s.out, incompleteName)); err != nil {
			return err
		}
		if err := s.disk.sync(s.out); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.disk.removeAll(s.path(replacementName))
}

// settle deals with a replacement that an earlier run has left. It needs no server.
func (s *staging) settle() error {
	if recorded, err := s.disk.has(s.path(replacementName)); err != nil {
		return err
	} else if !recorded {
		return s.checkNoneUnrecorded()
	}
	if err := s.settleRecorded(); err != nil {
		return s.errHalfReplaced(err)
	}
	return nil
}

func (s *staging) settleRecorded() error {
	text, err := os.ReadFile(s.path(replacementName))
	if err != nil {
		return err
	}
	var r replacement
	if err := envelope.Unmarshal(text, replacementVersion, &r); err != nil {
		return fmt.Errorf("%s: %w", s.path(replacementName), err)
	}
	switch _, entered, err := s.progress(r); {
	case err != nil:
		return err
	case len(entered) == len(r.New):
		return s.forget(r)
	}
	s.job.Notify(fmt.Sprintf("an export was stopped while it replaced %s; putting back what was there", s.out))
	return s.undo(r)
}
