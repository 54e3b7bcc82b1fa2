package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// A reservation is one request's memory: first what its caller has reserved, and then the ledger's.
type reservation struct {
	ctx            context.Context
	ledger         *flow.Ledger
	prepaid, spent int64
	beyond         []*flow.Reservation
}

func (r *reservation) charge(bytes int) error {
	r.spent += int64(bytes)
	lacking := min(int64(bytes), r.spent-r.prepaid)
	if lacking <= 0 {
		return nil
	}
	memory, err := r.ledger.Reserve(flow.Work, lacking)
	if err != nil && r.prepaid > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		memory, err = r.ledger.Await(ctx, flow.Work, lacking)
	}
	if err == nil {
		r.beyond = append(r.beyond, memory)
	}
	return err
}

func (r *reservation) release() {
	for _, memory := range r.beyond {
		memory.Release()
	}
}
