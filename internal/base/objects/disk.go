package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gofrs/flock"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ospath"
)

// Whoever holds a folder's lock may write its temporary file. Readers pass over both names.
const lockName, temporaryName = ".lock", ".tmp"

// A diskFolder is an absolute path.
type diskFolder string

// OpenDisk returns the folder at path, which need not exist yet.
func OpenDisk(path string) (Folder, error) {
	path, err := ospath.Abs(path)
	if info, unknown := os.Stat(path); unknown == nil && !info.IsDir() {
		return nil, fault.New(fault.BadRequest, "%s is a file, and not a folder", path)
	}
	return diskFolder(path), err
}

// IsDisk reports whether f came from OpenDisk.
func IsDisk(f Folder) bool {
	_, is := f.(diskFolder)
	return is
}

func (d diskFolder) String() string { return string(d) }

func (d diskFolder) path(name string) string { return filepath.Join(string(d), name) }

func (d diskFolder) Get(_ context.Context, name string) ([]byte, string, error) {
	content, err := os.ReadFile(d.path(name))
	if err != nil {
		return nil, "", unlessMissing(err)
	}
	return content, fmt.Sprint(xxhash.Sum64(content)), nil
}

func (d diskFolder) Put(ctx context.Context, name, tag string, content []byte) error {
	return d.Replace(ctx, name, func(w io.Writer) error {
		if _, found, err := d.Get(ctx, name); err != nil || found != tag {
			return cmp.Or(err, ErrChanged)
		}
		_, err := w.Write(content)
		return err
	})
}

func (d diskFolder) Create(_ context.Context, name string, fill func(io.Writer) error) error {
	return inFolderOf(d.path(name), func(string) error { return writeFile(d.path(name), fill) })
}

func (d diskFolder) Replace(ctx context.Context, name string, fill func(io.Writer) error) error {
	return inFolderOf(d.path(name), func(dir string) error {
		lock := flock.New(filepath.Join(dir, lockName), flock.SetPermissions(0o666))
		defer lock.Close()
		if err := awaitLock(ctx, lock); err != nil {
			return err
		}
		temporary := filepath.Join(dir, temporaryName)
		if err := writeFile(temporary, fill); err != nil {
			return err
		}
		return os.Rename(temporary, d.path(name))
	})
}

// A lock is held while one file is written. One that is held for long belongs to a job that is frozen.
const lockNotice, lockPatience = 10 * time.Second, 30 * time.Minute

func awaitLock(ctx context.Context, lock *flock.Flock) error {
	held := fault.New(fault.Unavailable, "another job has held the lock %s for %v; continue or end that job", lock.Path(), lockPatience)
	ctx, cancel := context.WithTimeoutCause(ctx, lockPatience, held)
	defer cancel()
	defer time.AfterFunc(lockNotice, func() { slog.Warn("waiting for another job, which holds a lock", "file", lock.Path()) }).Stop()
	if _, err := lock.TryLockContext(ctx, 5*time.Millisecond); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (diskFolder) Extend(context.Context, string, Folder, string, int64, []byte) (bool, error) {
	return false, nil
}

func (d diskFolder) Size(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(d.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d diskFolder) Open(_ context.Context, name string) (Reader, error) {
	return os.Open(d.path(name))
}

func (d diskFolder) List(_ context.Context, dir string) (names []string, _ error) {
	entries, err := os.ReadDir(d.path(dir))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, unlessMissing(err)
}

func (d diskFolder) Sizes(ctx context.Context, dir string) (map[string]int64, error) {
	names, err := d.List(ctx, dir)
	sizes := make(map[string]int64)
	for _, name := range names {
		if size, err := d.Size(ctx, filepath.Join(dir, name)); err == nil {
			sizes[name] = size
		} else if unlessMissing(err) != nil {
			return nil, err
		}
	}
	return sizes, err
}

func (d diskFolder) Remove(_ context.Context, name string) error {
	return unlessMissing(os.Remove(d.path(name)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// inFolderOf makes the folder of path, has change work in it, and makes the names durable.
func inFolderOf(path string, change func(dir string) error) error {
	dir := filepath.Dir(path)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		if err := inFolderOf(dir, func(string) error { return os.MkdirAll(dir, 0o777) }); err != nil {
			return err
		}
	}
	if err := change(dir); err != nil {
		return err
	}
	return ospath.SyncDir(dir)
}

// writeFile leaves no file if it fails.
func writeFile(path string, fill func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
