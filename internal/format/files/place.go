package files

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/table"
)

const wildcards = "*?["

// A fileOrFolder is a file or a folder, on a disk or in a bucket.
type fileOrFolder struct {
	fsys fs.FS
	path string
}

// buckets holds those that are open, by name, so that their files share credentials and connections.
type buckets struct {
	link s3.Link
	open map[string]fs.FS
}

func newBuckets(link s3.Link) buckets { return buckets{link, make(map[string]fs.FS)} }

// locate takes a local path or s3://BUCKET/KEY. Requests to a bucket end with ctx.
func (b buckets) locate(ctx context.Context, name string) (Input, error) {
	if !s3.IsURL(name) {
		name, err := ospath.Cleanable(name)
		return Input{name, fileOrFolder{disk{ctx: ctx}, name}}, err
	}
	at, err := s3.Parse(name)
	if err != nil {
		return Input{}, err
	}
	if b.open[at.Bucket] == nil {
		bucket, err := s3.Open(ctx, at.Bucket, b.link)
		if err != nil {
			return Input{}, err
		}
		b.open[at.Bucket] = &listedBucket{FS: bucket.FS(ctx)}
	}
	return Input{name, fileOrFolder{b.open[at.Bucket], path.Clean(at.Key)}}, nil
}

func (p fileOrFolder) isLocal() bool {
	switch p.fsys.(type) {
	case disk, table.Disk:
		return true
	}
	return false
}

func (p fileOrFolder) exists() bool {
	_, err := fs.Stat(p.fsys, p.path)
	return err == nil
}

// look is exists for a caller that must not take a failure for a no.
func (p fileOrFolder) look() (found bool, _ error) {
	_, err := fs.Stat(p.fsys, p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// IsReadFailure reports whether the disk or the store has failed, so that err says nothing about a file's content.
func IsReadFailure(err error) bool {
	_, isDisks := errors.AsType[*fs.PathError](err)
	_, isStores := errors.AsType[*fault.Error](err)
	return (isDisks || isStores) && !errors.Is(err, fs.ErrNotExist)
}

// glob returns the paths that match, in order. Unlike fs.Glob, it does not take a folder that cannot
// be listed for an empty one. As in a shell, only a point matches the point that starts a name.
func (p fileOrFolder) glob(pattern string) (paths []string, _ error) {
	if !strings.ContainsAny(pattern, wildcards) {
		return []string{pattern}, nil
	}
	folders, err := p.glob(path.Dir(pattern))
	if err != nil {
		return nil, err
	}
	pattern = path.Base(pattern)
	for _, folder := range folders {
		entries, err := fs.ReadDir(p.fsys, folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		for _, entry := range entries {
			if matches, err := path.Match(pattern, entry.Name()); err != nil {
				return nil, err
			} else if matches && (entry.Name()[0] != '.' || pattern[0] == '.') {
				paths = append(paths, path.Join(folder, entry.Name()))
			}
		}
	}
	return paths, nil
}

func (p fileOrFolder) child(name string) fileOrFolder {
	return fileOrFolder{p.fsys, path.Join(p.path, name)}
}

func (p fileOrFolder) base() string { return path.Base(p.path) }

// An openFile is what both file systems open.
type openFile interface {
	fs.File
	io.ReaderAt
}

func (p fileOrFolder) open() (openFile, fs.FileInfo, error) {
	file, err := p.fsys.Open(p.path)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file.(openFile), info, nil
}
