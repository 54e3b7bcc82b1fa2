package task

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// A job is offered maxCandidates servers at most. Those that it does not use are its spares.
	maxCandidates = 256
	// maxSearchBytes limits the message that each candidate is sent. It holds the address of one object.
	maxSearchBytes = 16 << 10
	// Roots are left to their writers and readers if there are enoughOthers.
	enoughOthers = 8
	// A job is also offered maxStandbys servers, in case all the candidates are lost.
	maxStandbys = 8
	// A search waits searchLimit for the first answer, and stragglerLimit for the rest once half of the candidates have come.
	searchLimit, stragglerLimit = 5 * time.Second, 300 * time.Millisecond
	// After a standby's answer it waits standbyLimit. Workers on busy cores are slower to answer.
	standbyLimit = 1500 * time.Millisecond
)

// findWorkers answers a task.Search with the candidates that are up, and may write to its address.
func (s *server) findWorkers(ctx context.Context, _ string, message []byte) ([]byte, error) {
	if len(message) > maxSearchBytes {
		return nil, fault.New(fault.BadRequest, "the message has %d bytes; the limit is %d", len(message), maxSearchBytes)
	}
	if _, err := s.call(ctx, s.Self, offerCall, message); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	t := s.Topology.Snapshot()
	preferred, standbys := candidates(t)
	nodes := slices.Concat(preferred, standbys)
	offers, errs := make([]task.Worker, len(nodes)), make([]error, len(nodes))
	var answers atomic.Int64
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			var offer []byte
			if offer, errs[i] = s.call(ctx, node, offerCall, message); errs[i] == nil {
				errs[i] = json.Unmarshal(offer, &offers[i])
			}
			switch offers[i].Standby = i >= len(preferred); {
			case errs[i] != nil:
			case offers[i].Standby:
				time.AfterFunc(standbyLimit, cancel)
			case answers.Add(1) == int64(len(preferred)+1)/2:
				time.AfterFunc(stragglerLimit, cancel)
			}
		})
	}
	asking.Wait()
	offers = slices.DeleteFunc(offers, func(w task.Worker) bool { return w.Name == "" })
	if len(offers) == 0 {
		return nil, fault.New(fault.Unavailable, "no server can take a task; %s says: %v", nodes[0].Name, errs[0])
	}
	return json.Marshal(task.Workers{Cluster: t.Cluster, Workers: offers})
}

// candidates returns the query servers to ask: one of each machine, then a second, and so on.
// Workers come first, and then mids before leaves, since a task's tree needs them least.
func candidates(t *topology.Topology) (preferred, standbys []*topology.Node) {
	var servers []*topology.Node
	for tier := t.Height() - 1; tier >= 1; tier-- {
		servers = append(servers, t.Tier(tier)...)
	}
	if len(servers) < enoughOthers {
		servers = append(servers, t.Tier(t.Height())...)
	}
	for _, n := range slices.Concat(t.Workers(), servers) {
		if t.IsStandby(n) {
			standbys = append(standbys, n)
		} else {
			preferred = append(preferred, n)
		}
	}
	machines := topology.SortAcrossHosts(preferred)
	topology.SortAcrossHosts(standbys)
	return preferred[:min(len(preferred), maxCandidates, max(task.Cores*machines, maxCandidates/4))],
		standbys[:min(len(standbys), maxStandbys)]
}
