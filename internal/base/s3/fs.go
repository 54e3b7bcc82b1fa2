package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// FS returns the folder at key as a file system, whose requests end with ctx.
// Its files are io.ReaderAt too. Each is one version of its object: once that is replaced, reading fails.
func (b *Bucket) FS(ctx context.Context, key string) fs.FS { return folder{ctx, b, key} }

type folder struct {
	ctx    context.Context
	bucket *Bucket
	key    string
}

func (f folder) locate(name string) Location {
	return Location{f.bucket.name, strings.TrimPrefix(path.Join("/", f.key, name), "/")}
}

func (f folder) Open(name string) (fs.File, error) {
	at := f.locate(name)
	if at.Key != "" {
		// Some stores answer for a folder as for an empty object.
		if object, err := f.bucket.Head(f.ctx, at.Key); err == nil && object.Size > 0 {
			return &file{folder: f, object: object}, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if names, err := f.bucket.List(f.ctx, at.Child("")); err != nil || len(names) > 0 || at.Key == "" {
		return &file{folder: f, object: Object{Key: at.Key}, isDir: true}, err
	}
	object, err := f.bucket.Head(f.ctx, at.Key)
	return &file{folder: f, object: object}, err
}

func (f folder) ReadDir(name string) (entries []fs.DirEntry, err error) {
	names, err := f.bucket.List(f.ctx, f.locate(name).Child(""))
	slices.Sort(names)
	for _, name := range names {
		name, isDir := strings.CutSuffix(name, "/")
		entries = append(entries, fs.FileInfoToDirEntry(info{Object{Key: name}, isDir}))
	}
	return entries, err
}

type file struct {
	folder folder
	object Object
	isDir  bool

	offset int64
	body   io.ReadCloser // from offset on; nil before the first Read, and after a failure
}

func (f *file) Stat() (fs.FileInfo, error) { return info{f.object, f.isDir}, nil }

// Read keeps one response open, and asks for the rest if it breaks.
func (f *file) Read(p []byte) (n int, err error) {
	if f.offset >= f.object.Size {
		return 0, io.EOF
	}
	err = f.call(func() (err error) {
		if f.body == nil {
			if f.body, err = f.get(f.offset, f.object.Size); err != nil {
				return err
			}
		}
		if n, err = io.ReadAtLeast(f.body, p, min(len(p), 1)); err != nil {
			f.Close()
			return connectionError(err)
		}
		return nil
	})
	f.offset += int64(n)
	return n, err
}

// ReadAt makes one request, and may be called from many goroutines.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	wanted := p[:min(int64(len(p)), max(f.object.Size-offset, 0))]
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	if len(wanted) > 0 {
		err := f.call(func() error {
			body, err := f.get(offset, offset+int64(len(wanted)))
			if err != nil {
				return err
			}
			defer body.Close()
			if _, err := io.ReadFull(body, wanted); err != nil {
				return connectionError(err)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	if len(wanted) < len(p) {
		return len(wanted), io.EOF
	}
	return len(p), nil
}

func (f *file) call(request func() error) error {
	err := f.folder.bucket.call(f.folder.ctx, "reading", f.object.Key, request)
	if errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrNotExist) {
		return fault.New(fault.BadRequest, "%s was replaced or deleted while it was read", path.Base(f.object.Key))
	}
	return err
}

func (f *file) get(start, end int64) (io.ReadCloser, error) {
	b := f.folder.bucket
	out, err := b.client.GetObject(f.folder.ctx, &s3.GetObjectInput{
		Bucket: &b.name, Key: &f.object.Key, IfMatch: &f.object.ETag, Range: new(fmt.Sprintf("bytes=%d-%d", start, end-1)),
	})
	if err != nil {
		return nil, err
	}
	return out.Body, nil
}

func (f *file) Close() error {
	if f.body != nil {
		f.body.Close()
		f.body = nil
	}
	return nil
}

type info struct {
	object Object
	isDir  bool
}

func (i info) Name() string       { return path.Base(i.object.Key) }
func (i info) Size() int64        { return i.object.Size }
func (i info) IsDir() bool        { return i.isDir }
func (i info) ModTime() time.Time { return time.Time{} }
func (i info) Sys() any           { return nil }

func (i info) Mode() fs.FileMode {
	if i.isDir {
		return fs.ModeDir
	}
	return 0
}
