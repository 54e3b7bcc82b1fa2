package store

import (
	"cmp"
	"log/slog"

	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A ReadOnly store supplies mends, and does nothing else. It takes no lock, and changes nothing in its folder.
type ReadOnly struct {
	repair.Peer
	versions *version.Set
}

// OpenReadOnly opens a store that no process has open for writing. Of the options it uses FS, Memory and Archive.
func OpenReadOnly(dir string, id version.Identity, opts Options) (*ReadOnly, error) {
	versions, err := version.OpenReadOnly(version.Folder{FS: opts.FS, Dir: dir}, id, version.Options{
		Log: slog.New(slog.DiscardHandler), Budget: budget.Budget(cmp.Or(opts.Memory, defaultMemory)), Archive: opts.Archive,
	})
	if err != nil {
		return nil, err
	}
	applied := func() uint64 { return versions.Current().State.Index }
	return &ReadOnly{repair.New(versions, nil, repair.Host{Applied: applied, Begun: applied}), versions}, nil
}

// Reach returns the last entry of which the store holds anything.
func (r *ReadOnly) Reach() uint64 { return r.versions.Current().Reach() }

// Losses returns those that the store's entries have recorded.
func (r *ReadOnly) Losses() Losses { return r.versions.Current().Latest.Losses }

// Close closes the files.
func (r *ReadOnly) Close() {
	r.versions.Stop()
	r.versions.Current().Release()
}
