package files

import (
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// IsTable reports whether the input is CSV, Parquet or Arrow, or a folder of them.
func (r *Reader) IsTable() bool {
	_, isArrow := r.runs.(*arrow.Reader)
	return isArrow || r.IsCSV() || r.IsParquet()
}

// Table returns a file for which IsTable holds by its columns, in place of reading it as an export.
func (r *Reader) Table(o csv.Options) (table.Source, error) {
	source, err := r.ownColumns(o)
	if err != nil {
		return nil, err
	}
	return withPartitions(source, r.at.path), nil
}

func (r *Reader) ownColumns(o csv.Options) (table.Source, error) {
	switch runs := r.runs.(type) {
	case *csv.ExportReader:
		return runs.Table(o)
	case *arrow.Reader:
		return runs.Table(), nil
	}
	t, file, err := openParquetTable(r.at)
	if err != nil {
		return nil, err
	}
	r.closers, r.tableComputed = append(r.closers, file), t.Computed()
	return t, nil
}

// JSONLines returns the reader of an input in that format, or nil.
func (r *Reader) JSONLines() *ndjson.Reader {
	lines, _ := r.runs.(*ndjson.Reader)
	return lines
}

func openParquetTable(at fileOrFolder) (*parquet.Table, io.Closer, error) {
	file, info, err := at.open()
	if err != nil {
		return nil, nil, err
	}
	t, err := parquet.OpenTable(file, info.Size())
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return t, file, nil
}

// isExportedParquet reports whether a file is sound Parquet that an export wrote.
func isExportedParquet(at fileOrFolder) (bool, error) {
	t, file, err := openParquetTable(at)
	if IsReadFailure(err) {
		return false, err
	} else if err != nil {
		return false, nil
	}
	defer file.Close()
	return t.Exported(), nil
}
