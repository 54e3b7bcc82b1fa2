package lake

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/format/files"
)

type folder = objects.Folder

// checkOnly fails if a folder has an entry that is not expected, and that readers would not pass over.
func checkOnly(ctx context.Context, at folder, what string, expected ...string) error {
	names, err := at.List(ctx, "")
	for _, name := range names {
		if !slices.Contains(expected, name) && !files.IsIncidental(name) {
			return fault.New(fault.BadRequest, "%v holds %q, which is no part of %s; choose a new or an empty folder", at, name, what)
		}
	}
	return err
}
