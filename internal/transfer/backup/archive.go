package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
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

// findArchive follows the run's claim, after which no other place has the same head.
func (r *backupRun) findArchive(ctx context.Context) error {
	holder, err := r.Client.ArchiveHolder(ctx, r.To)
	r.archive = archive{holder, r.To, sync.OnceValues(func() ([]string, error) { return r.Client.HeldLists(ctx) })}
	if err != nil || holder != "" {
		return err
	}
	own, err := r.Client.Archive(ctx)
	if own.HasName(r.To.String()) {
		r.Notify(fmt.Sprintf("the storage nodes read another store under the name %v, so this backup is not their archive", r.To))
	}
	if err != nil || own.Holder == "" || !slices.Contains(r.Release, own.Holder) {
		return err
	}
	if isElsewhere, err := r.Client.ReadsElsewhere(ctx, r.To); isElsewhere || err != nil {
		return err
	}
	return fault.New(fault.BadRequest, "--release %s names this very cluster, and %v may be its archive %s by another name", own.Holder, r.To, own.URL)
}

// holdForCopy has the archive keep the files of a copy that may not back up there. Its nodes may lack the right to do so.
func (r *backupRun) holdForCopy(ctx context.Context) {
	if r.cluster.Copy == "" {
		return
	}
	holder, err := r.Client.ArchiveHolder(ctx, r.To)
	if holder != "" {
		err = r.To.Hold(ctx, holder)
	}
	if err != nil {
		r.Notify(fmt.Sprintf("warning: the archive may not keep this cluster's files: %v", err))
	}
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
