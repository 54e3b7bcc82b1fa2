package confirmed

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Config is what a Keeper needs.
type Config struct {
	Topology *topology.Holder
	Network  wire.Network
	Log      *slog.Logger
	// Files holds the floors across restarts. Without it the Keeper has them only in memory, and makes no call unasked.
	Files *Files
}

// Files names the place of one server's record.
type Files struct {
	FS vfs.FS
	// Prefix is the path of the files, without their suffixes.
	Prefix string
}

// A Keeper holds one server's floors. It is safe for concurrent use.
type Keeper struct {
	cfg        Config
	recorder   *recorder // nil without Config.Files
	inquiries  inquiries
	unrecorded atomic.Int64
	// atStart has the floors that were read from disk. It never changes.
	atStart stream.Floors

	mu     sync.Mutex
	floors stream.Floors
	// version counts the changes to floors since the start.
	version uint64
	// checked has, for each shard, the last succession that a replica has vouched for.
	checked map[int]succession

	ctx     context.Context
	stop    context.CancelFunc
	auditor sync.WaitGroup
}

// A succession says that the log of one term holds what was saved in another.
type succession struct{ from, to uint64 }

// Open returns a Keeper with the floors that the server has recorded, and registers its answers to replicas and roots.
func Open(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, checked: make(map[int]succession)}
	k.ctx, k.stop = context.WithCancel(context.Background())
	if cfg.Files != nil {
		files := &filePair{Files: *cfg.Files}
		k.atStart = files.load(cfg.Log)
		k.floors = k.atStart.Clone()
		k.recorder = &recorder{snapshot: k.snapshot, write: files.write, log: cfg.Log}
		k.auditor.Go((&auditor{Keeper: k}).run)
	}
	wire.HandleJSON(cfg.Network, wire.LastSaved, k.answerLastSaved)
	wire.HandleJSON(cfg.Network, wire.Confirmed, k.answerConfirmed)
	return k
}

// Close ends the Keeper's background work. Nothing is left to record, since requests wait for that themselves.
func (k *Keeper) Close() {
	k.stop()
	k.auditor.Wait()
	if k.recorder != nil {
		k.recorder.settle()
	}
}

// For returns the floors that a query of some shards must find there, if it begins now.
func (k *Keeper) For(p series.Placement, shards []int) stream.Floors {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.floors.For(p, shards)
}

func (k *Keeper) floorOf(shard int) stream.Entry {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.floors.Of(shard)
}

// Raise notes in memory that a shard has saved an entry for the series of a residue. The entry's term must have passed Check.
func (k *Keeper) Raise(residue series.Residue, saved wire.Position) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.floors.Raise(residue, stream.Entry(saved)) {
		k.version++
	}
}

// Record returns nil once all floors that were raised before the call are on disk. Only then may a client hear that those
// entries are saved. If the disk has failed, the error is a fault.Unavailable.
func (k *Keeper) Record(ctx context.Context) error {
	if k.recorder == nil {
		return nil
	}
	k.mu.Lock()
	version := k.version
	k.mu.Unlock()
	err := k.recorder.await(ctx, version)
	if err != nil && ctx.Err() == nil {
		return k.refuse(err)
	}
	return err
}

// Admit returns the error that Record is bound to return, so that a server whose disk has failed begins no change.
func (k *Keeper) Admit() error {
	if err := k.Failure(); err != nil {
		return k.refuse(err)
	}
	return nil
}

func (k *Keeper) refuse(cause error) error {
	k.unrecorded.Add(1)
	return fault.New(fault.Unavailable, "this server cannot record writes in its --state-dir, so send the request to another: %v", cause)
}

// Unrecorded returns how many requests the server has refused because its disk had failed or hung.
func (k *Keeper) Unrecorded() int64 { return k.unrecorded.Load() }

// Failure returns why the server cannot record what it confirms, or nil. It is nil again once a save has succeeded.
func (k *Keeper) Failure() error {
	if k.recorder == nil {
		return nil
	}
	return k.recorder.failure()
}

// snapshot returns the content of a file with the present floors, and their version.
func (k *Keeper) snapshot() (content []byte, version uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return encode(k.floors), k.version
}

// forget drops the floors that pass a test, from memory and from disk.
func (k *Keeper) forget(isVoid func(series.Residue, stream.Entry) bool) (dropped []series.Residue) {
	k.mu.Lock()
	for residue, floor := range k.floors.All() {
		if isVoid(residue, floor) {
			delete(k.floors[residue.Modulus], residue.Remainder)
			dropped = append(dropped, residue)
		}
	}
	k.mu.Unlock()
	if dropped == nil {
		return nil
	}
	for range suffixes { // a start takes the floors of both files, so each must be written again
		k.mu.Lock()
		k.version++
		k.mu.Unlock()
		_ = k.Record(k.ctx) // if the server stops first, it forgets them after its next start
	}
	return dropped
}
