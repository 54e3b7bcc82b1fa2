package lake

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

type folder = objects.Folder

// streamsAtOnce bounds the copies that pass through this process. Each holds some parts of an upload.
const streamsAtOnce = 4

// A copier copies an export's files to another folder, side by side.
type copier struct {
	from, to folder
	streams  chan struct{}
}

func (c copier) copy(ctx context.Context, file columns.File, name string) error {
	if objects.IsDisk(c.from) && objects.IsDisk(c.to) { // a link reads nothing
		if err := file.Check(columns.Disk{}, c.from.String()); err != nil {
			return err
		}
	}
	if done, err := c.to.Adopt(ctx, name, c.from, file.Name, file.Bytes); done || err != nil {
		return err
	}
	c.streams <- struct{}{}
	defer func() { <-c.streams }()
	source, err := c.from.Open(ctx, file.Name)
	if err != nil {
		return err
	}
	defer source.Close()
	return c.to.Create(ctx, name, func(w io.Writer) error {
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
	names, err := at.List(ctx, "")
	for _, name := range names {
		if !slices.Contains(expected, name) && !files.IsIncidental(name) {
			return fault.New(fault.BadRequest, "%v holds %q, which is no part of %s; choose a new or an empty folder", at, name, what)
		}
	}
	return err
}
