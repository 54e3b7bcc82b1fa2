package remote

import "kestrelgrid.example/sluice/internal/base/flow"

// Batches share the pool Archive evenly. One that came early and is read slowly has more than its share, until its user closes it.

// One part in spareShare of the pool is never used to read ahead. It is for the first blocks of plans.
const spareShare = 8

// A write may instead take one part in writeShare of what is free in the pool Calls, which readers cannot fill.
// Only one does so at a time, since live writes need that pool.
const writeShare = 4

// join gives the batch its memory, in the pool where it has the most room.
func (b *Batch) join() {
	ledger := b.client.ledger
	b.client.batches.Add(1)
	if b.pool = flow.Archive; b.isForWrite && b.room() < ledger.Free(flow.Calls)/writeShare && !b.client.usesCalls.Swap(true) {
		b.pool = flow.Calls
	}
	b.memory = ledger.Empty(b.pool)
}

func (b *Batch) leave() {
	if b.client.batches.Add(-1); b.pool == flow.Calls {
		b.client.usesCalls.Store(false)
	}
}

// share returns one batch's part of so many bytes.
func (c *Client) share(bytes int64) int64 { return bytes / max(c.batches.Load(), 1) }

// room returns the bytes of which a plan may take three quarters, and with its gaps seven eighths. What the batch holds now gives way to the plan.
func (b *Batch) room() int64 {
	ledger := b.client.ledger
	if b.pool == flow.Calls {
		return (ledger.Free(flow.Calls) + b.memory.Bytes()) / writeShare
	}
	pool := ledger.Reach(flow.Archive)
	usable := ledger.Free(flow.Archive) + b.memory.Bytes() - pool/spareShare
	return min(b.client.share(pool), usable*8/7)
}

// reserve has the batch hold just so many bytes. A plan has reserved all but its last block already.
func (b *Batch) reserve(bytes int64) (err error) {
	if b.overdraft.Release(); b.memory.Resize(bytes) != nil {
		b.overdraft, err = b.client.ledger.Reserve(flow.Overdraft, bytes-b.memory.Bytes())
	}
	return err
}

// IsExcessive reports whether the batch holds more than a plan would get now, while others may lack that.
func (b *Batch) IsExcessive() bool {
	if b.memory.Bytes() <= planningStep {
		return false
	}
	ledger := b.client.ledger
	pool := ledger.Reach(flow.Archive)
	return b.memory.Bytes() > b.client.share(pool)*7/8 && ledger.Free(flow.Archive) < 2*pool/spareShare
}
