package lake

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// errChanged is the failure of a put whose condition is false. It may have succeeded at an earlier try.
var errChanged = s3.ErrChanged

// A folder is on a disk or in a bucket. Names are relative to it, with slashes. What a method has written is durable.
type folder interface {
	// String is the folder's absolute path or URL.
	String() string
	// get returns a small file, and a tag that changes with its content. The tag is empty if there is no file.
	get(ctx context.Context, name string) (content []byte, tag string, _ error)
	// put writes a small file in one step, if it still has that tag.
	put(ctx context.Context, name, tag string, content []byte) error
	// create writes a file whose name is new, and which nobody reads before it has returned.
	create(ctx context.Context, name string, fill func(io.Writer) error) error
	// replace writes a file in one step.
	replace(ctx context.Context, name string, fill func(io.Writer) error) error
	// adopt is create with a file of another folder, if that needs no copy through this process.
	adopt(ctx context.Context, name string, from folder, file columns.File) (done bool, _ error)
	// size fails with fs.ErrNotExist if there is no file.
	size(ctx context.Context, name string) (int64, error)
	// open returns a reader for which each read may be a request.
	open(ctx context.Context, name string) (reader, error)
	// list returns the names of a folder's entries, in no order.
	list(ctx context.Context, dir string) ([]string, error)
	remove(ctx context.Context, name string) error
}

type reader interface {
	io.ReaderAt
	io.Closer
}

// streamsAtOnce bounds the copies that pass through this process. Each holds some parts of an upload.
const streamsAtOnce = 4

// A copier copies an export's files to another folder, side by side.
type copier struct {
	from, to folder
	streams  chan struct{}
}

func (c copier) copy(ctx context.Context, file columns.File, name string) error {
	if done, err := c.to.adopt(ctx, name, c.from, file); done || err != nil {
		return err
	}
	c.streams <- struct{}{}
	defer func() { <-c.streams }()
	source, err := c.from.open(ctx, file.Name)
	if err != nil {
		return err
	}
	defer source.Close()
	return c.to.create(ctx, name, func(w io.Writer) error {
		sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
		buffer := make([]byte, min(s3.PartBytes, file.Bytes))
		for at := int64(0); at < file.Bytes; at += int64(len(buffer)) {
			buffer = buffer[:min(int64(len(buffer)), file.Bytes-at)]
			if _, err := source.ReadAt(buffer, at); err != nil {
				return err
			}
			if _, err := io.MultiWriter(w, sum).Write(buffer); err != nil || ctx.Err() != nil {
				return cmp.Or(err, context.Cause(ctx))
			}
		}
		if sum.Sum32() != file.CRC32C {
			return fmt.Errorf("%v/%s has changed since it was written", c.from, file.Name)
		}
		return nil
	})
}

// checkOnly fails if a folder has an entry that is not expected, and that readers would not pass over.
func checkOnly(ctx context.Context, at folder, what string, expected ...string) error {
	names, err := at.list(ctx, "")
	for _, name := range names {
		if !slices.Contains(expected, name) && !files.IsIncidental(name) {
			return fault.New(fault.BadRequest, "%v holds %q, which is no part of %s; choose a new or an empty folder", at, name, what)
		}
	}
	return err
}
