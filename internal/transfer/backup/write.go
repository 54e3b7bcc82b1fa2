package backup

import (
	"cmp"
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/driver"
)

// A shard's day is cut into slices by key, so that a deletion rewrites only the slices that hold its series.
// Patches span all keys: late readings lie everywhere, and a patch for each slice would multiply the catalog again.
const (
	// DefaultSliceBytes cuts a full shard's day into sixteen. Each is a line in a list that all storage nodes read.
	DefaultSliceBytes = 256 << 20
	// A slice may grow to 1/sliceShare of all slices before it together. So there are never too many for a task to name.
	sliceShare = 64
	// maxPatches bounds what a reader of one part must merge. The next patch then replaces the earlier ones.
	maxPatches = 7
	// A part is written whole if deletions have overtaken patchTries patches.
	patchTries = 4
)

// write replaces a part's stale files, and adds all that the others lack.
func (d dayRun) write(ctx context.Context, part catalog.Part, stale []int) (_ catalog.Part, err error) {
	for range patchTries {
		if part.Files, err = d.replace(ctx, part, stale); err != nil {
			return part, err
		} else if len(part.Files) == 0 {
			break
		}
		done, patch, err := d.makeFile(ctx, d.order(task.Write, part))
		if err != nil {
			return part, err
		} else if done.NeedsWhole {
			break
		}
		if stale, err = d.staleFiles(ctx, part.Remainder, done); err != nil {
			return part, err
		} else if len(stale) > 0 {
			continue
		}
		if part.Tally, part.Files = done.Tally, append(part.Files, patch...); len(part.Files) <= part.Slices()+maxPatches {
			return part, nil
		}
		part.Files = part.Files[:part.Slices()] // only now, since without the patches a deletion may not show
	}
	return d.writeWhole(ctx, part.Residue)
}

// replace returns a part's files without the stale patches, and with the stale slices written anew.
// It returns none if no slice stays.
func (d dayRun) replace(ctx context.Context, part catalog.Part, stale []int) (files []catalog.File, _ error) {
	if staleSlices, _ := slices.BinarySearch(stale, part.Slices()); staleSlices == part.Slices() {
		return nil, nil
	}
	for i, f := range part.Files {
		if !slices.Contains(stale, i) {
			files = append(files, f)
		} else if i < part.Slices() {
			_, slice, err := d.makeFile(ctx, d.order(task.Rewrite, catalog.Part{Residue: part.Residue, Files: []catalog.File{f}}))
			if err != nil {
				return nil, err
			}
			files = appendSlice(files, slice) // if the old one is lost, the patch gets its series
		}
	}
	files[0].Continues = false
	return files, nil
}

func (d dayRun) writeWhole(ctx context.Context, residue series.Residue) (catalog.Part, error) {
	part := catalog.Part{Residue: residue}
	for order := d.order(task.Write, part); ; {
		order.Day.SliceBytes = max(cmp.Or(d.SliceBytes, DefaultSliceBytes), sizeOf(part.Files)/sliceShare)
		done, slice, err := d.makeFile(ctx, order)
		part.Tally, part.Files = part.Plus(done.Tally), appendSlice(part.Files, slice)
		if order.Day.After = done.Through; err != nil || len(done.Through) == 0 {
			return part, err
		}
	}
}

func appendSlice(earlier, made []catalog.File) []catalog.File {
	for _, f := range made {
		f.Continues = len(earlier) > 0
		earlier = append(earlier, f)
	}
	return earlier
}

// makeFile has an order done, and returns the file that it has made, if any.
func (d dayRun) makeFile(ctx context.Context, order driver.Order) (task.DayOutcome, []catalog.File, error) {
	order.NewName = func() string { return catalog.NewFileName(d.start, d.claim.run) }
	done, err := d.runner.Do(ctx, order)
	if err != nil || done.File.Bytes == 0 {
		return done.DayOutcome, nil, err
	}
	d.draft.written.Add(done.File.Bytes)
	d.Progress(done.File.Bytes)
	return done.DayOutcome, []catalog.File{{Name: done.Name, Info: done.File}}, nil
}
