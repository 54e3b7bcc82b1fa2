package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// chargeStep keeps many small charges from each going to the ledger.
const chargeStep = 16 << 10

// A reservation is one request's memory: first what its caller has reserved, and then the ledger's.
type reservation struct {
	ctx         context.Context
	ledger      *flow.Ledger
	paid, spent int64
	mayWait     bool
	beyond      []*flow.Reservation
}

func (r *reservation) charge(bytes int) error {
	r.spent += int64(bytes)
	if r.spent <= r.paid {
		return nil
	}
	lacking := max(r.spent-r.paid, chargeStep)
	memory, err := r.ledger.Reserve(flow.Work, lacking)
	if err != nil && r.mayWait {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		memory, err = r.ledger.Await(ctx, flow.Work, lacking)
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
