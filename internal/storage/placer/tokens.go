package placer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// The map decides which tokens there are. Every node also keeps those that it has heard of, and gives the map whatever
// that lacks: with each of its requests and rounds, and when the map is rebuilt.

// tokensCall takes a TokenExchange, and returns one.
const tokensCall = "map.tokens"

const (
	// shareTimeout is how long ShareTokens waits for a node.
	shareTimeout = 3 * time.Second
	// It makes one call at a time for each bytesPerShare of the node's memory, since each may need a new link, and bring all tokens.
	bytesPerShare = 8 << 20
	// bytesPerProbe does the same for calls that carry nothing.
	bytesPerProbe = 1 << 20
)

// A TokenExchange is one step towards two nodes having the union of their tokens.
type TokenExchange struct {
	// Digest is that of all the sender's tokens, and Tokens are those that the receiver may lack.
	Digest uint64    `json:",omitzero"`
	Tokens token.Set `json:",omitempty"`
}

// answer returns the reply of a node that has these tokens.
func (e TokenExchange) answer(own token.Set, digest uint64) TokenExchange {
	if e.Digest == digest {
		return TokenExchange{Digest: digest}
	}
	return TokenExchange{digest, own}
}

// offerTokens returns the first step.
func (c *Client) offerTokens() TokenExchange {
	_, digest := c.Tokens.Known()
	return TokenExchange{Digest: digest}
}

// takeTokens learns from a reply, and returns the next step. That has no tokens if the other end lacks none.
func (c *Client) takeTokens(reply TokenExchange) TokenExchange {
	c.Tokens.Unite(reply.Tokens)
	own, digest := c.Tokens.Known()
	if reply.Digest == digest {
		return TokenExchange{Digest: digest}
	}
	return TokenExchange{digest, own.Beyond(reply.Tokens)}
}

// restoreTokens learns the map's tokens, and gives it those that it has lost.
func (c *Client) restoreTokens(ctx context.Context, ofMap TokenExchange) (err error) {
	if lost := c.takeTokens(ofMap); len(lost.Tokens) > 0 {
		_, err = c.do(ctx, Request{Shard: topology.NoShard, Tokens: lost})
	}
	return err
}

// ShareTokens leaves this node and each of the others with the union of their tokens. It returns the failures by name.
func (p *Placer) ShareTokens(ctx context.Context, nodes []*topology.Node) map[string]error {
	if p.Tokens == nil {
		return nil
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), p.cfg.Self.Is)
	failures := map[string]error{}
	if len(nodes) > p.callsAtOnce(bytesPerShare) { // silent nodes would take turns to wait for their timeout
		failures = callInTurns(nodes, p.callsAtOnce(bytesPerProbe), func(node *topology.Node) error {
			_, err := p.askChanges(ctx, node, nil)
			return err
		})
		nodes = slices.DeleteFunc(nodes, func(node *topology.Node) bool { return failures[node.Name] != nil })
	}
	maps.Copy(failures, p.callEach(nodes, func(node *topology.Node) error { return p.shareWith(ctx, node) }))
	return failures
}

func (p *Placer) callsAtOnce(bytesEach int64) int { return int(max(1, p.cfg.Self.Memory/bytesEach)) }

// callEach returns the failures by name.
func (p *Placer) callEach(nodes []*topology.Node, call func(*topology.Node) error) map[string]error {
	return callInTurns(nodes, p.callsAtOnce(bytesPerShare), call)
}

func callInTurns(nodes []*topology.Node, atOnce int, call func(*topology.Node) error) map[string]error {
	var (
		calls    errgroup.Group
		mu       sync.Mutex
		failures = map[string]error{}
	)
	calls.SetLimit(atOnce)
	for _, node := range nodes {
		calls.Go(func() error {
			if err := call(node); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failures[node.Name] = err
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return failures
}

func (p *Placer) shareWith(ctx context.Context, node *topology.Node) error {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	reply, err := wire.CallJSON[TokenExchange](ctx, p.Network, node, tokensCall, p.offerTokens())
	if err != nil {
		return err
	}
	if next := p.takeTokens(reply); len(next.Tokens) > 0 {
		_, err = wire.CallJSON[TokenExchange](ctx, p.Network, node, tokensCall, next)
	}
	return err
}

func (p *Placer) answerTokens(_ *topology.Node, theirs TokenExchange) (TokenExchange, error) {
	p.Tokens.Unite(theirs.Tokens)
	return theirs.answer(p.Tokens.Known()), nil
}

// A TokenReader reads the map's tokens again and again. The placers send the map only when it has changed.
// One goroutine uses it at a time.
type TokenReader struct {
	placer   *Placer
	onlooker *register.Proposer
	// read is the ballot of the last map that it has decoded.
	read register.Ballot
}

// NewTokenReader returns one that has read nothing.
func (p *Placer) NewTokenReader() *TokenReader { return &TokenReader{placer: p} }

// Read gives the node every token and revocation that the map had when the call began. It needs a quorum of the placers,
// but writes nothing, unless the map lacks something that the node knows.
func (r *TokenReader) Read(ctx context.Context) error {
	p := r.placer
	if r.onlooker == nil {
		r.onlooker = &register.Proposer{Network: members{p}, Founders: p.proposer.Founders}
	}
	v, err := r.onlooker.Look(ctx, p.order())
	if err == nil && v.Ballot != r.read && len(v.Data) > 0 {
		err = r.adopt(ctx, v)
	}
	if err != nil {
		r.onlooker = nil // the map that it remembers may be one that is gone
		p.miss()
	}
	return err
}

func (r *TokenReader) adopt(ctx context.Context, v register.Value) error {
	p := r.placer
	m, err := p.coder.decode(v.Data)
	if err != nil {
		return err
	}
	if p.Topology.Snapshot().Layout().Disowns(m.Origin) {
		return errSecondMap
	}
	p.Remember(v.Members)
	if p.restoreTokens(ctx, TokenExchange{m.Tokens.Digest(), m.Tokens}) == nil { // or else the next read tries again
		r.read = v.Ballot
	}
	return nil
}
