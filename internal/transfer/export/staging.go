package export

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// What the staging folder holds. Spark and pyarrow pass over names that begin with an underscore.
const (
	lockName       = files.UnfinishedLock
	checkpointName = "_checkpoint.json"
	dataName       = "_data"     // becomes OUT; lanes after the first have their number appended
	replacedName   = "_replaced" // an earlier export, on its way out
	guardName      = "_guard"
)

// stagedSuffix keeps a part that is not published from patterns such as **/*.parquet, which pass over nothing.
const stagedSuffix = ".tmp"

// A staging is a destination that builds the output in the folder OUT.partial, and
// gives it its final name once it is whole. Every step is either recorded in the
// checkpoint or harmless to repeat, so the process may die between any two.
type staging struct {
	job      Job
	format   format
	out, dir string
	// inside says that out is a folder that cannot be renamed, so dir is OUT/.partial.
	inside bool
	lock   *flock.Flock
}

// openStaging locks the staging folder. It loads c from there if the job resumes, and else empties it.
func openStaging(job Job, format format, c *checkpoint) (destination, error) {
	out, err := filepath.Abs(job.Out)
	if err != nil {
		return nil, err
	}
	if target, err := filepath.EvalSymlinks(out); err == nil { // as a shell does, write to where a link leads
		out = target
	}
	s := &staging{job: job, format: format, out: out, dir: out + files.UnfinishedSuffix}
	if format.folder && mustStay(out) {
		s.inside, s.dir = true, filepath.Join(out, files.UnfinishedSuffix)
	}
	if err := s.acquire(); err != nil {
		return nil, err
	}
	if err := s.prepare(c); err != nil {
		keep := exists(s.path(checkpointName))
		return nil, errors.Join(err, s.close(keep))
	}
	return s, nil
}

// mustStay reports whether path is a folder that cannot be exchanged for another:
// a mount point, the working directory, or an entry of a folder that we may not change.
func mustStay(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() {
		return false
	}
	if working, err := os.Stat("."); err == nil && os.SameFile(info, working) {
		return true
	}
	return isMountPoint(path) || unix.Access(filepath.Dir(path), unix.W_OK) != nil
}

func isMountPoint(path string) bool {
	mounted, _ := mountinfo.Mounted(path) // if it cannot be told, a rename is the best try
	return mounted
}

