package lake

import (
	"cmp"
	"context"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
	"kestrelgrid.example/sluice/internal/format/parquet"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

// rows are what a table holds of each night.
type rows interface {
	// columns returns the names of the data files' columns, in order, but for the NightColumn at their end.
	columns(labels columns.Columns) []string
	// times bounds the timestamps of an export's rows, if they have any.
	times(*files.Manifest) *iceberg.TimeRange
	// write makes the data files of an attempt.
	write(ctx context.Context, a *commitAttempt) ([]iceberg.DataFile, error)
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

// sampleRows are copies of the export's own files.
type sampleRows struct{}

func (sampleRows) columns(labels columns.Columns) []string { return labels.Names() }

func (r sampleRows) times(m *files.Manifest) *iceberg.TimeRange {
	return &iceberg.TimeRange{
		Column: 1 + slices.Index(r.columns(nil), columns.Timestamp), From: time.UnixMilli(m.Query.Start), To: time.UnixMilli(m.Query.End),
	}
}

// write copies all files, or in a refresh those that the table's night does not have.
func (sampleRows) write(ctx context.Context, a *commitAttempt) ([]iceberg.DataFile, error) {
	if !a.source.Layout.Micros {
		return nil, fault.New(fault.BadRequest, "another export, without --table, has replaced %v", a.source.folder)
	}
	held := make(map[columns.File]iceberg.DataFile)
	if was := a.replaced; was != nil && a.night.IfChanged && a.base.originOf(a.night.Date).hasNightColumn {
		for i, file := range withRows(was.export.Files) {
			held[file] = was.Files[i]
		}
	}
	return a.copyFiles(ctx, a.source.folder, withRows(a.source.Files), held)
}

func withRows(all []columns.File) []columns.File {
	return slices.DeleteFunc(slices.Clone(all), func(f columns.File) bool { return f.Rows == 0 })
}

// seriesRows are those of a seriesFolder.
type seriesRows struct{}

func (seriesRows) columns(labels columns.Columns) []string { return parquet.SeriesColumns(labels) }

func (seriesRows) times(*files.Manifest) *iceberg.TimeRange { return nil }

func (seriesRows) write(ctx context.Context, a *commitAttempt) (data []iceberg.DataFile, _ error) {
	if a.source.Trailer.Series == 0 {
		return nil, nil
	}
	name := a.dataName(0)
	err := a.at.Create(ctx, name, func(w io.Writer) error {
		sum := crc32.New(castagnoli)
		w = io.MultiWriter(w, sum)
		file, err := writeSeries(ctx, w, a.source, a.night.Draft)
		if err != nil {
			return err
		}
		footer, err := file.Footer()
		if err != nil {
			return err
		}
		tail, err := a.night.column(footer)
		if err != nil {
			return err
		}
		_, err = w.Write(tail)
		data = []iceberg.DataFile{{Path: a.base.path(name), Rows: file.Rows(), Bytes: file.Size() + int64(len(tail)), CRC32C: sum.Sum32()}}
		return err
	})
	return data, err
}
