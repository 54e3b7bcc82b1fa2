package repository

import (
	"context"
	"crypto/rand"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A Runner gets the tasks of a backup or a restore done.
type Runner interface {
	// Do may be called from any goroutine. More calls at once than AtOnce gain nothing.
	Do(context.Context, driver.Order) (driver.Done, error)
	AtOnce() int
	// Close returns nil once no task can change the cluster any more.
	Close(context.Context) error
}

// Tasks describes the work that a Runner will be given.
type Tasks struct {
	// Client may be nil if the tasks only read files, and run in this process.
	Client *fetch.Client
	// Saves says that the tasks write to the cluster.
	Saves bool
	// Parallel is how many run at once. Zero means what there are cores for.
	Parallel int
	Notify   func(message string)
}

// InCluster returns a Runner whose tasks the query servers do. r must be in a bucket.
func (r *Repository) InCluster(ctx context.Context, t Tasks) (Runner, error) {
	address, err := r.bucket.Address(ctx, r.at.Child(catalog.HeadName))
	if err != nil {
		return nil, err
	}
	find := t.Client.Workers
	if t.Saves {
		find = t.Client.RestoreWorkers
	}
	found, err := find(ctx, address)
	if err != nil {
		return nil, err
	}
	pool := &driver.Pool{
		ID: strings.ToLower(rand.Text()[:10]), Client: t.Client, Workers: found.Workers, Bucket: r.bucket, At: r.at,
		Saves: t.Saves, Tasks: t.Parallel, Notify: t.Notify,
	}
	pool.Start(ctx)
	return pool, nil
}

// Fastest returns the InCluster runner. It falls back to Local if the servers cannot reach r, or refuse this client.
func (r *Repository) Fastest(ctx context.Context, t Tasks) (Runner, error) {
	if t.Client == nil || !r.IsInBucket() {
		return r.Local(t), nil
	}
	runner, err := r.InCluster(ctx, t)
	if fault.Is(err, fault.BadRequest) || fault.Is(err, fault.Unauthorized) {
		t.Notify("all samples pass through this process; with the admin token and an export_to that covers the backup, the servers read it themselves")
		return r.Local(t), nil
	}
	return runner, err
}
