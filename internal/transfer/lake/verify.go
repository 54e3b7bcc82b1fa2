package lake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	"kestrelgrid.example/sluice/internal/format/parquet"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// Verify reads every file that a table's readers would, and compares it with its size and CRC. It changes nothing.
// It returns the manifest of each night's export, by its date.
func (l *Lake) Verify(ctx context.Context, path string) (map[string]*files.Manifest, error) {
	at, err := l.openToRead(ctx, path)
	if err != nil {
		return nil, err
	}
	c := newCatalog(at, nil)
	hinted, _, err := c.readHint(ctx)
	if err != nil {
		return nil, err
	} else if hinted <= 0 {
		return nil, fmt.Errorf("%v/%s is damaged", at, inMetadata(hintName))
	}
	v, err := c.find(ctx, hinted)
	if err != nil {
		return nil, err
	}
	exports := make(map[string]*files.Manifest)
	for _, date := range slices.Sorted(maps.Keys(v.nights)) {
		held, failure := c.checkNight(ctx, v, date)
		if failure == nil {
			exports[date], failure = held.export, c.verifyFiles(ctx, v, held)
		}
		err = errors.Join(err, failure)
	}
	return exports, err
}

func (c *catalog) verifyFiles(ctx context.Context, v *version, held *heldNight) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * streamsAtOnce)
	for _, file := range v.filesOf(held) {
		group.Go(func() error {
			content, err := c.at.Open(ctx, file.Name)
			if err != nil {
				return err
			}
			defer content.Close()
			if file.CRC32C == 0 {
				err = parquet.CheckPages(content, file.Bytes)
			} else {
				err = copyChecked(ctx, io.Discard, content, file)
			}
			if err != nil {
				return fmt.Errorf("%v/%s: %w", c.at, file.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// filesOf returns a night's data files. Those of samples that release cbf88cf3 wrote are the export's, and have its CRCs.
func (v *version) filesOf(held *heldNight) []columns.File {
	list, exported := make([]columns.File, len(held.Files)), withRows(held.export.Files)
	hasSamples := slices.ContainsFunc(v.Columns(), func(f iceberg.Field) bool { return f.Name == columns.Value }) && held.hasSamples()
	for i, file := range held.Files {
		list[i] = columns.File{Name: v.nameOf(file), Rows: file.Rows, Bytes: file.Bytes, CRC32C: file.CRC32C}
		if hasSamples && file.Bytes == exported[i].Bytes {
			list[i].CRC32C = exported[i].CRC32C
		}
	}
	return list
}
