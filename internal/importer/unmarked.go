package importer

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An unmarkedExport may have computed values under their own labels, without saying so. Release 94bc2de8 and earlier ones
// marked none, and a program that saves an export again drops its mark.
//
// Computed values do harm beside the samples that they came from, and those are in the cluster. So the export is refused if
// what it adds could have come from them. All its times would then lie on the steps of its query, and
//
//   - the cluster has other samples between those steps, as for hourly sums; or
//   - the export fills the gaps between saved samples by repeating the value before, as a look-back does.
//
// It is also refused if the cluster cannot be read. A raw export passes, unless it is the same as such steps would be.
type unmarkedExport struct {
	name string
	grid stepGrid
	// input is nil if the export is in the spool.
	input *input
	// mayBeFeed says that it has neither the trailer nor the column series_id of an export, as when a person or another
	// program has written it. It is then refused only for evenly spaced times with saved samples between them.
	mayBeFeed bool

	// overlaps says that the cluster has a sample at some of its times.
	overlaps bool
	// repeats and others count its stretches of samples that the cluster lacks, by whether each only repeats one value.
	repeats, others int
}

// needsCheck reports whether the times may be a query's steps. One or two times always may, so they count only in an export.
func (e *unmarkedExport) needsCheck() bool {
	return e.grid.mayBeSteps() && (!e.mayBeFeed || e.grid.hasEvenGaps)
}

// isUnmarked reports whether an input that spells out its series must be compared with the cluster, to tell what its values are.
func (j *importJob) isUnmarked(in *input, keepsSomeSeries bool) bool {
	return !in.hasManifest && in.computed == "" && keepsSomeSeries && !j.AsRaw
}

// noteSpooled takes a file that has been spooled, and that spells out its series.
func (j *importJob) noteSpooled(in *input, export *unmarkedExport, keepsSomeSeries bool) {
	if !j.isUnmarked(in, keepsSomeSeries) {
		return
	}
	if j.unmarkedInSpool == nil {
		j.unmarkedInSpool = make(map[string]*unmarkedExport)
	}
	j.unmarkedInSpool[export.name] = export
}

// An exportVisitor is a files.Visitor for the samples of several exports.
type exportVisitor func(*unmarkedExport, series.Key, chunk.Samples) error

// checkUnmarked compares all unmarked exports with the cluster.
func (j *importJob) checkUnmarked(ctx context.Context) error {
	for _, export := range j.unmarked {
		err := j.checkSteps(ctx, []*unmarkedExport{export}, func(visit exportVisitor) error {
			labels := relabeler{labels: j.Mapping.Labels}
			return j.readExport(ctx, export.input, labels.before(func(key series.Key, samples chunk.Samples) error {
				return visit(export, key, samples)
			}))
		})
		if err != nil {
			return err
		}
	}
	if len(j.unmarkedInSpool) == 0 {
		return nil
	}
	byFile := make([]*unmarkedExport, len(j.origins))
	for i, file := range j.origins {
		byFile[i] = j.unmarkedInSpool[file.name]
	}
	read := func(visit exportVisitor) error { return j.readSpooled(ctx, byFile, visit) }
	err := read(func(export *unmarkedExport, _ series.Key, samples chunk.Samples) error {
		export.grid.add(samples.Times)
		return nil
	})
	for i, export := range byFile {
		if export != nil && !export.needsCheck() {
			byFile[i] = nil
		}
	}
	if exports := slices.DeleteFunc(slices.Clone(byFile), func(e *unmarkedExport) bool { return e == nil }); err == nil && len(exports) > 0 {
		return j.checkSteps(ctx, exports, read)
	}
	return err
}

// readSpooled shows visit the spool's samples of the files that have an export in byFile.
func (j *importJob) readSpooled(ctx context.Context, byFile []*unmarkedExport, visit exportVisitor) error {
	var run chunk.Samples
	return j.spool.each(ctx, func(key series.Key, samples []mapping.Sample) error {
		for i, s := range samples {
			export := byFile[fileOf(s.Line)]
			if export != nil && !s.Absent {
				run.Append(s.Time, s.Value)
			}
			if endsRun := i+1 == len(samples) || !sameFile(s.Line, samples[i+1].Line); endsRun && run.Len() > 0 {
				if err := visit(export, key, run); err != nil {
					return err
				}
				run.Reset()
			}
		}
		return nil
	})
}
