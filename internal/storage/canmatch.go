package storage

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// canMatch answers wire.CanMatch. It refuses if a scan would give more than the written series that match.
func (s *Server) canMatch(ctx context.Context, _ *topology.Node, req wire.MatchRequest) (wire.MatchReply, error) {
	if err := req.Check(); err != nil {
		return wire.MatchReply{}, err
	}
	if s.cfg.Generator != nil {
		return wire.MatchReply{}, fault.New(fault.Unavailable, "no filter has the generated series")
	}
	reply, err := s.cfg.CanMatch(ctx, req)
	if s.cfg.Overridden != nil && s.cfg.Overridden() > 0 {
		return wire.MatchReply{}, fault.New(fault.Unavailable, "the shard has had a loss, of which its scans must warn")
	}
	return reply, err
}
