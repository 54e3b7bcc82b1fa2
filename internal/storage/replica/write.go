package replica

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// relayTimeout is longer than any query server waits for a write.
const relayTimeout = 30 * time.Second

// write answers wire.Write.
func (r *Replica) write(ctx context.Context, _ *topology.Node, encoded []byte) ([]byte, error) {
	req, err := wire.ParseWriteRequest(encoded)
	if err != nil {
		return nil, err
	}
	s := r.session.Load()
	if s.ctx.Err() != nil {
		return nil, refusal(s.ended())
	}
	reply := wire.WriteReply{Outcome: wire.NotLeader}
	switch v := s.view.Load(); {
	case v.Role == raft.Recovering:
		return nil, refusal(s.notReady())
	case v.alone:
		return nil, fault.New(fault.ShardUnavailable, "it leads, but no follower that counts answers it")
	case v.leader == s.self && req.Kind == wire.Locate:
		reply.Outcome = wire.Leading
	case v.leader == s.self:
		if reply, err = s.save(ctx, req); err != nil {
			return nil, err
		}
	case v.leader != raft.None && req.Relay:
		s.checkLeader()
		req.Relay = false
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		return r.cfg.Network.Call(ctx, r.nodes[v.leader], wire.Write, req.Append(nil))
	default:
		s.checkLeader()
	}
	v := s.view.Load()
	reply.Leader, reply.Term, reply.LastEdit = v.leader, v.Term, s.store.Load().LastEdit()
	return reply.Append(nil), nil
}

// refusal returns err with the code which tells a writer that nothing was appended.
func refusal(err error) error {
	return fault.New(fault.ShardUnavailable, "%s", fault.From(err).Message)
}

// save takes a request through the log.
func (s *session) save(ctx context.Context, req wire.WriteRequest) (wire.WriteReply, error) {
	memory, err := s.cfg.Ledger.Reserve(flow.Work, int64(len(req.Payload))) // for the command
	if err != nil {
		return wire.WriteReply{}, err
	}
	defer memory.Release()
	for {
		if s.store.Load().LastEdit() > req.LastEdit {
			return wire.WriteReply{Outcome: wire.EditSince}, nil
		}
		command, unknown, err := s.prepare(req)
		switch {
		case fault.Is(err, fault.BadRequest):
			return wire.WriteReply{}, err
		case errors.Is(err, store.ErrBusy), errors.Is(err, store.ErrClosed):
			return wire.WriteReply{Outcome: wire.Busy}, nil
		case err != nil:
			s.applier.prepareFailed(err)
			s.wakeLoop()
			return wire.WriteReply{}, refusal(err)
		case len(unknown) > 0:
			return wire.WriteReply{Outcome: wire.KeysNeeded, Unknown: unknown}, nil
		}
		p := &proposal{command: command, lastEdit: req.LastEdit, frees: req.Kind == wire.Delete}
		if req.Linger > 0 {
			p.startBy = time.Now().Add(req.Linger)
		}
		result, err := s.propose(ctx, p)
		if err != nil || !result.Stale {
			return wire.WriteReply{Outcome: result.outcome, Refusals: result.Refusals, Cutoff: result.cutoff}, err
		}
	}
}

func (s *session) prepare(req wire.WriteRequest) (command []byte, unknown []int, err error) {
	if req.Kind != wire.Delete {
		return s.store.Load().Prepare(req.Payload, req.Kind == wire.Replace)
	}
	var deletion wire.Deletion
	if err := json.Unmarshal(req.Payload, &deletion); err != nil {
		return nil, nil, fault.New(fault.BadRequest, "a deletion: %v", err)
	}
	command, err = s.store.Load().PrepareDeletion(deletion.Selectors, deletion.Start, deletion.End)
	return command, nil, err
}
