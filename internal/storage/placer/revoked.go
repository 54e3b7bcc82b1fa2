package placer

import (
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// changesCall takes revoked tokens, and returns how many of their changes the node still runs.
const changesCall = "map.tokens.changes"

const changesWait, changesPoll = 10 * time.Second, 100 * time.Millisecond

// AwaitChanges waits until none of the nodes runs a change that some revoked tokens have begun, but for the caller's own.
// It returns by name why that is not known of a node.
func (p *Placer) AwaitChanges(ctx context.Context, nodes []*topology.Node, revoked token.Set) map[string]error {
	deadline := time.Now().Add(changesWait)
	return p.callEach(nodes, func(node *topology.Node) error {
		for {
			running, err := p.askChanges(ctx, node, revoked)
			if err != nil || running == 0 {
				return err
			}
			if time.Now().After(deadline) || !timing.Sleep(ctx, changesPoll) {
				return fmt.Errorf("it still runs %d of the token's requests", running)
			}
		}
	})
}

func (p *Placer) askChanges(ctx context.Context, node *topology.Node, revoked token.Set) (int64, error) {
	if p.cfg.Self.Is(node) {
		return p.countChanges(revoked, token.SenderOf(ctx).Account), nil
	}
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	return wire.CallJSON[int64](ctx, p.Network, node, changesCall, revoked)
}

func (p *Placer) answerChanges(_ *topology.Node, revoked token.Set) (int64, error) {
	if p.Tokens == nil {
		return 0, nil
	}
	p.Tokens.Unite(revoked)
	return p.countChanges(revoked, nil), nil
}

func (p *Placer) countChanges(revoked token.Set, caller *token.Account) (running int64) {
	for _, t := range revoked {
		account := p.Tokens.Account(t.Hash)
		if account == nil {
			continue
		}
		if running += account.Changes.Load(); account == caller {
			running--
		}
	}
	return running
}
