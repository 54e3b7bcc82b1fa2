package backup

import (
	"context"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// An archive is a cluster's use of the day files in a repository.
type archive struct {
	// holder is empty if the cluster reads none.
	holder string
}

func findArchive(context.Context, *fetch.Client, *repository.Repository) (archive, error) {
	return archive{}, nil
}

// heldFiles returns the names of a day's files that any replica reads. It is asked only after a backup has been published.
func (archive) heldFiles(context.Context, int64) (map[string]bool, error) { return nil, nil }
