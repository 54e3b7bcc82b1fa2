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
	// A job is offered maxCandidates servers at most, and on a large fleet candidatesPerMachine of each machine.
	// Those that it does not use are its spares.
	maxCandidates, candidatesPerMachine = 256, 4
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
	own, err := s.askForOffer(ctx, s.Self, message)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	t := s.Topology.Snapshot()
	site := t.SiteOf(s.Self)
	preferred, standbys := candidates(t, site)
	nodes := slices.Concat(preferred, standbys)
	offers, errs := make([]task.Worker, len(nodes)), make([]error, len(nodes))
	var answers atomic.Int64
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			offers[i], errs[i] = s.askForOffer(ctx, node, message)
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
	switch {
	case len(offers) > 0:
	case site != "":
		offers = []task.Worker{own}
	default:
		return nil, fault.New(fault.Unavailable, "no server can take a task; %s says: %v", nodes[0].Name, errs[0])
	}
	for i := range offers {
		offers[i].Site = site
	}
	return json.Marshal(task.Workers{Cluster: t.Cluster, Workers: offers, OtherSites: inOtherSites(t, offers[0])})
}

func (s *server) askForOffer(ctx context.Context, node *topology.Node, message []byte) (offer task.Worker, _ error) {
	answer, err := s.call(ctx, node, offerCall, message)
	if err == nil {
		err = json.Unmarshal(answer, &offer)
	}
	return offer, err
}

// inOtherSites returns the candidates of the other sites, as if they had the cores of one that has answered.
// They are seldom needed, and asking them would add a far round trip to every job, or a timeout while a site is lost.
func inOtherSites(t *topology.Topology, like task.Worker) (workers []task.Worker) {
	for _, site := range t.Sites {
		if like.Site == "" || site == like.Site {
			continue
		}
		nodes, standbys := candidates(t, site)
		if len(nodes) == 0 {
			nodes = standbys
		}
		for _, n := range nodes {
			workers = append(workers, task.Worker{
				Name: n.Name, Machine: n.Host(), Site: site, Cores: like.Cores, MachineCores: like.MachineCores, Standby: true,
			})
		}
	}
	return workers
}

// candidates returns the query servers to ask, in a site unless that is "": one of each machine, then a second, and so on.
// Workers come first, and then mids before leaves, since a task's tree needs them least.
func candidates(t *topology.Topology, site string) (preferred, standbys []*topology.Node) {
	inSite := func(nodes []*topology.Node) []*topology.Node {
		if site == "" {
			return nodes
		}
		return topology.InSite(site, nodes)
	}
	var servers []*topology.Node
	for tier := t.Height() - 1; tier >= 1; tier-- {
		servers = append(servers, inSite(t.Tier(tier))...)
	}
	if len(servers) < enoughOthers {
		servers = append(servers, inSite(t.Tier(t.Height()))...)
	}
	for _, n := range slices.Concat(inSite(t.Workers()), servers) {
		if t.IsStandby(n) {
			standbys = append(standbys, n)
		} else {
			preferred = append(preferred, n)
		}
	}
	machines := topology.SortAcrossHosts(preferred)
	topology.SortAcrossHosts(standbys)
	return preferred[:min(len(preferred), maxCandidates, max(candidatesPerMachine*machines, maxCandidates/4))],
		standbys[:min(len(standbys), maxStandbys)]
}
