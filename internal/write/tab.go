package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// A tab is one write's memory: first what its caller has reserved, and then the ledger's.
type tab struct {
	ctx            context.Context
	ledger         *flow.Ledger
	prepaid, spent int64
	beyond         []*flow.Reservation
}

func (t *tab) charge(bytes int64) error {
	t.spent += bytes
	if bytes = min(bytes, t.spent-t.prepaid); bytes <= 0 {
		return nil
	}
	memory, err := t.ledger.Reserve(flow.Work, bytes)
	if err != nil && t.prepaid > 0 {
		ctx, cancel := context.WithTimeout(t.ctx, patience)
		defer cancel()
		memory, err = t.ledger.Await(ctx, flow.Work, bytes)
	}
	if err == nil {
		t.beyond = append(t.beyond, memory)
	}
	return err
}

func (t *tab) close() {
	for _, memory := range t.beyond {
		memory.Release()
	}
}
