package query

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A result's reader keeps each gap's key until the trailer, where a byte can take six, in four copies of the JSON.
	gapKeyCopies = 1 + 6*4
	// gapBytes covers the rest of a gap.
	gapBytes = 512
)

// gapMemory reserves what the gaps of a partial result make its reader hold.
type gapMemory struct {
	mu      sync.Mutex    // a result may be closed while it is read
	account *flow.Account // nil once closed
	// lastKey is the length of the key at which the result stands. A gap that lies before it is kept with that key.
	lastKey int
}

func newGapMemory(ledger *flow.Ledger, req stream.Request) *gapMemory {
	return &gapMemory{account: flow.NewAccount(ledger.Empty(flow.Large)), lastKey: len(req.After.Key)}
}

// add reserves for the gaps in a frame.
func (g *gapMemory) add(frame []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.account == nil {
		return context.Canceled
	}
	for record, err := range stream.All(frame) {
		switch {
		case err != nil:
			return err
		case record.Kind() == stream.Gap, record.Kind() == stream.Unconfirmed:
			if err := g.account.Require(gapBytes + gapKeyCopies*max(g.lastKey, len(record.Key()))); err != nil {
				return err
			}
		case record.Kind() == stream.Piece:
			g.lastKey = len(record.Key())
		}
	}
	return nil
}

func (g *gapMemory) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.account != nil {
		g.account.Close()
		g.account = nil
	}
}
