package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// chargeStep keeps many small charges from each going to the ledger.
const chargeStep = 16 << 10

// A reservation is one request's memory: first what its caller has reserved, and then the ledger's.
type reservation struct {
	ctx                  context.Context
	ledger               *flow.Ledger
	prepaid, paid, spent int64
	beyond               []*flow.Reservation
}

func (r *reservation) charge(bytes int) error {
	if r.spent += int64(bytes); r.spent <= r.paid {
		return nil
	}
	return r.grow()
}

func (r *reservation) refund(bytes int) { r.spent -= int64(bytes) }

// isNearlySpent reports whether a prepaid write should take no more series.
func (r *reservation) isNearlySpent() bool { return r.prepaid > 0 && r.spent > r.prepaid-r.prepaid/8 }

func (r *reservation) grow() error {
	lacking := max(r.spent-r.paid, chargeStep)
	memory, err := r.ledger.Reserve(flow.Saving, lacking)
	if err != nil && r.prepaid > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		memory, err = r.ledger.Await(ctx, flow.Saving, lacking)
	}
	if err == nil {
		r.beyond = append(r.beyond, memory)
		r.paid += lacking
	}
	return err
}

func (r *reservation) release() {
	for _, memory := range r.beyond {
		memory.Release()
	}
}
