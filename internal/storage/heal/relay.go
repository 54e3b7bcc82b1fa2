package heal

import (
	"context"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// relayCall takes names, and returns the Standing of those nodes that answer. The scheduler makes it to a root,
// since one broken link of its own must not cost the cluster a spare.
const relayCall = "map.relay"

func (s Spreader) answerRelay(_ *topology.Node, names []string) (map[string]Standing, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout/2)
	defer cancel()
	var nodes []*topology.Node
	for _, name := range names {
		if n := s.Placers.Topology.Snapshot().Node(name); n != nil {
			nodes = append(nodes, n)
		}
	}
	return s.ExchangeAll(ctx, nodes), nil
}

// A relay has the spares, learners and heirs that have missed the scheduler's own last call, and a root that has not.
type relay struct {
	root  *topology.Node
	names []string
}

func nextRelay(t *topology.Topology, called []*topology.Node, answers map[string]Standing) (r relay) {
	for _, n := range called {
		switch _, hasAnswered := answers[n.Name]; {
		case hasAnswered && n.Role != topology.Storage:
			r.root = n
		case hasAnswered || n.Role != topology.Storage || len(r.names) == fewNodes:
		case n.IsSpare() || t.IsHeir(n) || n.Is(t.Learner(n.Shard)):
			r.names = append(r.names, n.Name)
		}
	}
	return r
}

// ask returns at once. The answers follow.
func (r relay) ask(ctx context.Context, network wire.Network) <-chan map[string]Standing {
	relayed := make(chan map[string]Standing, 1)
	if r.root == nil || len(r.names) == 0 {
		close(relayed)
		return relayed
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		answers, _ := wire.CallJSON[map[string]Standing](ctx, network, r.root, relayCall, r.names) // they then stay silent
		relayed <- answers
	}()
	return relayed
}
