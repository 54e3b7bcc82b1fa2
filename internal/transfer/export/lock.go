package export

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/files"
)

// errLockGone means that a job which was ending has removed the lock's file, or its folder.
var errLockGone = errors.New("the lock's file was removed")

// acquire chooses the staging folder, and locks it.
//
// Whether a folder must stay depends on who runs the job and from where, so an output has two places for
// its staging folder. A job takes the one that an unfinished run has left, and yields to a job in the other.
func (s *staging) acquire() error {
	beside, inside := s.out+files.UnfinishedSuffix, filepath.Join(s.out, files.UnfinishedSuffix)
	isLeftIn := func(dir string) bool {
		return exists(filepath.Join(dir, lockName)) && unix.Access(dir, unix.W_OK) == nil
	}
	s.stays = s.format.folder && (mustStay(s.out) || isLeftIn(inside))
	other := inside
	if s.dir = beside; s.stays && (isLeftIn(inside) || isMountPoint(s.out) || !isLeftIn(beside)) {
		s.dir, other = inside, beside
	}
	const tries = 10
	err := errLockGone
	for try := 0; try < tries && errors.Is(err, errLockGone); try++ {
		err = s.lockFolder()
	}
	if err == nil && isLocked(filepath.Join(other, lockName)) {
		return errors.Join(s.errBusy(), s.close(s.holdsWork()))
	}
	return err
}

// mustStay reports whether path is a folder that cannot be exchanged for another:
// a mount point, the working directory, or an entry of a folder that we may not change.
func mustStay(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return false
	}
	return ospath.Same(path, ".") || isMountPoint(path) || unix.Access(filepath.Dir(path), unix.W_OK) != nil
}

func isMountPoint(path string) bool {
	mounted, _ := mountinfo.Mounted(path) // if it cannot be told, a rename is the best try
	return mounted
}

func isLocked(path string) bool {
	probe := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer probe.Close()
	free, err := probe.TryRLock()
	return err == nil && !free
}

func (s *staging) lockFolder() error {
	entries, _ := os.ReadDir(s.dir) // MkdirAll reports what is wrong with it
	has := func(name string) bool {
		return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == name })
	}
	if has(files.OldUnfinishedLock) {
		return s.adopt(entries)
	}
	if !has(lockName) && slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !files.IsIncidental(e.Name()) }) {
		return fault.New(fault.BadRequest, "%s is in the way, and is not an unfinished export", s.dir)
	}
	if err := os.MkdirAll(s.dir, 0o777); err != nil {
		return err
	}
	return s.tryLock(lockName)
}

func (s *staging) tryLock(name string) error {
	s.lock = flock.New(s.path(name))
	locked, err := s.lock.TryLock()
	switch {
	case err == nil && !locked:
		return s.errBusy()
	case err == nil:
		err = s.disk.do(s.checkLock)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = errLockGone
	}
	if err != nil {
		return errors.Join(err, s.lock.Close())
	}
	return nil
}

// checkLock makes sure that the lock's path still names the file that is locked.
func (s *staging) checkLock() error {
	held, err := s.lock.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(s.lock.Path())
	if err == nil && !os.SameFile(held, named) {
		return errLockGone
	}
	return err
}

func (s *staging) errBusy() error {
	return fault.New(fault.BadRequest, "another export is writing to %s", s.out)
}

// adopt locks the staging folder of an earlier release, and gives its entries their underscores.
// The lock is renamed last, so that a run which dies here leaves the rest to the next.
func (s *staging) adopt(entries []fs.DirEntry) error {
	err := s.tryLock(files.OldUnfinishedLock)
	for _, entry := range entries {
		if name := entry.Name(); err == nil && name != files.OldUnfinishedLock && name[0] != '_' {
			err = os.Rename(s.path(name), s.path("_"+name))
		}
	}
	if err == nil {
		err = os.Rename(s.path(files.OldUnfinishedLock), s.path(lockName))
	}
	if err != nil {
		return errors.Join(err, s.lock.Close())
	}
	return nil
}