func (s *staging) acquire() error {
	entries, _ := os.ReadDir(s.dir) // MkdirAll reports what is wrong with it
	inUse := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !isIncidental(e.Name()) })
	if exists(s.path(files.OldUnfinishedLock)) {
		return s.adopt(entries)
	}
	if inUse && !exists(s.path(lockName)) {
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
	if err == nil && !locked {
		return fault.New(fault.BadRequest, "another export is writing to %s", s.out)
	}
	return err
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

func (s *staging) prepare(c *checkpoint) (err error) {
	if err := s.putBack(); err != nil {
		return err
	}
	if _, err := s.findEarlier(); err != nil {
		return err
	}
	var saved *checkpoint
	if s.job.Resume {
		saved, err = s.resume()
		if err != nil {
			return err
		}
	}
	if saved == nil {
		return s.empty()
	}
	*c = *saved
	return nil
}

func (s *staging) path(name string) string { return filepath.Join(s.dir, name) }

func (s *staging) lanePath(lane int) string {
	if lane == 0 {
		return s.path(dataName)
	}
	return s.path(fmt.Sprint(dataName, lane))
}

func (s *staging) open(lane int, was stored) (sink, error) {
	if s.format.folder {
		folder, err := s.openFolder(lane, was.Parts)
		return &folderSink{folder, was.Parts, cmp.Or(s.job.partInterval, defaultPartInterval), time.Now()}, err
	}
	file, err := openFileSink(s.lanePath(lane), was)
	if err == nil && lane == 0 && was.Bytes == 0 {
		if err = file.write(s.format.header); err != nil {
			file.close()
		}
	}
	return file, err
}

func (s *staging) openFolder(lane int, closed []table.File) (*parquet.Folder, error) {
	folder, err := parquet.OpenFolder(s.path(dataName), s.format.columns, fmt.Sprintf("%02d-", lane), closed)
	if err == nil {
		folder.Suffix = stagedSuffix
	}
	return folder, err
}

func (s *staging) save(c *checkpoint) error {
	// The names of the files that c counts on must be durable before c is.
	dir := s.dir
	if s.format.folder && exists(s.path(dataName)) {
		dir = s.path(dataName)
	}
	if err := syncDir(dir); err != nil {
		return err
	}
	if err := c.store(s.path(checkpointName)); err != nil {
		return err
	}
	return syncDir(s.dir)
}

func (s *staging) finish(c *checkpoint) error {
	if !c.Sealed {
		assemble := s.assembleFile
		if s.format.folder {
			assemble = s.assembleFolder
		}
		if err := assemble(c); err != nil {
			return err
		}
		c.Sealed = true
		if err := s.save(c); err != nil {
			return err
		}
	}
	return s.publish(c)
}

// assembleFile appends the other lanes and the footer to the first lane's file.
func (s *staging) assembleFile(c *checkpoint) error {
	first := &c.Lanes[0].Stored
	file, err := openFileSink(s.lanePath(0), *first)
	if err != nil {
		return err
	}
	defer file.close()
	for i := 1; i < len(c.Lanes); i++ {
		if c.Lanes[i].Stored.Bytes == 0 {
			continue
		}
		if err := copyStored(file, s.lanePath(i), c.Lanes[i].Stored); err != nil {
			return err
		}
		// Recording each lane lets its file go, so the disk never holds the export twice.
		if *first, err = file.mark()(); err != nil {
			return err
		}
		c.Lanes[i].Stored = stored{}
		if err := s.save(c); err != nil {
			return err
		}
		if err := os.Remove(s.lanePath(i)); err != nil {
			return err
		}
	}
	if err := file.write(s.format.footer(c.trailer())); err != nil {
		return err
	}
	*first, err = file.mark()()
	return err
}

// assembleFolder checks the parts, and puts the manifest beside them.
func (s *staging) assembleFolder(c *checkpoint) error {
	dir := s.path(dataName)
	if len(c.parts()) == 0 { // a part without rows gives readers the schema
		folder, err := s.openFolder(0, nil)
		if err != nil {
			return err
		}
		defer folder.Close()
		part, err := folder.Cut()()
		if err != nil {
			return err
		}
		c.Lanes[0].Stored.Parts = []table.File{part}
	}
	parts := c.parts()
	for i, part := range parts {
		if err := part.Check(table.Disk{}, dir); err != nil {
			return err
		}
		parts[i].Name = finalName(part)
	}
	return c.manifest(parts).Save(files.ManifestPath(dir))
}

func finalName(part table.File) string { return strings.TrimSuffix(part.Name, stagedSuffix) }

func (s *staging) close(keep bool) error {
	if keep {
		return s.lock.Close()
	}
	// The export's outcome is settled, and leftovers harm no later one.
	if err := s.remove(); err != nil {
		s.job.Notify(fmt.Sprintf("warning: %s could not be removed: %v", s.dir, err))
	}
	return nil
}

func (s *staging) remove() error {
	err := s.empty()
	if err == nil { // otherwise the lock's file stays, which marks the folder as ours
		err = os.Remove(s.path(lockName))
	}
	if err := errors.Join(err, s.lock.Close()); err != nil {
		return err
	}
	// NFS and FUSE keep a removed file under a hidden name until a moment after it is closed.
	const tries, pause = 50, 10 * time.Millisecond
	for range tries {
		err = os.Remove(s.dir)
		if !errors.Is(err, unix.ENOTEMPTY) {
			break
		}
		time.Sleep(pause)
	}
	return err
}

// empty removes all but the lock. The checkpoint goes first, as it speaks of the rest, and the guard last.
func (s *staging) empty() error {
	if err := os.RemoveAll(s.path(checkpointName)); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if name := entry.Name(); name != lockName && name != guardName {
			err = errors.Join(err, os.RemoveAll(s.path(name)))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(s.path(guardName))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	err = dir.Sync()
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil // SMB shares, among others, have no way to sync a folder
	}
	return errors.Join(err, dir.Close())
}
