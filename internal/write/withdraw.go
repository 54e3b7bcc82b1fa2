package write

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// withdrawalBytes is what a withdrawal holds for each shard: a span in a queue, and then in a call.
const withdrawalBytes = 64

// ErrWithdrawn ends a request whose client has withdrawn it, or may have: an override can lose a withdrawal.
var ErrWithdrawn = fault.New(fault.Cancelled,
	"the client has withdrawn this request, or has named it without an epoch to a shard that has had an override")

type attemptKey struct{}

// WithAttempt returns a context whose writes and edits belong to an attempt, and so can be withdrawn.
func WithAttempt(ctx context.Context, attempt withdrawal.Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

// AttemptOf returns the attempt that WithAttempt has set, or the zero one.
func AttemptOf(ctx context.Context) withdrawal.Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(withdrawal.Attempt)
	return attempt
}

// Withdraw saves on every shard that an attempt is withdrawn. Once it has returned nil, whatever the attempt
// has not yet changed stays unchanged, whichever server holds it, and for however long.
func (c *Coordinator) Withdraw(ctx context.Context, attempt withdrawal.Attempt) error {
	shards := c.currentTable().shards
	memory, err := c.cfg.Ledger.Reserve(flow.Calls, int64(len(shards))*withdrawalBytes)
	if err != nil {
		return err
	}
	defer memory.Release()
	r := newRequest(withdrawal.Attempt{}, nil) // a withdrawal cannot be withdrawn
	r.epoch = attempt.Epoch
	r.items.Store(&flow.Buffer{Bytes: withdrawal.Append(nil, attempt)})
	r.unsaved.Store(int32(len(shards)))
	for _, queues := range shards {
		queues.byKind[wire.Withdraw].add(span{r, 0, withdrawal.AttemptBytes})
	}
	if err := r.wait(ctx); err != nil {
		return err
	}
	return c.floors.Record(ctx)
}

// Epoch returns the latest epoch that a shard has asked this server for.
func (c *Coordinator) Epoch() uint64 { return max(c.epoch.Load(), withdrawal.FirstEpoch) }

// CheckEpoch refuses an attempt that a shard is known to refuse for its epoch.
func (c *Coordinator) CheckEpoch(attempt withdrawal.Attempt) error {
	if epoch := c.Epoch(); attempt.IsBefore(epoch) {
		return fault.New(fault.Unavailable, "the attempt's epoch has ended; make a new attempt in epoch %d", epoch)
	}
	return nil
}

// clientAttempts returns the attempts of the requests that wait for the call.
func (c *call) clientAttempts() (attempts []withdrawal.Attempt) {
	for i := range c.spans {
		if r := c.spans[i].request; r.attempt != (withdrawal.Attempt{}) && !r.isOver() {
			attempts = append(attempts, r.attempt)
		}
	}
	return attempts
}

// dropWithdrawn fails the requests whose attempts the leader has refused. The others go on.
func (c *call) dropWithdrawn(reply wire.WriteReply) {
	for known := c.server.epoch.Load(); known < reply.Epoch; known = c.server.epoch.Load() {
		c.server.epoch.CompareAndSwap(known, reply.Epoch)
	}
	slices.SortFunc(reply.Refused, withdrawal.Compare)
	for i := range c.spans {
		r := c.spans[i].request
		if _, isRefused := slices.BinarySearchFunc(reply.Refused, r.attempt, withdrawal.Compare); !isRefused {
			continue
		}
		if err := c.server.CheckEpoch(r.attempt); err != nil {
			r.fail(err)
		} else {
			r.fail(ErrWithdrawn)
		}
	}
}
