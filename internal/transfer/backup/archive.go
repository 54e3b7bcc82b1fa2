package backup

import (
	"context"
	"path"
	"sync"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// An archive is a cluster's use of the day files in a repository.
type archive struct {
	// holder is the cluster's name in the catalog. It is empty if the repository is not the cluster's archive.
	holder string
	in     *repository.Repository
	// heldLists asks the cluster once. Afterwards the cluster can only begin to read backups that are still in the head.
	heldLists func() ([]string, error)
}

func findArchive(ctx context.Context, client *fetch.Client, in *repository.Repository) (archive, error) {
	holder, err := client.ArchiveHolder(ctx, in.String())
	return archive{holder, in, sync.OnceValues(func() ([]string, error) { return client.HeldLists(ctx) })}, err
}

// heldFiles returns the names of a day's lists and files that any replica reads. It is asked only after a backup has been published.
func (a archive) heldFiles(ctx context.Context, day int64) (map[string]bool, error) {
	names, err := a.heldLists()
	held := make(map[string]bool)
	for _, name := range names {
		if path.Dir(name) != catalog.FolderOf(day) {
			continue
		}
		list, err := a.in.ListNamed(ctx, day, name)
		if err != nil {
			return nil, err
		}
		held[name] = true
		for _, f := range list.Files() {
			held[f.Name] = true
		}
	}
	return held, err
}
