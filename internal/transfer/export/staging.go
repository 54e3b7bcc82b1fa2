package export

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
)

// What the folder OUT.partial holds.
const (
	stagingSuffix  = ".partial"
	lockName       = "lock"
	checkpointName = "checkpoint.json"
	dataName       = "data"     // becomes OUT; lanes after the first have their number appended
	replacedName   = "replaced" // an earlier export, on its way out
)

// A staging is a destination that builds the output in a folder beside its final
// name, and renames it once it is whole. Every step is either recorded in the
// checkpoint or harmless to repeat, so the process may die between any two.
type staging struct {
	format   format
	out, dir string
	lock     *flock.Flock
	finished bool

	partInterval time.Duration
}

// finishedBefore returns the trailer of an export that --resume finds complete.
func (j Job) finishedBefore() (trailer result.Trailer, done bool, err error) {
	out, err := filepath.EvalSymlinks(j.Out)
	if !j.Resume || err != nil {
		return trailer, false, nil
	}
	m, err := files.LoadManifest(files.ManifestPath(out))
	if errors.Is(err, fs.ErrNotExist) {
		return trailer, false, nil
	}
	if err == nil {
		err = j.mayResume(out, spec{m.Format, m.Compression, m.Query, m.LabelColumns, m.PlainValues}, m.Trailer)
	}
	if err != nil {
		return trailer, false, err
	}
	for _, file := range m.Files {
		if err := file.Check(filepath.Dir(files.ManifestPath(out))); err != nil {
			return trailer, false, fmt.Errorf("%w; run without --resume to start again", err)
		}
	}
	return m.Trailer, true, nil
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
	s := &staging{format: format, out: out, dir: out + stagingSuffix, partInterval: cmp.Or(job.partInterval, defaultPartInterval)}
	if entries, _ := os.ReadDir(s.dir); len(entries) > 0 && !exists(s.path(lockName)) {
		return nil, fault.New(fault.BadRequest, "%s is in the way, and is not an unfinished export", s.dir)
	}
	if err := os.MkdirAll(s.dir, 0o777); err != nil {
		return nil, err
	}
	s.lock = flock.New(s.path(lockName))
	if locked, err := s.lock.TryLock(); err != nil || !locked {
		return nil, cmp.Or(err, error(fault.New(fault.BadRequest, "another export is writing to %s", out)))
	}

	if job.Resume && exists(s.path(checkpointName)) {
		if err = c.load(s.path(checkpointName)); err == nil {
			err = job.mayResume(s.dir, c.Spec, c.trailer())
		}
		for i, lane := range c.Lanes {
			if err == nil && lane.Stored.Bytes > 0 && !s.renamed(c) {
				err = copyStored(io.Discard, s.lanePath(i), lane.Stored)
			}
		}
		if err != nil {
			return nil, errors.Join(err, s.lock.Close())
		}
	} else {
		err = s.empty()
	}
	if err == nil && !c.Sealed {
		err = s.mayReplace()
	}
	if err != nil {
		return nil, errors.Join(err, s.close(c))
	}
	return s, nil
}

// mayReplace guards whatever is at the final name, unless it is a file or an earlier export's folder.
func (s *staging) mayReplace() error {
	info, err := os.Stat(s.out)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !s.format.folder && info.IsDir():
		return fault.New(fault.BadRequest, "%s is a folder, and this format writes a file", s.out)
	case !s.format.folder:
		return nil
	case !info.IsDir():
		return fault.New(fault.BadRequest, "%s is a file, and this format writes a folder", s.out)
	}
	manifest := files.ManifestPath(s.out)
	own := []string{filepath.Base(manifest)}
	if m, err := files.LoadManifest(manifest); err == nil {
		for _, file := range m.Files {
			own = append(own, file.Name)
		}
	}
	entries, err := os.ReadDir(s.out)
	for _, entry := range entries {
		if !slices.Contains(own, entry.Name()) {
			return fault.New(fault.BadRequest, "%s holds %s, which is no part of an export; choose a new or an empty folder", s.out, entry.Name())
		}
	}
	return err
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
		folder, err := parquet.OpenFolder(s.path(dataName), s.format.columns, fmt.Sprintf("%02d-", lane), was.Parts)
		return &folderSink{folder, was.Parts, s.partInterval, time.Now()}, err
	}
	file, err := openFileSink(s.lanePath(lane), was)
	if err == nil && lane == 0 && was.Bytes == 0 {
		if err = file.write(s.format.header); err != nil {
			file.close()
		}
	}
	return file, err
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
		seal := s.sealFile
		if s.format.folder {
			seal = s.sealFolder
		}
		if err := seal(c); err != nil {
			return err
		}
		c.Sealed = true
		if err := s.save(c); err != nil {
			return err
		}
	}
	err := s.publish(c)
	s.finished = err == nil
	return err
}

// sealFile appends the other lanes and the footer to the first lane's file.
func (s *staging) sealFile(c *checkpoint) error {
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

// sealFolder checks the parts, and puts the manifest beside them.
func (s *staging) sealFolder(c *checkpoint) error {
	dir := s.path(dataName)
	if len(c.parts()) == 0 { // a part without rows gives readers the schema
		folder, err := parquet.OpenFolder(dir, s.format.columns, "00-", nil)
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
	for _, part := range c.parts() {
		if err := part.Check(dir); err != nil {
			return err
		}
	}
	return c.manifest(c.parts()).Save(files.ManifestPath(dir))
}

// renamed reports whether an earlier run gave the output its final name.
func (s *staging) renamed(c *checkpoint) bool { return c.Sealed && !exists(s.path(dataName)) }

// publish gives the sealed output its final name. Whatever has that name has its manifest too.
func (s *staging) publish(c *checkpoint) error {
	if s.renamed(c) {
		_, err := os.Stat(files.ManifestPath(s.out))
		return err
	}
	if err := s.mayReplace(); err != nil {
		return err
	}
	if err := os.Rename(s.out, s.path(replacedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !s.format.folder {
		file := table.File{Name: filepath.Base(s.out), Bytes: c.Lanes[0].Stored.Bytes, Rows: c.trailer().Samples}
		if err := c.manifest([]table.File{file}).Save(files.ManifestPath(s.out)); err != nil {
			return err
		}
	}
	if err := os.Rename(s.path(dataName), s.out); err != nil {
		return err
	}
	return syncDir(filepath.Dir(s.out))
}

// close removes the staging folder, unless it holds something to go on from.
func (s *staging) close(c *checkpoint) error {
	if !s.finished && (c.Sealed || c.trailer().Samples > 0) {
		return s.lock.Close()
	}
	return errors.Join(s.empty(), os.Remove(s.path(lockName)), os.Remove(s.dir), s.lock.Close())
}

// empty removes all but the lock. The checkpoint goes first, as it speaks of the rest.
func (s *staging) empty() error {
	if err := os.RemoveAll(s.path(checkpointName)); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if entry.Name() != lockName {
			err = errors.Join(err, os.RemoveAll(s.path(entry.Name())))
		}
	}
	return err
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
	return errors.Join(dir.Sync(), dir.Close())
}
