package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// spoolTables reads an input by its columns. Each part of an export is a table of its own.
func (j *importJob) spoolTables(ctx context.Context, in *input) error {
	if !in.isFolder {
		return j.spoolTable(ctx, in)
	}
	parts, err := in.Parts()
	for _, part := range parts {
		if err == nil {
			err = j.spoolTable(ctx, &input{Input: part, computed: in.computed, hasManifest: in.hasManifest})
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
	keepsSomeSeries, err := j.spoolRows(ctx, in, r)
	switch {
	case errors.Is(err, mapping.ErrNoRows) && len(j.inputs) > 1: // as Spark writes for an empty partition
		j.notes.add(r.Name, mapping.ErrNoRows.Error())
	case err != nil:
		return fmt.Errorf("%s: %w", r.Name, err)
	}
	return j.checkTable(in, r, keepsSomeSeries)
}

// spoolRows also reports whether some series has got no label that it lacked.
func (j *importJob) spoolRows(ctx context.Context, in *input, r *files.Reader) (keepsSomeSeries bool, _ error) {
	source, err := j.table(r)
	if err != nil {
		return false, err
	}
	rows, err := mapping.NewReader(source, j.Mapping)
	if err != nil {
		return false, err
	}
	err = j.spoolSamples(ctx, in, r, rows)
	if facts := rows.Facts(); facts.ListsLabels { // as an export does, whichever program has saved it since
		j.noteSpooled(in, &unmarkedExport{name: r.Name, mayBeFeed: !facts.HasSeriesID}, rows.KeepsSomeSeries())
	}
	return rows.KeepsSomeSeries(), err
}

func (j *importJob) spoolSamples(ctx context.Context, in *input, r *files.Reader, rows *mapping.Reader) error {
	lacksZone := func() bool { return j.Replace && rows.AssumesUTC() }
	defer func() {
		if lacksZone() { // the notes would say that its times are read as UTC
			return
		}
		for _, note := range rows.Notes() {
			j.notes.add(r.Name, note)
		}
	}()
	facts := rows.Facts()
	if err := j.tables.add(r.Name, facts); err != nil {
		return err
	}
	j.noteLeftOut(r.Name, "title", facts.Title)
	j.noteLeftOut(r.Name, "header text", facts.Unsaved)
	if facts.LostName.BarsJoining {
		j.notes.add(r.Name, fmt.Sprintf("the name %.60q of the readings is left out; a later file with these series needs "+
			"--drop-label column, or a --label that has the name", facts.LostName.Name))
	}
	if !in.isPipe {
		rows.Reopen = func() (table.Source, func(), error) { return j.reopenTable(in) }
	}
	from := origin{name: r.Name, isText: rows.IsCSV(), hasClocks: rows.HasClocks(), isTable: !facts.ListsLabels, lostName: facts.LostName}
	from.addToTitle("title", facts.Title)
	from.addToTitle("header text", facts.Unsaved)
	for ctx.Err() == nil {
		samples, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			if footer := rows.Footer(); footer != "" { // it follows some rows, so the file has been entered
				j.origins[len(j.origins)-1].addToTitle("footer", footer)
				j.noteLeftOut(r.Name, "footer", footer)
			}
			return nil
		} else if err != nil {
			return err
		}
		if lacksZone() {
			return askForZoneOfCorrection()
		}
		for _, key := range samples.Keys {
			if err := checkWritable(key); err != nil {
				return err
			}
		}
		j.report.Absent += samples.Absent
		j.report.Untimed += samples.Untimed
		endsTrial := j.isTrial && len(samples.List) > 0 && len(j.spool.samples)+len(samples.List) > trialSamples && rows.Footer() == ""
		if err := j.spool.add(samples.Keys, samples.List, j.origins.enter(from)); err != nil || endsTrial {
			return err
		}
	}
	return context.Cause(ctx)
}

// askForZoneOfCorrection is for times without a zone that would replace saved values. The cluster does not record the zone
// in which those were read, and a correction in another one would overwrite their neighbours.
func askForZoneOfCorrection() error {
	return &mapping.Question{
		Reason:  "the times name no zone, and --replace assumes none, since in the wrong one it would overwrite other hours",
		Choices: []mapping.Choice{{Meaning: "only if the saved readings were imported in UTC, or without --tz", Flags: []string{"--tz", "UTC"}}},
		Hint:    "Otherwise give the zone that they were imported with, as in --tz Europe/Oslo, or their --mapping.",
	}
}

func (j *importJob) noteLeftOut(file, noun, text string) {
	if text != "" {
		j.notes.add(file, fmt.Sprintf("the %s %.200q is left out; a later file with these series needs "+
			"--drop-label title, a --label title=… of its own, or a mapping", noun, text))
	}
}

// table opens a file by its columns, and asks if its header is unclear.
func (j *importJob) table(r *files.Reader) (table.Source, error) {
	source, err := r.Table(j.Mapping.CSVOptions())
	unclear, ok := errors.AsType[*csv.HeaderError](err)
	if !ok {
		return source, err
	}
	q := &mapping.Question{Reason: err.Error()}
	for _, line := range unclear.Lines {
		q.Choices = append(q.Choices, mapping.Choice{
			Meaning: fmt.Sprintf("line %d as the header, and any above it as a title", line), Flags: []string{"--header-line", strconv.Itoa(line)},
		})
	}
	if unclear.Names != nil {
		q.Choices = []mapping.Choice{{Meaning: "with these names, which you can change", Flags: []string{"--header", strings.Join(unclear.Names, ",")}}}
	}
	return nil, q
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
