// Package lab runs a cluster on this machine, and does it harm.
//
// Each node is a one-node "machine" on a loopback address of its own. In its topology file, every peer's address is a relay
// in this process. So any direction between any two nodes can be cut, without privileges, and nodes still run under their caps.
//
// For example, the checker calls [Start], and then [Lab.Harm] for each round. Harm causes one fault at a time in each
// shard, and returns only when all nodes are ready again.
package lab

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// Config describes a cluster.
type Config struct {
	Program, Dir          string
	Shards, Splits        int // spares are laid out for so many splits
	Memory, StorageMemory int64
	Synthetic             Synthetic
	Retention             time.Duration
	ShardBy, ExportTo     string        // optional
	WrongClockProgram     string        // from package wrongclock, if wrong clocks are among the faults
	Patience              time.Duration // how long recovery may take
	Tally                 *record.Tally
	History               *slog.Logger
}

// Synthetic describes generated series, as the topology file does.
type Synthetic struct {
	Series int64  `json:"series"`
	Seed   uint64 `json:"seed"`
	Noise  bool   `json:"noise"`
}

// An entry is a node in the topology file.
type entry struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address"`
	Memory  int64  `json:"memory"`
	Tier    int    `json:"tier,omitempty"`
	Shard   int    `json:"shard,omitempty"`
	Replica int    `json:"replica,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
}

// A Lab is a running cluster.
type Lab struct {
	cfg        Config
	nodes      []*node // each shard's replicas come together
	spares     []*node // that have yet to be started
	paths      map[[2]*node]*path
	relays     sync.WaitGroup
	stopRelays context.CancelFunc
}

// Start makes a new cluster, and returns when it is ready.
func Start(ctx context.Context, cfg Config) (*Lab, error) {
	relayCtx, stopRelays := context.WithCancel(context.WithoutCancel(ctx))
	l := &Lab{cfg: cfg, paths: map[[2]*node]*path{}, stopRelays: stopRelays}
	err := l.layOut(relayCtx)
	if err == nil {
		err = each(l.nodes, (*node).create)
	}
	if err == nil {
		err = l.awaitReady(ctx, l.nodes...)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// layOut names the nodes, starts their relays, and writes their topology files.
func (l *Lab) layOut(ctx context.Context) error {
	add := func(e entry) {
		n := &node{entry: e, cfg: &l.cfg, dir: filepath.Join(l.cfg.Dir, e.Name)}
		if e.Role == "storage" {
			n.DataDir = filepath.Join(n.dir, "data")
		}
		l.nodes = append(l.nodes, n)
	}
	for tier, role := range []string{"leaf", "mid", "root"} {
		for i := range []int{3, 2, 2}[tier] {
			add(entry{Name: fmt.Sprint(role, "-", i), Role: role, Tier: tier + 1, Memory: l.cfg.Memory})
		}
	}
	for i := range 3 * l.cfg.Shards {
		add(entry{Name: fmt.Sprintf("storage-%d-%c", i/3, 'a'+i%3), Role: "storage", Shard: i / 3, Replica: i % 3, Memory: l.cfg.StorageMemory})
	}
	running := len(l.nodes)
	defer func() { l.nodes, l.spares = slices.Clip(l.nodes[:running]), l.nodes[running:] }()
	for i := range 3 * l.cfg.Splits {
		add(entry{Name: fmt.Sprint("spare-", i), Role: "storage", Shard: -1, Memory: l.cfg.StorageMemory})
	}
	for i, from := range l.nodes {
		from.host = net.IPv4(127, 1, byte(i/250), byte(1+i%250)).String()
		reserved, err := reservePort(from.host, nodePorts)
		if err != nil {
			return err
		}
		defer reserved.Close()
		from.Address = reserved.Addr().String()
		for _, to := range l.nodes {
			l.paths[[2]*node{from, to}] = new(path)
		}
	}
	cluster := rand.Text()
	for _, n := range l.nodes {
		if err := l.connect(ctx, n, cluster); err != nil {
			return err
		}
	}
	return nil
}

// The first ports of two ranges of 1,000. A twin must not take the port of a node that is down.
const nodePorts, twinPorts = 7000, 8000

// reservePort listens below the ports of outgoing connections, which could take a dead node's.
func reservePort(host string, first int) (listener net.Listener, err error) {
	for range 100 {
		if listener, err = net.Listen("tcp", fmt.Sprint(host, ":", first+mathrand.IntN(1000))); err == nil {
			break
		}
	}
	return listener, err
}

// connect gives a node its view of the cluster. Each relay is on its target's host, so all nodes see the same machines.
func (l *Lab) connect(ctx context.Context, from *node, cluster string) error {
	var entries []entry
	for _, to := range l.nodes {
		e := to.entry
		if to != from {
			listener, err := net.Listen("tcp", to.host+":0")
			if err != nil {
				return err
			}
			r := relay{listener, to.Address, l.paths[[2]*node{from, to}], l.paths[[2]*node{to, from}]}
			l.relays.Go(func() { r.serve(ctx) })
			e.Address = listener.Addr().String()
		}
		entries = append(entries, e)
	}
	fields := map[string]any{
		"version": 1, "cluster": cluster, "shards": l.cfg.Shards, "shard_by": l.cfg.ShardBy, "synthetic": l.cfg.Synthetic,
		"retention": days(l.cfg.Retention), "nodes": entries,
	}
	if l.cfg.ExportTo != "" {
		fields["export_to"] = []string{l.cfg.ExportTo}
	}
	topology, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(from.dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(from.topologyFile(), topology, 0o644)
}

// Close stops the cluster, and keeps its files.
func (l *Lab) Close() error {
	defer l.relays.Wait()
	defer l.stopRelays()
	return each(l.nodes, (*node).destroy)
}

// Servers returns the URLs of the query servers that have one of the roles.
func (l *Lab) Servers(roles ...string) []string {
	var urls []string
	for _, n := range l.having(roles...) {
		urls = append(urls, n.url())
	}
	return urls
}

// Unharmed reports whether no fault has been aimed at a server since a time.
func (l *Lab) Unharmed(url string, since time.Time) bool {
	n := l.nodes[slices.IndexFunc(l.nodes, func(n *node) bool { return n.url() == url })]
	return n.harmedUntil.Load() < since.UnixNano()
}

func (l *Lab) having(roles ...string) []*node {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !slices.Contains(roles, n.Role) })
}

// each does something to all nodes at once.
func each(nodes []*node, do func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

// Sleep waits for a time, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
