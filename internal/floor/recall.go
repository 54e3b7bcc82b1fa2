package floor

import (
	"context"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// While a server was down, an operator may have put all disks back to copies. So a floor that it recalls from its file
// is on trial: it binds like any other once a replica holds it, and is forgotten once a leader says that the shard has gone back.

// show is a showFunc that learns from the reply.
func (k *Keeper) show(ctx context.Context, replica *topology.Node, req wire.HoldsRequest) (wire.HoldsReply, error) {
	reply, err := showOver(k.cfg.Network)(ctx, replica, req)
	switch {
	case err != nil:
	case reply.HasGoneBack:
		k.forget(func(r series.Residue, f stream.Floor) bool { return binds(r, req.Shard) && f.IsRecalled() })
	default:
		k.noteHeld(req, reply)
	}
	return reply, err
}

func binds(r series.Residue, shard int) bool { return shard%r.Modulus == r.Remainder }

func (k *Keeper) noteHeld(req wire.HoldsRequest, reply wire.HoldsReply) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, onAll := range []stream.Entry{req.Floor.OnAll, reply.OnAll} {
		if k.onAll[req.Shard].Less(onAll) {
			k.onAll[req.Shard] = onAll
		}
	}
	if !req.Floor.IsRecalled() {
		return
	}
	for residue, floor := range k.floors.All() {
		if binds(residue, req.Shard) && floor == req.Floor {
			k.floors.Raise(residue, stream.Floor{Entry: floor.Entry})
		}
	}
}

// forget drops some floors from memory and from the file.
func (k *Keeper) forget(isVoid func(series.Residue, stream.Floor) bool) {
	k.mu.Lock()
	void := drop(k.floors, isVoid)
	k.mu.Unlock()
	for _, residue := range void {
		k.cfg.Log.Warn("all disks of a shard have gone back, so the server forgets its earlier writes there", "shard", residue.Remainder)
	}
	if void != nil {
		k.file.update(func(kept *stream.Floors) { drop(*kept, isVoid) })
	}
}

// drop deletes the floors that pass a test, and returns their residues.
func drop(floors stream.Floors, passes func(series.Residue, stream.Floor) bool) (dropped []series.Residue) {
	for residue, floor := range floors.All() {
		if passes(residue, floor) {
			delete(floors[residue.Modulus], residue.Remainder)
			dropped = append(dropped, residue)
		}
	}
	return dropped
}
