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
	// Name is that of the server.
	Name     string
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
	cfg Config
	// recorder saves to the server's disk, and standIn to that of another root. Both are nil without Config.Files.
	recorder, standIn *recorder
	inquiries         inquiries
	unrecorded        atomic.Int64
	// atStart has the floors that were read from disk. It never changes.
	atStart stream.Floors

	mu     sync.Mutex
	floors stream.Floors
	// version counts the changes to floors since the start.
	version uint64
	// onDisk is the content of the last file that this run has saved, or nil.
	onDisk []byte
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
		k.recorder = &recorder{snapshot: k.snapshot, write: k.saveTo(files), log: cfg.Log.With("disk", "its own, in --state-dir")}
		others := &standIn{Keeper: k}
		k.standIn = &recorder{snapshot: others.snapshot, write: others.write, log: cfg.Log.With("disk", "that of another root")}
		cfg.Network.Handle(wire.RecordFloors, k.answerRecordFloors)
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
		k.standIn.settle()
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
// entries are saved. If the server's disk has failed and no other root stands in, the error is a fault.Unavailable.
func (k *Keeper) Record(ctx context.Context) error {
	if k.recorder == nil {
		return nil
	}
	version := k.currentVersion()
	own := k.recorder.await(ctx, version)
	if own == nil || ctx.Err() != nil {
		return own
	}
	k.unrecorded.Add(1)
	others := k.standIn.await(ctx, version)
	if others == nil || ctx.Err() != nil {
		return others
	}
	return refusal(own, others)
}

func (k *Keeper) currentVersion() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.version
}

// Admit returns the error that Record is bound to return, so that a server which cannot record begins no change.
func (k *Keeper) Admit() error {
	err := k.Refusal()
	if err != nil {
		k.unrecorded.Add(1)
	}
	return err
}

// Refusal returns why the server confirms nothing at present, or nil.
func (k *Keeper) Refusal() error {
	if own := k.Failure(); own != nil {
		if others := k.standIn.failure(); others != nil {
			return refusal(own, others)
		}
	}
	return nil
}

func refusal(own, others error) error {
	return fault.New(fault.Unavailable, "this server cannot record writes in its --state-dir (%v), or with another root (%v)", own, others)
}

// Unrecorded returns how many requests the server's own disk has failed to record, whether or not another root stood in.
func (k *Keeper) Unrecorded() int64 { return k.unrecorded.Load() }

// Failure returns why the server's own disk records nothing, or nil. It is nil again once a save has succeeded.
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

// saveTo returns a function that writes the server's own files, and notes what they hold.
func (k *Keeper) saveTo(files *filePair) func([]byte) error {
	return func(content []byte) error {
		if err := files.write(content); err != nil {
			return err
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.onDisk = content
		return nil
	}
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
		_ = k.recorder.await(k.ctx, k.currentVersion()) // if the server stops first, it forgets them after its next start
	}
	return dropped
}
