package export

import (
	"context"
	"path/filepath"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// checkNotNested keeps an output out of another export's folder, whose readers would take it for a part.
func (j Job) checkNotNested(ctx context.Context, out string) error {
	if !s3.IsURL(out) {
		target, err := ospath.Target(out)
		if err != nil {
			return err
		}
		return checkNotNestedOnDisk(target)
	}
	at, store, err := j.openStore(ctx, out)
	if err != nil {
		return err
	}
	return checkNotNestedInBucket(ctx, store, at)
}

func checkNotNestedOnDisk(out string) error {
	for _, folder := range foldersAbove(out) {
		if _, err := files.LoadManifest(files.ManifestOf(folder, true)); err == nil {
			return errNested(folder, out)
		}
	}
	return nil
}

func checkNotNestedInBucket(ctx context.Context, store *s3.Bucket, out s3.Location) error {
	for _, path := range foldersAbove("/" + out.Key) {
		folder := s3.Location{Bucket: out.Bucket, Key: strings.TrimPrefix(path, "/")}
		text, _, err := store.Get(ctx, folder.Child(files.FolderManifest))
		switch {
		case fault.Is(err, fault.Unauthorized): // a job needs rights only below its own prefix
			return nil
		case s3.ClassOf(err) == s3.Unreadable:
			return errNested(folder.String(), out.String())
		case err != nil:
			return err
		}
		if _, err := files.ParseManifest(text); err == nil {
			return errNested(folder.String(), out.String())
		}
	}
	return nil
}

// foldersAbove returns those whose readers would find an absolute path, from the nearest on.
func foldersAbove(path string) (folders []string) {
	for ; path != filepath.Dir(path) && !files.IsIncidental(filepath.Base(path)); path = filepath.Dir(path) {
		folders = append(folders, filepath.Dir(path))
	}
	return folders
}

func errNested(export, out string) error {
	return fault.New(fault.BadRequest, "%s is an export, and its readers would read %s with it; choose a path outside it", export, out)
}
