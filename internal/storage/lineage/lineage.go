// Package lineage records when a shard last went on without all that its cluster may have saved before: at `sluice init`,
// and at an upgrade, before which a disk may have been put back to a copy. A backup carries the latest such time,
// or that of a later override, so that a restore can tell samples that were lost from samples that were deleted.
// It also records up to when an operator has acknowledged the shard's losses.
//
// The times are in the map, and each disk has a copy. So no export waits for the map, and one that is rebuilt gets them back.
//
// Each time only rises. For example, a replica on an empty disk has no [Record], and [Record.Keep] fetches the times
// from the map. After the map is rebuilt, the same call gives them back to it.
package lineage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

const (
	fileName = "lineage.json"
	version  = 1
	// A disk compares its times with the map's every syncEvery. It does after retryAfter if that has failed,
	// or if it has named a loss meanwhile, which may have been acknowledged while it was cut off.
	syncEvery, retryAfter = 6 * time.Hour, 10 * time.Second
)

// Undated is the time of an override of an earlier release that no disk knows. It comes before any other.
const Undated = 1

// Placers keep the cluster's map.
type Placers interface {
	Do(ctx context.Context, req placer.Request) (placer.Reply, error)
}

// A Record is that of one data folder. It is kept in memory too, so that a disk which hangs delays no reader.
type Record struct {
	path     string
	times    atomic.Pointer[clustermap.Lineage]
	changing sync.Mutex
	// wake asks for a comparison with the map, and compared is closed once the first has ended.
	wake, compared chan struct{}
}

// In returns the record of a data folder, before Load or Begin.
func In(dataDir string) *Record {
	r := &Record{path: filepath.Join(dataDir, fileName), wake: make(chan struct{}, 1), compared: make(chan struct{})}
	r.times.Store(new(clustermap.Lineage))
	return r
}

// Load reads the record. A blank disk has none, nor has one of an earlier release.
func (r *Record) Load() error {
	text, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var times clustermap.Lineage
	if err := envelope.Unmarshal(text, version, &times); err != nil {
		return fmt.Errorf("%s: %w", r.path, err)
	}
	r.times.Store(&times)
	return nil
}

// Times returns what the disk knows.
func (r *Record) Times() clustermap.Lineage { return *r.times.Load() }

// Begin starts a new lineage now, for a disk that is new or of an earlier release.
func (r *Record) Begin() error { return r.Learn(clustermap.Lineage{Began: time.Now().UnixMilli()}) }

// Learn takes those of the times that are later.
func (r *Record) Learn(times clustermap.Lineage) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	if times = times.With(r.Times()); times == r.Times() {
		return nil
	}
	r.times.Store(&times)
	return envelope.WriteFile(r.path, version, times)
}

// Unacknowledged returns the time of the shard's last loss, or 0 if that is acknowledged.
func (r *Record) Unacknowledged(loss int64) int64 {
	if loss <= r.Times().Acknowledged {
		return 0
	}
	flow.Signal(r.wake)
	return loss
}

// Keep leaves both the disk and the map with the later of their times, until ctx ends.
func (r *Record) Keep(ctx context.Context, placers Placers, shard int, log *slog.Logger) {
	endWaits := sync.OnceFunc(func() { close(r.compared) })
	for {
		reply, err := placers.Do(ctx, placer.Request{Shard: shard, Lineage: r.Times(), InCrowd: true})
		if err := r.Learn(reply.Row.Lineage); err != nil {
			log.Warn("the record of the lineage is not saved", "error", err)
		}
		if endWaits(); !timing.Sleep(ctx, retryAfter) {
			return
		}
		if err == nil {
			select {
			case <-r.wake:
			case <-time.After(syncEvery):
			case <-ctx.Done():
				return
			}
		}
	}
}

// Await returns once Keep has heard from the map or has failed to, or ctx ends.
func (r *Record) Await(ctx context.Context) {
	select {
	case <-r.compared:
	case <-ctx.Done():
	}
}

// Forget deletes the file, when the folder is emptied for another shard.
func (r *Record) Forget() error { return os.RemoveAll(r.path) }
