// Package objects gives a folder on a disk and a prefix in a bucket one interface.
//
// Backups and tables use a [Folder], and so work alike in both places. Names are relative and use slashes, and whatever
// a method has written is durable when it returns.
//
//	folder, err := objects.OpenDisk("/mnt/backup") // or objects.InBucket(bucket, location)
package objects

import (
	"context"
	"io"

	"kestrelgrid.example/sluice/internal/base/s3"
)

// ErrChanged is the failure of a Put whose condition is false. It may have succeeded at an earlier try.
var ErrChanged = s3.ErrChanged

// A Folder is on a disk or in a bucket. Names are relative to it, with slashes. What a method has written is durable.
type Folder interface {
	// String is the folder's absolute path or URL.
	String() string
	// Get returns a small file, and a tag that changes with its content. The tag is empty if there is no file.
	Get(ctx context.Context, name string) (content []byte, tag string, _ error)
	// Put writes a small file in one step, if it still has that tag.
	Put(ctx context.Context, name, tag string, content []byte) error
	// Create writes a file whose name is new, and which nobody reads before it has returned.
	Create(ctx context.Context, name string, fill func(io.Writer) error) error
	// Replace writes a file in one step.
	Replace(ctx context.Context, name string, fill func(io.Writer) error) error
	// Extend is Create with a file of another folder and a tail after it, if that needs no copy through this process.
	Extend(ctx context.Context, name string, from Folder, file string, size int64, tail []byte) (done bool, _ error)
	// Size fails with fs.ErrNotExist if there is no file.
	Size(ctx context.Context, name string) (int64, error)
	// Open returns a reader for which each read may be a request.
	Open(ctx context.Context, name string) (Reader, error)
	// List returns the names of a folder's entries, in no order.
	List(ctx context.Context, dir string) ([]string, error)
	// Sizes returns the sizes of a folder's files by their names. It may have entries for further folders too.
	Sizes(ctx context.Context, dir string) (map[string]int64, error)
	Remove(ctx context.Context, name string) error
}

// A Reader reads one file.
type Reader interface {
	io.ReaderAt
	io.Closer
}
