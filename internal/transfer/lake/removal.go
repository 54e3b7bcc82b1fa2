package lake

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// A removal is a manifest of the files that a refresh takes out of the table. Only that snapshot lists it.
//
// It comes first in that list, and lies in a hidden folder, so that it is not taken for the manifest of the night in its name.
const removalsDir = metadataDir + "/.removed"

// removalName has the version and the id of its snapshot's list.
var removalName = regexp.MustCompile(`^\d{4}-\d\d-\d\d-(\d+-\w+)-removed\.avro$`)

// recordRemoval returns nil if there are no files.
func (a *commitAttempt) recordRemoval(
	ctx context.Context, next *version, s iceberg.Snapshot, date iceberg.Date, files []iceberg.DataFile,
) (*iceberg.Listed, error) {
	if len(files) == 0 {
		return nil, nil
	}
	removal := iceberg.Manifest{Removed: files, RemovedBy: s.ID}
	content, err := removal.Encode(next.Metadata, date, nil)
	if err != nil {
		return nil, err
	}
	name := removalsDir + "/" + strings.NewReplacer("snap", date.String(), ".avro", "-removed.avro").Replace(path.Base(s.ManifestList))
	return new(removal.Listed(next.path(name), len(content), date, s)), putNew(ctx, a.at, name, content)
}

func (v *version) isRemoval(manifest iceberg.Listed) bool {
	return removalName.MatchString(strings.TrimPrefix(manifest.Path, v.path(removalsDir+"/")))
}

// checkRemoval finds damage to a night's removal, which some readers open even for a whole scan.
func (c *catalog) checkRemoval(ctx context.Context, v *version, date string) error {
	if v.removal == nil || originOf(path.Base(v.removal.Path)).date != date {
		return nil
	}
	_, err := readNeeded(ctx, c.at, strings.TrimPrefix(v.removal.Path, v.path(inMetadata(""))), iceberg.DecodeManifest)
	return err
}

// tidyRemovals deletes those whose lists no version from v on needs.
func (t *table) tidyRemovals(ctx context.Context, v *version, needed map[string]bool) error {
	names, err := t.at.List(ctx, removalsDir)
	if err != nil {
		return err
	}
	return t.removeAll(ctx, removalsDir, slices.DeleteFunc(names, func(name string) bool {
		list := removalName.ReplaceAllString(name, "snap-$1.avro")
		version := numberIn(listName, list)
		return needed[list] || version == 0 || version > v.number
	}))
}
