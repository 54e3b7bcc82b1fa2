package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An input is a file or an export's folder, which can be read many times, or a pipe, which can be read once.
type input struct {
	files.Input
	isPipe, isFolder bool
	unread           *files.Reader // opened to learn the format; nil once open has returned it
	// spool is nil for an export that is sent in its own order.
	spool func(context.Context, *input) error
	// held has the samples of an export from a pipe, once it has been read.
	held   *held
	backup *backup // nil for any other input
	// computed says how an export's values were computed from samples, as far as it has been read.
	computed string
	// hasManifest is known once the input has been inspected.
	hasManifest bool
}

// findInputs lists what the paths stand for, in their order.
func (j *importJob) findInputs(ctx context.Context) error {
	before, after := j.Paths, []string(nil)
	at := slices.Index(j.Paths, Stdin)
	if at >= 0 {
		before, after = j.Paths[:at], j.Paths[at+1:]
	}
	if err := j.findFiles(ctx, before); err != nil || at < 0 {
		return err
	}
	r, err := files.NewReader("standard input", j.Stdin)
	if err != nil {
		return err
	}
	j.inputs = append(j.inputs, &input{Input: files.Input{Name: r.Name}, unread: r})
	return j.findFiles(ctx, after)
}

func (j *importJob) findFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	found, err := files.FindVia(ctx, s3.Link{Patience: j.RetryFor}, paths)
	for _, note := range found.PassedOver {
		j.Note(note)
	}
	for _, file := range found.Inputs {
		j.inputs = append(j.inputs, &input{Input: file})
	}
	return err
}

func (in *input) open() (*files.Reader, error) {
	if r := in.unread; r != nil {
		in.unread = nil
		return r, nil
	}
	return in.Open()
}

func (in *input) close() {
	if in.held != nil {
		in.held.file.Close()
	}
	if in.unread != nil {
		in.unread.Close()
		in.unread = nil
	}
}

// inspect decides how an input is to be read. It verifies an export.
func (j *importJob) inspect(ctx context.Context, in *input) error {
	r, err := in.open()
	if err != nil {
		return err
	}
	in.unread, in.isPipe, in.isFolder, in.computed = r, r.IsPipe(), r.IsFolder(), r.Computed()
	in.hasManifest = r.Manifest != nil
	// This spares the reading where the start tells enough. Each series is checked again as it is read.
	if err := j.checkComputed(r.Name, in.computed, !addsLabel(j.Mapping.Labels, nil)); err != nil {
		return err
	}
	if isLone, err := r.IsLonePart(); err != nil {
		return err
	} else if isLone && !j.Unchecked {
		j.notes.add(r.Name, "it is one file of an export, so the import counts as partial; "+
			"name the export's folder to verify the whole, or give --unchecked")
		j.report.Partial = true
	}
	switch remapped := j.Mapping.NamesColumns(); {
	case r.IsTable() && (!r.Exported() || j.Unchecked):
		in.spool = j.spoolTables
	case isBareCSV(r):
		return j.askAboutBareCSV(r.Name + " is a CSV export without its manifest, so nothing shows that it is whole, or that it has raw samples; " +
			"keep the manifest beside the file, or pipe --format native")
	case remapped && !r.IsTable():
		return fmt.Errorf("%s has no columns to name; the flags for that are for CSV, Parquet and Arrow", r.Name)
	case remapped && in.isPipe:
		return fmt.Errorf("%s is an export in a pipe; to name its columns, add --unchecked", r.Name)
	case r.JSONLines() != nil && j.Unchecked:
		in.spool = j.spoolJSONLines
	default:
		return j.inspectExport(ctx, in)
	}
	if !in.isPipe {
		in.close() // there may be more files than descriptors
	}
	return nil
}

func (j *importJob) inspectExport(ctx context.Context, in *input) (err error) {
	manifest, times := in.unread.Manifest, span{oldest: series.MaxTime, newest: series.MinTime}
	labels := relabeler{labels: j.Mapping.Labels}
	var steps stepGrid
	visit := labels.before(func(_ series.Key, samples chunk.Samples) error {
		if manifest == nil {
			steps.add(samples.Times)
		}
		times = span{min(times.oldest, samples.Times[0]), max(times.newest, samples.Times[samples.Len()-1])}
		return nil
	})
	if in.isPipe {
		in.held, err = hold(visit, func(visit files.Visitor) error { return j.readExport(ctx, in, visit) })
	} else {
		err = j.readExport(ctx, in, visit)
	}
	switch err = cmp.Or(err, j.checkComputed(in.Name, in.computed, labels.keepsSome)); {
	case err != nil:
		return err
	case j.Mapping.NamesColumns():
		in.spool = j.spoolTables
	case labels.mayJoin || j.Mapping.PicksDuplicates():
		in.spool = j.spoolExport
	}
	if j.isUnmarked(in, labels.keepsSome) && steps.mayBeSteps() {
		j.unmarked = append(j.unmarked, &unmarkedExport{name: in.Name, grid: steps, input: in})
	}
	if j.Unchecked || in.isPipe { // its manifest may no longer describe it, and a restore opens its backups again
		return nil
	}
	if part := (files.Verified{Name: in.Name, Manifest: manifest}); part.IsPart() {
		j.parts = append(j.parts, part)
	}
	if in.backup, err = newBackup(in, manifest, times); in.backup != nil {
		j.backups = append(j.backups, in.backup)
	}
	return err
}

func (j *importJob) spoolExport(ctx context.Context, in *input) error {
	var row int64
	labels := relabeler{labels: j.Mapping.Labels}
	return j.readCurrent(ctx, in, labels.before(j.spooler(origin{name: in.Name}, func() int64 { row++; return row })))
}

// spooler returns a Visitor that spools samples. It asks line for each one's place.
func (j *importJob) spooler(from origin, line func() int64) files.Visitor {
	var list []mapping.Sample
	return func(key series.Key, samples chunk.Samples) error {
		list = list[:0]
		for i, t := range samples.Times {
			list = append(list, mapping.Sample{Time: t, Value: samples.Values[i], Line: line()})
		}
		return j.spool.add([]series.Key{key}, list, j.origins.enter(from))
	}
}

func (j *importJob) spoolJSONLines(ctx context.Context, in *input) error {
	r, err := in.open()
	if err != nil {
		return err
	}
	defer r.Close()
	lines := r.JSONLines()
	lines.Foreign = true
	labels := relabeler{labels: j.Mapping.Labels}
	err = r.Visit(ctx, labels.before(j.spooler(origin{name: r.Name, isText: true}, lines.Line)))
	j.report.Absent += lines.Absent
	j.noteSpooled(in, &unmarkedExport{name: r.Name, mayBeFeed: !lines.HasTrailer()}, labels.keepsSome)
	return cmp.Or(err, j.checkComputed(r.Name, r.Computed(), labels.keepsSome))
}
