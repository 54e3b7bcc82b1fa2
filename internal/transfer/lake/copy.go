package lake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/crc"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	"kestrelgrid.example/sluice/internal/format/parquet"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// streamsAtOnce bounds the copies that pass through this process. Each holds some parts of an upload.
const streamsAtOnce = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A copier makes an attempt's data files of files that lack the NightColumn. Each is its original, followed by that column.
type copier struct {
	*commitAttempt
	from    folder
	streams chan struct{}
}

// copyFiles returns a data file for each original. It takes those of held that are still there, and copies the others.
func (a *commitAttempt) copyFiles(
	ctx context.Context, from folder, originals []columns.File, held map[columns.File]iceberg.DataFile,
) ([]iceberg.DataFile, error) {
	c, data := copier{a, from, make(chan struct{}, streamsAtOnce)}, make([]iceberg.DataFile, len(originals))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce / 2)
	for i, original := range originals {
		group.Go(func() (err error) {
			if copied, isHeld := held[original]; isHeld {
				data[i] = copied
				size, err := a.at.Size(ctx, a.base.nameOf(copied))
				if err == nil && size == copied.Bytes || err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			if data[i], err = c.copy(ctx, original, a.dataName(i)); err != nil {
				return fmt.Errorf("copying %v/%s: %w", from, original.Name, err)
			}
			return nil
		})
	}
	return data, group.Wait()
}

func (c copier) copy(ctx context.Context, original columns.File, name string) (copied iceberg.DataFile, _ error) {
	content, err := c.from.Open(ctx, original.Name)
	if err != nil {
		return copied, err
	}
	defer content.Close()
	footer, err := parquet.ReadFooter(content, original.Bytes)
	if err != nil {
		return copied, err
	}
	tail, err := c.night.column(footer)
	if err != nil {
		return copied, err
	}
	copied = iceberg.DataFile{Path: c.base.path(name), Rows: original.Rows, Bytes: original.Bytes + int64(len(tail))}
	if original.CRC32C != 0 {
		copied.CRC32C = crc.Join(original.CRC32C, crc32.Checksum(tail, castagnoli), int64(len(tail)))
	}
	if done, err := c.at.Extend(ctx, name, c.from, original.Name, original.Bytes, tail); done || err != nil {
		return copied, err
	}
	c.streams <- struct{}{}
	defer func() { <-c.streams }()
	return copied, c.at.Create(ctx, name, func(w io.Writer) error {
		if err := copyChecked(ctx, w, content, original); err != nil {
			return err
		}
		_, err := w.Write(tail)
		return err
	})
}

// copyChecked compares the file with its CRC, if one is known.
func copyChecked(ctx context.Context, to io.Writer, from io.ReaderAt, file columns.File) error {
	sum := crc32.New(castagnoli)
	buffer := make([]byte, min(s3.PartBytes, file.Bytes))
	for at := int64(0); at < file.Bytes; at += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), file.Bytes-at)]
		if _, err := from.ReadAt(buffer, at); err != nil {
			return err
		}
		if _, err := io.MultiWriter(to, sum).Write(buffer); err != nil || ctx.Err() != nil {
			return cmp.Or(err, context.Cause(ctx))
		}
	}
	if file.CRC32C != 0 && sum.Sum32() != file.CRC32C {
		return errors.New("it has changed since it was written")
	}
	return nil
}

// column returns the bytes that add the NightColumn to a file.
func (n Night) column(of *parquet.Footer) ([]byte, error) {
	date, err := iceberg.ParseDate(n.Date)
	if err != nil {
		return nil, err
	}
	return of.DateColumn(NightColumn, int32(date))
}
