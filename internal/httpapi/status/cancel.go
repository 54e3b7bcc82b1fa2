package status

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Cancel ends a query on whichever server runs it, and returns that server's name.
func (s *Service) Cancel(ctx context.Context, id string) (string, error) {
	// All nodes are told of a query that ran, as its client may ask any server for the rest.
	tellAll := func() { s.gatherAll(context.WithoutCancel(ctx), s.cfg.Topology.Snapshot(), question{Cancel: id}) }
	seek := question{Cancel: id, Seeking: true}
	if s.cancelHere(seek) {
		go tellAll()
		return s.cfg.Self.Name, nil
	}
	reports, _ := s.gatherAll(ctx, s.cfg.Topology.Snapshot(), seek)
	silent := 0
	for _, r := range reports {
		if r.Cancelled {
			go tellAll()
			return r.Node.Name, nil
		}
		if r.Node.State == Unreachable && r.Node.Role != topology.Storage {
			silent++
		}
	}
	err := fault.New(fault.BadRequest, "no running query has the id %.100q", id)
	if silent > 0 {
		err.Reason = fault.Unreached
		err.Message += fmt.Sprintf(", unless it is on one of the %d query servers that did not answer", silent)
	}
	return "", err
}

// cancelHere reports whether the query ran on this node.
func (s *Service) cancelHere(q question) bool {
	ran := s.cfg.Cancel != nil && s.cfg.Cancel(q.Cancel)
	if ran || !q.Seeking {
		s.cfg.Cancelled.Add(q.Cancel)
	}
	return ran
}

// RecallCancellations has a root that starts learn what was cancelled before. It has no disk, so it asks
// the other roots, and one shard's replicas in case there are none. Other servers have no clients of their own.
func (s *Service) RecallCancellations() {
	t := s.cfg.Topology.Snapshot()
	if s.cfg.Self.Tier != t.Height() {
		return
	}
	replicas := t.Replicas(0)
	s.cfg.Cancelled.Recall(func() (ids []string) {
		for _, r := range askEach(slices.Concat(t.Tier(t.Height()), replicas[:]), func(n *topology.Node) []Report {
			own, _ := s.askAboutItself(context.Background(), n, question{ListCancelled: true})
			return own
		}) {
			ids = append(ids, r.CancelledIDs...)
		}
		return ids
	})
}
