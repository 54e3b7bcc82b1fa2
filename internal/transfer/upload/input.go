package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An input is a file or a folder, which can be read many times, or a pipe, which can be read once.
type input struct {
	path   string
	isPipe bool
	unread *files.Reader // opened to learn the format; nil once open has returned it
	// spool is nil for an export that is sent in its own order.
	spool  func(context.Context, *input) error
	backup *backup // nil for any other input
}

func (j *job) newInput(ctx context.Context, path string) (in *input, err error) {
	if path == Stdin {
		r, err := files.NewReader("standard input", j.Stdin)
		return &input{path: path, isPipe: true, unread: r}, err
	}
	r, err := files.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	return &input{path: path, isPipe: r.IsPipe(), unread: r}, nil
}

func (in *input) open(ctx context.Context) (*files.Reader, error) {
	if r := in.unread; r != nil {
		in.unread = nil
		return r, nil
	}
	return files.Open(ctx, in.path)
}

func (in *input) close() {
	if in.unread != nil {
		in.unread.Close()
		in.unread = nil
	}
}

// inspect decides how an input is to be read. It verifies an export, unless that is in a pipe.
func (j *job) inspect(ctx context.Context, in *input) error {
	r := in.unread
	switch remapped := j.Mapping.NamesColumns(); {
	case r.IsTable() && (!r.Exported() || j.Unchecked):
		in.spool = j.spoolTable
	case remapped && !r.IsTable():
		return fmt.Errorf("%s has no columns to name; the flags for that are for CSV, Parquet and Arrow", r.Name)
	case remapped && in.isPipe:
		return fmt.Errorf("%s is an export in a pipe; to name its columns, add --unchecked", r.Name)
	case r.JSONLines() != nil && j.Unchecked:
		in.spool = j.spoolJSONLines
	case !in.isPipe:
		return j.inspectExport(ctx, in)
	}
	if !in.isPipe {
		in.close() // there may be more files than descriptors
	}
	return nil
}

func (j *job) inspectExport(ctx context.Context, in *input) (err error) {
	manifest, oldest := in.unread.Manifest, series.MaxTime
	labels := relabeler{labels: j.Mapping.Labels}
	err = j.readExport(ctx, in, labels.before(func(_ series.Key, samples chunk.Samples) error {
		oldest = min(oldest, samples.Times[0])
		return nil
	}))
	switch {
	case err != nil:
		return err
	case j.Mapping.NamesColumns():
		in.spool = j.spoolTable
		return nil
	case labels.mayJoin || j.Duplicates == First || j.Duplicates == Last:
		in.spool = j.spoolExport
	}
	if j.Unchecked { // its manifest may no longer describe it
		return nil
	}
	if in.backup, err = newBackup(in.path, manifest, oldest); in.backup != nil {
		j.backups = append(j.backups, in.backup)
	}
	return err
}

func (j *job) spoolExport(ctx context.Context, in *input) error {
	var row int64
	return j.readCurrent(ctx, in, j.spooler(origin{name: in.path}, func() int64 { row++; return row }))
}

// spooler returns a Visitor that relabels samples and spools them. It asks line for each one's place.
func (j *job) spooler(from origin, line func() int64) files.Visitor {
	labels := relabeler{labels: j.Mapping.Labels}
	var list []mapping.Sample
	return labels.before(func(key series.Key, samples chunk.Samples) error {
		list = list[:0]
		for i, t := range samples.Times {
			list = append(list, mapping.Sample{Time: t, Value: samples.Values[i], Line: line()})
		}
		return j.spool.add([]series.Key{key}, list, j.origins.enter(from))
	})
}

func (j *job) spoolJSONLines(ctx context.Context, in *input) error {
	r, err := in.open(ctx)
	if err != nil {
		return err
	}
	defer r.Close()
	lines := r.JSONLines()
	lines.Foreign = true
	err = r.Visit(ctx, j.spooler(origin{name: r.Name, isText: true}, lines.Line))
	j.report.Absent += lines.Absent
	return err
}

func (j *job) spoolTable(ctx context.Context, in *input) error {
	r, err := in.open(ctx)
	if err != nil {
		return err
	}
	defer r.Close()
	if in.isPipe && r.IsCSV() {
		j.Note(r.Name + ": CSV has no trailer, so a pipe that was cut short looks whole; " +
			"from sluice export, pipe --format native instead")
	}
	if err := j.spoolRows(ctx, in, r); err != nil {
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	return nil
}

func (j *job) spoolRows(ctx context.Context, in *input, r *files.Reader) error {
	source, err := j.table(r)
	if err != nil {
		return err
	}
	rows, err := mapping.NewReader(source, j.Mapping)
	if err != nil {
		return err
	}
	defer func() {
		for _, note := range rows.Notes() {
			j.Note(r.Name + ": " + note)
		}
	}()
	if !in.isPipe {
		rows.Reopen = func() (table.Source, func(), error) { return j.reopenTable(ctx, in) }
	}
	for ctx.Err() == nil {
		samples, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, key := range samples.Keys {
			if err := checkWritable(key); err != nil {
				return err
			}
		}
		j.report.Absent += samples.Absent
		j.report.Untimed += samples.Untimed
		from := origin{name: strings.TrimSuffix(strings.TrimSuffix(r.Name, "/")+"/"+samples.File, "/"), isText: rows.IsCSV()}
		if err := j.spool.add(samples.Keys, samples.List, j.origins.enter(from)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (j *job) table(r *files.Reader) (table.Source, error) {
	options := j.CSV
	options.TimeColumns, options.ValueColumns = j.Mapping.TimeColumns, j.Mapping.ValueColumns
	return r.Table(options)
}

func (j *job) reopenTable(ctx context.Context, in *input) (_ table.Source, closeTable func(), _ error) {
	r, err := in.open(ctx)
	if err != nil {
		return nil, nil, err
	}
	source, err := j.table(r)
	if err != nil {
		r.Close()
		return nil, nil, err
	}
	return source, r.Close, nil
}
