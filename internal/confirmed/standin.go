package confirmed

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// While a server's own disk has failed, another root stands in for it: that root takes the floors as its own, and records them.
// The cluster then knows as much as if the clients had written through that root.

// standInTimeout lets one save pass over a silent root before it is overdue.
const standInTimeout = maxSaveTime / 2

var errNoOtherRoot = errors.New("the cluster has no other root")

// A standIn is the way to the roots that may record for a server. One save uses it at a time.
type standIn struct {
	*Keeper
	// turn selects the root to ask first. It stays with one that works.
	turn int
}

// snapshot is that of the Keeper, without the floors that its own disk has.
// The other root may refuse a floor of a shard that is down, and would refuse the rest with it.
func (s *standIn) snapshot() (content []byte, version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved := s.atStart
	if s.onDisk != nil {
		saved, _ = decode(s.onDisk) // encode has made it
	}
	var raised stream.Floors
	for residue, floor := range s.floors.All() {
		if floor != saved[residue.Modulus][residue.Remainder] {
			raised.Raise(residue, floor)
		}
	}
	return encode(raised), s.version
}

// write returns nil once another root has the floors on its disk.
func (s *standIn) write(content []byte) error {
	t, err := s.cfg.Topology.Snapshot(), errNoOtherRoot
	roots := t.Tier(t.Height())
	for range roots {
		if root := roots[s.turn%len(roots)]; root.Name != s.cfg.Name {
			ctx, cancel := context.WithTimeout(s.ctx, standInTimeout)
			_, failure := s.cfg.Network.Call(ctx, root, wire.RecordFloors, content)
			if cancel(); failure == nil {
				return nil
			}
			if fault.ReasonOf(err) != fault.Unserved { // IsBesideOlderRoot looks for that one
				err = fmt.Errorf("%s: %w", root.Name, failure)
			}
		}
		s.turn++
	}
	return err
}

// IsBesideOlderRoot reports whether the server's last search for a stand-in failed, and found a root that does not know the call.
// Release cb4f9845 stands in for nobody, but takes writes itself.
func (k *Keeper) IsBesideOlderRoot() bool {
	return k.standIn != nil && fault.ReasonOf(k.standIn.failure()) == fault.Unserved
}

// answerRecordFloors answers wire.RecordFloors. It uses only this server's disk, so a request never goes round in a circle.
func (k *Keeper) answerRecordFloors(ctx context.Context, _ *topology.Node, content []byte) ([]byte, error) {
	floors, err := decode(content)
	if err != nil {
		return nil, fault.New(fault.BadRequest, "the floors: %v", err)
	}
	if err := k.Failure(); err != nil {
		return nil, fault.New(fault.Unavailable, "its own disk has failed: %v", err)
	}
	t := k.cfg.Topology.Snapshot()
	for residue, floor := range floors.All() {
		// A floor of a later term hides this server's own, so the log must be known to hold that, as before a write.
		if own := k.floorOf(residue.Remainder); own.Index > 0 && own.Term < floor.Term &&
			(residue.Remainder >= t.Shards || !showToAnyReplica(ctx, k.cfg.Network, t, residue.Remainder, own)) {
			return nil, fault.New(fault.Unavailable, "shard %d is not known to hold its own writes", residue.Remainder)
		}
		k.Raise(residue, wire.Position(floor))
	}
	return nil, k.recorder.await(ctx, k.currentVersion())
}
