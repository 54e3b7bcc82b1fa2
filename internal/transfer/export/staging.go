package export

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// What the staging folder holds. Spark and pyarrow pass over names that begin with an underscore.
const (
	lockName        = files.UnfinishedLock
	checkpointName  = "_checkpoint.json"
	dataName        = "_data"    // what lanes write; those after the first have their number appended
	readyName       = "_ready"   // the whole output, on its way in
	earlierName     = "_earlier" // an earlier export, on its way out
	replacementName = "_replacement.json"
	guardName       = "_guard"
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
	// stays says that out is a folder that cannot be renamed. dir may then be OUT/.partial.
	stays bool
	lock  *flock.Flock
	disk  disk
}

// openStaging locks the staging folder. It loads c from there if the job resumes, and else empties it.
func openStaging(job Job, format format, c *checkpoint) (destination, error) {
	out, err := ospath.Target(job.Out)
	if err != nil {
		return nil, err
	}
	if err := checkNotNestedOnDisk(out); err != nil {
		return nil, err
	}
	s := &staging{job: job, format: format, out: out, disk: job.disk}
	if err := s.acquire(); err != nil {
		return nil, err
	}
	if err := s.settle(); err != nil {
		return nil, errors.Join(err, s.close(true))
	}
	if err := s.prepare(c); err != nil {
		return nil, errors.Join(err, s.close(s.holdsWork()))
	}
	return s, nil
}

func (s *staging) holdsWork() bool {
	has, err := s.disk.has(s.path(checkpointName))
	return has || err != nil
}

func (s *staging) prepare(c *checkpoint) (err error) {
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
		folder.Suffix, folder.Layout, folder.Computed = stagedSuffix, s.job.Layout, s.format.computed
	}
	return folder, err
}

func (s *staging) save(c *checkpoint) error {
	// The names of the files that c counts on must be durable before c is.
	dir := s.dir
	if s.format.folder && exists(s.path(dataName)) {
		dir = s.path(dataName)
	}
	if err := ospath.SyncDir(dir); err != nil {
		return err
	}
	if err := c.store(s.path(checkpointName)); err != nil {
		return err
	}
	return ospath.SyncDir(s.dir)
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

// assembleFolder gives an empty export a part without rows, from which readers get the schema.
func (s *staging) assembleFolder(c *checkpoint) error {
	if len(c.parts()) > 0 {
		return nil
	}
	folder, err := s.openFolder(0, nil)
	if err != nil {
		return err
	}
	defer folder.Close()
	part, err := folder.Cut()()
	if err == nil {
		c.Lanes[0].Stored.Parts = []table.File{part}
	}
	return err
}

func (s *staging) close(keep bool) error {
	if keep || s.mayBeReplacing() {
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
		if errors.Is(err, fs.ErrNotExist) || exists(s.path(lockName)) { // the next job has the folder
			return nil
		}
		if !errors.Is(err, unix.ENOTEMPTY) {
			break
		}
		time.Sleep(pause)
	}
	return err
}

// empty removes all but the lock. The checkpoint goes first, as it speaks of the rest, and the guard last.
func (s *staging) empty() error {
	if err := s.disk.removeAll(s.path(checkpointName)); err != nil {
		return err
	}
	if exists(s.path(earlierName)) { // no replacement's record may come back without the files that it names
		if err := s.disk.sync(s.dir); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if name := entry.Name(); name != lockName && name != guardName {
			err = errors.Join(err, s.disk.removeAll(s.path(name)))
		}
	}
	if err != nil {
		return err
	}
	return s.disk.removeAll(s.path(guardName))
}
