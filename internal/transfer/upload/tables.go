package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/mapping"
	"kestrelgrid.example/sluice/internal/format/table"
)

// spoolTables reads an input by its columns. Each part of an export is a table of its own.
func (j *importJob) spoolTables(ctx context.Context, in *input) error {
	if !in.isFolder {
		return j.spoolTable(ctx, in)
	}
	parts, err := in.Parts()
	for _, part := range parts {
		if err == nil {
			err = j.spoolTable(ctx, &input{Input: part})
		}
	}
	return err
}

func (j *importJob) spoolTable(ctx context.Context, in *input) error {
	r, err := in.open()
	if err != nil {
		return err
	}
	defer r.Close()
	if in.isPipe && r.IsCSV() {
		j.notes.add(r.Name, "CSV has no trailer, so a pipe that was cut short looks whole")
	}
	switch err := j.spoolRows(ctx, in, r); {
	case errors.Is(err, mapping.ErrNoRows) && len(j.inputs) > 1: // as Spark writes for an empty partition
		j.notes.add(r.Name, mapping.ErrNoRows.Error())
	case err != nil:
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	return nil
}

func (j *importJob) spoolRows(ctx context.Context, in *input, r *files.Reader) error {
	source, err := j.table(r)
	if err != nil {
		return j.askForHeader(err)
	}
	rows, err := mapping.NewReader(source, j.Mapping)
	if err != nil {
		return err
	}
	defer func() {
		for _, note := range rows.Notes() {
			j.notes.add(r.Name, note)
		}
	}()
	if err := j.roles.Add(r.Name, rows); err != nil {
		return err
	}
	if !in.isPipe {
		rows.Reopen = func() (table.Source, func(), error) { return j.reopenTable(in) }
	}
	from := origin{r.Name, rows.IsCSV(), rows.HasClocks()}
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
		if err := j.roles.AddSeries(rows, samples.Keys); err != nil {
			return err
		}
		j.report.Absent += samples.Absent
		j.report.Untimed += samples.Untimed
		if err := j.spool.add(samples.Keys, samples.List, j.origins.enter(from)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// askForHeader offers commands for a header of two lines, unless --header would rename other tables' columns too.
func (j *importJob) askForHeader(err error) error {
	two, ok := errors.AsType[*csv.TwoHeadersError](err)
	if !ok || len(j.inputs) > 1 {
		return err
	}
	q := &mapping.Question{Reason: err.Error()}
	var skip []string
	if !j.Mapping.SkipUntimed {
		skip = []string{"--skip-untimed"}
	}
	offer := func(meaning string, names []string) {
		if names != nil && !strings.ContainsAny(strings.Join(names, ""), ",\"\n") {
			q.Choices = append(q.Choices, mapping.Choice{Meaning: meaning, Flags: append(skip, "--header", strings.Join(names, ","))})
		}
	}
	offer("the upper line as a title; add --tz if it gives a zone", two.Lower)
	offer("both lines as names", two.Joined)
	return q
}

// coverTables makes the commands that a question offers fit all the tables, and not only the one that raised it.
func (j *importJob) coverTables(ctx context.Context, err error) {
	question, ok := errors.AsType[*mapping.Question](err)
	if !ok || !question.IsAboutRoles() || len(j.inputs) == 1 {
		return
	}
	for _, in := range j.inputs {
		if in.spool == nil || in.isPipe || in.isFolder || ctx.Err() != nil {
			continue
		}
		if source, closeTable, err := j.reopenTable(in); err == nil { // or else the next run reports the fault
			question.Cover(source)
			closeTable()
		}
	}
}

func (j *importJob) table(r *files.Reader) (table.Source, error) {
	options := j.CSV
	options.TimeColumns, options.ValueColumns = j.Mapping.TimeColumns, j.Mapping.ValueColumns
	return r.Table(options)
}

func (j *importJob) reopenTable(in *input) (_ table.Source, closeTable func(), _ error) {
	r, err := in.open()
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
