package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	heldCall = "archive.held" // nothing → the names of lists
	// Each answer has 60 bytes for a day.
	heldCallsAtOnce, heldTimeout = 8, 10 * time.Second
)

// underWay has the days whose stubs are being written, which the store cannot name yet.
type underWay struct{ days sync.Map }

func (u *underWay) hold(days ...catalog.Day) (release func()) {
	u.days.Store(&days, nil)
	return func() { u.days.Delete(&days) }
}

func (a *Archiver) answerHeld(*topology.Node, struct{}) (lists []string, _ error) {
	for days := range a.underWay.days.Range { // first, since a day may move from here to the store meanwhile
		for _, day := range *days.(*[]catalog.Day) {
			lists = append(lists, day.List)
		}
	}
	s, err := a.Replica.ReadyStore()
	if err != nil {
		return nil, err
	}
	return slices.AppendSeq(lists, maps.Keys(s.Archived().Sources)), nil
}

// Held returns the lists whose files the cluster reads, or may be about to. It fails unless every replica is
// ready and answers: one that is away, or that is copying a peer, may have stubs which no other has any more.
func Held(ctx context.Context, t *topology.Topology, network wire.Network) ([]string, error) {
	var mu sync.Mutex
	held := make(map[string]bool)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(heldCallsAtOnce)
	for _, node := range t.Nodes {
		if node.Role != topology.Storage || node.IsSpare() {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, heldTimeout)
			defer cancel()
			lists, err := wire.CallJSON[[]string](ctx, network, node, heldCall, struct{}{})
			if err != nil {
				return fmt.Errorf("%s does not say what it reads of the archive: %w", node.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, list := range lists {
				held[list] = true
			}
			return nil
		})
	}
	err := calls.Wait()
	delete(held, "") // of a day that is fetched back
	return slices.Sorted(maps.Keys(held)), err
}
