package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// Small reads are served from the keptBlocks that were fetched last. That is a few for each column of a table.
const smallRead, blockBytes, keptBlocks = 128 << 10, 1 << 20, 32

// FS returns the bucket as a file system, whose requests end with ctx.
// Its files are io.ReaderAt too. Each is one version of its object: once that is replaced, reading fails.
func (b *Bucket) FS(ctx context.Context) fs.FS { return fileSystem{ctx, b} }

type fileSystem struct {
	ctx    context.Context
	bucket *Bucket
}

func (f fileSystem) locate(name string) Location {
	return Location{f.bucket.name, strings.TrimPrefix(path.Join("/", name), "/")}
}

func (f fileSystem) Open(name string) (fs.File, error) {
	at := f.locate(name)
	if at.Key != "" {
		// Some stores answer for a folder as for an empty object, and rights to a folder don't cover its own name.
		if object, err := f.bucket.Head(f.ctx, at.Key); err == nil && object.Size > 0 {
			return &file{fsys: f, object: object}, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !hasStatus(err, http.StatusForbidden) {
			return nil, err
		}
	}
	if names, err := f.bucket.List(f.ctx, at.Child("")); err != nil || len(names) > 0 || at.Key == "" {
		return &file{fsys: f, object: Object{Key: at.Key}, isDir: true}, err
	}
	object, err := f.bucket.Head(f.ctx, at.Key)
	return &file{fsys: f, object: object}, err
}

func (f fileSystem) ReadDir(name string) (entries []fs.DirEntry, err error) {
	names, err := f.bucket.List(f.ctx, f.locate(name).Child(""))
	slices.Sort(names)
	for _, name := range names {
		name, isDir := strings.CutSuffix(name, "/")
		entries = append(entries, fs.FileInfoToDirEntry(info{Object{Key: name}, isDir}))
	}
	return entries, err
}

type file struct {
	fsys   fileSystem
	object Object
	isDir  bool

	offset int64
	body   io.ReadCloser // from offset on; nil before the first Read, and after a failure

	mu     sync.Mutex
	blocks []block // the newest last
}

type block struct {
	start int64
	bytes []byte
}

func (f *file) Stat() (fs.FileInfo, error) { return info{f.object, f.isDir}, nil }

// Read keeps one response open, and asks for the rest if it breaks.
func (f *file) Read(p []byte) (n int, err error) {
	if f.offset >= f.object.Size {
		return 0, io.EOF
	}
	err = f.call(func(link Link) (err error) {
		if f.body == nil {
			if f.body, err = f.get(link, f.offset, f.object.Size); err != nil {
				return err
			}
		}
		if n, err = io.ReadAtLeast(f.body, p, min(len(p), 1)); err != nil {
			f.Close()
			return cutShort(err)
		}
		return nil
	})
	f.offset += int64(n)
	return n, err
}

// ReadAt may be called from many goroutines.
func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	wanted := p[:min(int64(len(p)), max(f.object.Size-offset, 0))]
	if len(wanted) > smallRead {
		n, err = len(wanted), f.fetch(wanted, offset)
	}
	for n < len(wanted) && err == nil {
		var rest []byte
		rest, err = f.restOfBlock(offset + int64(n))
		n += copy(wanted[n:], rest)
	}
	switch {
	case err != nil:
		return 0, err
	case n < len(p):
		return n, io.EOF
	}
	return n, nil
}

func (f *file) restOfBlock(offset int64) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	start := offset / blockBytes * blockBytes
	if i := slices.IndexFunc(f.blocks, func(b block) bool { return b.start == start }); i >= 0 {
		return f.blocks[i].bytes[offset-start:], nil
	}
	bytes := make([]byte, min(blockBytes, f.object.Size-start))
	if err := f.fetch(bytes, start); err != nil {
		return nil, err
	}
	f.blocks = append(slices.Delete(f.blocks, 0, len(f.blocks)/keptBlocks), block{start, bytes})
	return bytes[offset-start:], nil
}

func (f *file) fetch(p []byte, offset int64) error {
	return f.call(func(link Link) error {
		body, err := f.get(link, offset, offset+int64(len(p)))
		if err != nil {
			return err
		}
		defer body.Close()
		if _, err := io.ReadFull(body, p); err != nil {
			return cutShort(err)
		}
		return nil
	})
}

// cutShort explains why an answer's body has ended before its range.
func cutShort(err error) error {
	if fault.Is(err, fault.Unavailable) {
		return err
	}
	return lacks("its end")
}

func (f *file) call(request func(Link) error) error {
	err := f.fsys.bucket.call(f.fsys.ctx, "reading", f.object.Key, request)
	if errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrNotExist) {
		return fault.New(fault.BadRequest, "%s was replaced or deleted while it was read", path.Base(f.object.Key))
	}
	return err
}

func (f *file) get(link Link, start, end int64) (io.ReadCloser, error) {
	b := f.fsys.bucket
	in := s3.GetObjectInput{Bucket: &b.name, Key: &f.object.Key, Range: new(fmt.Sprintf("bytes=%d-%d", start, end-1))}
	if f.object.ETag != "" {
		in.IfMatch = &f.object.ETag
	}
	out, err := b.client.GetObject(f.fsys.ctx, &in, b.via(link, objectBody))
	if err != nil {
		return nil, err
	}
	// A whole object, or a gateway's page, must not pass for the bytes at start.
	isRange := strings.HasPrefix(aws.ToString(out.ContentRange), fmt.Sprintf("bytes %d-", start))
	if isWhole := start == 0 && in.IfMatch != nil && aws.ToString(out.ETag) == f.object.ETag; !isRange && !isWhole {
		out.Body.Close()
		return nil, lacks("the range that was asked for")
	}
	return out.Body, nil
}

func (f *file) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks = nil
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
