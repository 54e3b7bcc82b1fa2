package write

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// Delete saves a deletion on every shard that could hold its series. If it misses any, the error is
// a fault.ShardUnavailable that lists them, and they may or may not have saved it. A refusal by only some lists them too.
func (c *Coordinator) Delete(ctx context.Context, deletion wire.Deletion) error {
	mixesCase, err := c.mixesCase(ctx, selector.Patterns(deletion.Selectors))
	if err != nil {
		return err
	}
	message := wire.DeletePayload{Deletion: deletion}
	if mixesCase {
		message.Selectors, message.MixedCase = nil, deletion.Selectors
	}
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if len(payload) > batch.MaxBytes {
		return fault.New(fault.BadRequest, "the selectors take %d bytes between nodes, and the limit is %d; split them",
			len(payload), batch.MaxBytes)
	}
	shards := c.cfg.Topology.ShardsFor(deletion.Selectors)
	missed, cause := c.saveOnEach(ctx, shards, wire.Delete, payload)
	if mixesCase && wire.FindsNoSelector(cause) {
		cause = wire.ErrMixedCase
	}
	switch {
	case cause == nil, ctx.Err() != nil, errors.Is(cause, ErrWithdrawn):
		return cause
	case !fault.Is(cause, fault.BadRequest):
		return missing(fault.ShardUnavailable, "the deletion may have missed shards %v, so run it again: %v", missed, cause)
	case len(missed) < len(shards):
		return missing(fault.BadRequest, "the deletion has failed on shards %v, and the others have saved it: %v", missed, cause)
	default:
		return cause
	}
}

func (c *Coordinator) mixesCase(ctx context.Context, patterns []string) (bool, error) {
	if len(patterns) == 0 {
		return false, nil
	}
	memory, err := c.cfg.Ledger.Take(ctx, flow.Work, selector.PatternCost(patterns))
	if err != nil {
		return false, err
	}
	defer memory.Release()
	return slices.ContainsFunc(patterns, selector.MixesCase), nil
}
