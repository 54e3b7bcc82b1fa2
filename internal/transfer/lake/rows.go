package lake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	"kestrelgrid.example/sluice/internal/format/parquet"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// rows are what a table holds of each night.
type rows interface {
	// columns returns the names of the data files' columns, in order.
	columns(labels columns.Columns) []string
	// times bounds the timestamps of an export's rows, if they have any.
	times(*files.Manifest) *iceberg.TimeRange
	// write makes the data files of an attempt.
	write(ctx context.Context, a *attempt) ([]iceberg.DataFile, error)
}

// fields returns the schema of data files with these columns. A column's id is its place, from 1.
func fields(names []string) (schema []iceberg.Field) {
	fixed := map[string]string{
		columns.Labels: "string", columns.Timestamp: "timestamptz", columns.Value: "double",
		columns.Stale: "boolean", columns.SeriesID: "long",
	}
	for i, name := range names {
		schema = append(schema, iceberg.Field{ID: i + 1, Name: name, Required: fixed[name] != "", Type: cmp.Or(fixed[name], "string")})
	}
	return schema
}

// sampleRows are the export's own files. The table has copies, since a refresh deletes files that snapshots still need.
type sampleRows struct{}

func (sampleRows) columns(labels columns.Columns) []string { return labels.Names() }

func (r sampleRows) times(m *files.Manifest) *iceberg.TimeRange {
	return &iceberg.TimeRange{
		Column: 1 + slices.Index(r.columns(nil), columns.Timestamp), From: time.UnixMilli(m.Query.Start), To: time.UnixMilli(m.Query.End),
	}
}

// write copies only the files that the table's night does not have yet, or has lost.
func (sampleRows) write(ctx context.Context, a *attempt) ([]iceberg.DataFile, error) {
	if !a.source.Layout.Micros {
		return nil, fault.New(fault.BadRequest, "another export, without --table, has replaced %v", a.source.folder)
	}
	held := make(map[columns.File]iceberg.DataFile)
	if was := a.replaced; was != nil {
		for i, file := range withRows(was.export.Files) {
			held[file] = was.Files[i]
		}
	}
	wanted := withRows(a.source.Files)
	data := make([]iceberg.DataFile, len(wanted))
	copier := copier{a.source.folder, a.at, make(chan struct{}, streamsAtOnce)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce / 2)
	for i, file := range wanted {
		group.Go(func() error {
			if copied, isHeld := held[file]; isHeld {
				data[i] = copied
				if _, err := a.at.Size(ctx, strings.TrimPrefix(copied.Path, a.base.path(""))); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			name := a.dataName(i)
			data[i] = iceberg.DataFile{Path: a.base.path(name), Rows: file.Rows, Bytes: file.Bytes}
			return copier.copy(ctx, file, name)
		})
	}
	return data, group.Wait()
}

func withRows(all []columns.File) []columns.File {
	return slices.DeleteFunc(slices.Clone(all), func(f columns.File) bool { return f.Rows == 0 })
}

// seriesRows are those of a seriesFolder.
type seriesRows struct{}

func (seriesRows) columns(labels columns.Columns) []string { return parquet.SeriesColumns(labels) }

func (seriesRows) times(*files.Manifest) *iceberg.TimeRange { return nil }

func (seriesRows) write(ctx context.Context, a *attempt) (data []iceberg.DataFile, _ error) {
	if a.source.Trailer.Series == 0 {
		return nil, nil
	}
	name := a.dataName(0)
	err := a.at.Create(ctx, name, func(w io.Writer) error {
		file, err := writeSeries(ctx, w, a.source, a.night.Draft)
		if err == nil {
			data = []iceberg.DataFile{{Path: a.base.path(name), Rows: file.Rows(), Bytes: file.Size()}}
		}
		return err
	})
	return data, err
}
