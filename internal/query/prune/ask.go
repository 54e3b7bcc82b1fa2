package prune

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

const (
	// maxAsked is how many nodes are asked for one child at most.
	maxAsked = topology.Replicas
	// A call fails after callTime for each tier below. That is generous, since giving up makes every query read more shards.
	callTime = time.Second
	// A spare is asked after minPatience for each tier below at the earliest, and after firstPatience until some call was timed.
	minPatience, firstPatience = 15 * time.Millisecond, 60 * time.Millisecond
	// avoidFor is how long a node is asked last once it was late, unless it answers.
	avoidFor = 10 * time.Second
)

// ask yields the replies of a route's nodes, until its caller has enough. It begins with the number that is needed at
// least, and asks a further node after each failure, each reply that was not enough, and each wait that is unusually long.
//
// It gives up as soon as enough replies would take one from a node that is known to be silent.
//
// A call goes on after the loop has ended, so that a late node shows whether it is slow or silent.
func ask[Reply any](ctx context.Context, p *Pruner, route hedge.Route, needed int, method string, request any) iter.Seq2[*topology.Node, Reply] {
	type outcome struct {
		node  *topology.Node
		reply Reply
		err   error
	}
	return func(yield func(*topology.Node, Reply) bool) {
		unasked, likely := p.order(route)
		outcomes, pending := make(chan outcome, len(unasked)), 0
		patience := p.stragglers.patience(route.Tier)
		late := time.NewTimer(patience)
		defer late.Stop()
		calls, cancelCalls := context.WithCancel(context.Background())
		defer func() { p.outlast(pending, cancelCalls, func() { <-outcomes }) }()
		askNext := func() {
			node := unasked[0]
			unasked, pending = unasked[1:], pending+1
			late.Reset(patience)
			go func() {
				calling, ended := p.stragglers.follow(calls, route.Tier, node, patience)
				reply, err := wire.CallCBOR[Reply](calling, p.cfg.Network, node, method, request)
				ended(err)
				outcomes <- outcome{node, reply, err}
			}()
		}
		for replies := 0; ; {
			for len(unasked) > 0 && pending < max(needed-replies, 1) {
				askNext()
			}
			if len(likely) < max(needed-replies, 1) {
				return
			}
			select {
			case o := <-outcomes:
				pending, likely = pending-1, slices.DeleteFunc(likely, o.node.Is)
				if o.err != nil {
					continue
				}
				if replies++; !yield(o.node, o.reply) {
					return
				}
			case <-late.C:
				if len(unasked) > 0 {
					askNext()
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// outlast lets the calls go on that are pending when their round frees its memory. They only buy knowledge, so they run
// on a loan, and are cancelled if the ledger has no idle memory. awaitOne waits until one of them has ended.
func (p *Pruner) outlast(pending int, cancel, awaitOne func()) {
	if pending == 0 {
		cancel()
		return
	}
	loan := p.cfg.Ledger.NewLoan(cancel)
	if !loan.Grow(int64(pending) * (childBytes + maxTermsBytes)) {
		loan.End()
		return
	}
	go func() {
		defer loan.End()
		for range pending {
			awaitOne()
		}
	}()
}

// order returns the nodes to ask, the most promising first. It also returns those of them that are not silent.
func (p *Pruner) order(route hedge.Route) (nodes, likely []*topology.Node) {
	var byState [silent + 1][]*topology.Node
	now := time.Now()
	for _, node := range route.Nodes {
		state := p.stragglers.stateOf(now, node)
		if p.cfg.Health.IsSilent(now, node) {
			state = silent
		}
		byState[state] = append(byState[state], node)
	}
	nodes = slices.Concat(byState[:]...)
	asked := min(len(nodes), maxAsked)
	return nodes[:asked], slices.Clone(nodes[:min(asked, len(nodes)-len(byState[silent]))])
}

// A nodeState says how a node has met the latest calls.
type nodeState int

const (
	prompt  nodeState = iota
	overdue           // a call to it is taking unusually long
	silent            // a call to it has timed out
)

// stragglers knows how long calls take at present, and which nodes lag behind that.
type stragglers struct {
	mu      sync.Mutex
	delays  map[int]delay // by tier
	lagging map[string]lag
}

// A delay is smoothed as TCP smooths its round trip (RFC 6298).
type delay struct{ mean, deviation time.Duration }

type lag struct {
	state nodeState
	until time.Time
}

// patience returns how long a call to a tier may take before a spare is asked. On a busy cluster that grows,
// so that spares do not add to the load.
func (s *stragglers) patience(tier int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, isTimed := s.delays[tier]
	if !isTimed {
		return time.Duration(tier+1) * firstPatience
	}
	return time.Duration(tier+1)*minPatience + d.mean + 4*d.deviation
}

// follow returns the context for a call that begins now, and the function to call with its outcome.
func (s *stragglers) follow(ctx context.Context, tier int, node *topology.Node, patience time.Duration) (_ context.Context, ended func(error)) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(tier+1)*callTime)
	late := time.AfterFunc(patience, func() { s.noteLag(ctx, node, overdue) })
	return ctx, func(err error) {
		late.Stop()
		wasCancelled := errors.Is(ctx.Err(), context.Canceled)
		if cancel(); wasCancelled { // which says nothing about the node
			return
		}
		if errors.Is(err, context.DeadlineExceeded) {
			s.noteLag(context.Background(), node, silent)
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.lagging, node.Name); err == nil {
			s.addDelay(tier, min(time.Since(began), 2*patience)) // a node that thaws says little about the others
		}
	}
}

// noteLag does nothing if the call has ended meanwhile.
func (s *stragglers) noteLag(call context.Context, node *topology.Node, state nodeState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lagging == nil {
		s.lagging = make(map[string]lag)
	}
	if call.Err() == nil {
		s.lagging[node.Name] = lag{max(state, s.lagging[node.Name].state), time.Now().Add(avoidFor)}
	}
}

// addDelay needs s.mu.
func (s *stragglers) addDelay(tier int, took time.Duration) {
	if s.delays == nil {
		s.delays = make(map[int]delay)
	}
	d, isTimed := s.delays[tier]
	if !isTimed {
		d.mean = took
	}
	d.deviation += ((took - d.mean).Abs() - d.deviation) / 4
	d.mean += (took - d.mean) / 8
	s.delays[tier] = d
}

func (s *stragglers) stateOf(now time.Time, node *topology.Node) nodeState {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.lagging[node.Name]; now.Before(l.until) {
		return l.state
	}
	return prompt
}
