package write

import (
	"context"
	"encoding/json"
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
)

// Delete saves a deletion on every shard that could hold its series. If it misses any, the error is
// a fault.ShardUnavailable that lists them, and they may or may not have saved it. A refusal by only some lists them too.
func (c *Coordinator) Delete(ctx context.Context, deletion wire.Deletion) error {
	payload, err := json.Marshal(deletion)
	if err != nil {
		return err
	}
	if len(payload) > batch.MaxBytes {
		return fault.New(fault.BadRequest, "the selectors take %d bytes between nodes, and the limit is %d; split them",
			len(payload), batch.MaxBytes)
	}
	if err := c.floors.Admit(); err != nil {
		return err
	}
	t := c.currentTable()
	shards := t.topology.ShardsFor(deletion.Selectors)
	missed, cause := t.saveOnEach(ctx, shards, wire.Delete, payload)
	if err := c.floors.Record(ctx); err != nil { // an error too confirms the deletion on the shards that it does not list
		return err
	}
	switch {
	case cause == nil, ctx.Err() != nil, errors.Is(cause, ErrWithdrawn):
		return cause
	case errors.Is(cause, errLapsed): // unlike a shard that is away, this is worth a retry at once
		return missing(fault.Unavailable, "the deletion may have missed shards %v: %v", missed, cause)
	case !fault.Is(cause, fault.BadRequest):
		return missing(fault.ShardUnavailable, "the deletion may have missed shards %v, so run it again: %v", missed, cause)
	case len(missed) < len(shards):
		return missing(fault.BadRequest, "the deletion has failed on shards %v, and the others have saved it: %v", missed, cause)
	default:
		return cause
	}
}
