package replicas_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A switchboard carries the connections between replicas, so that it can part one from its peers while query
// servers still reach it. Only so does a replica lack writes and yet answer: one that was down catches up first.
type switchboard struct {
	program string

	mu     sync.Mutex
	parted []string
	// hangUp ends the connections of a node, by its name.
	hangUp map[string][]func()
}

// rewire restarts each storage node with a topology in which its peers are behind a switchboard.
func rewire(t *testing.T, c *e2e.Cluster, program string) *switchboard {
	board := &switchboard{program: program, hangUp: map[string][]func(){}}
	nodes := c.State().Nodes
	c.Down()
	for _, node := range nodes {
		board.start(t, c, node.Name)
	}
	c.AwaitReady()
	return board
}

// start starts a node, which reaches the other replicas of its shard through the switchboard.
func (b *switchboard) start(t *testing.T, c *e2e.Cluster, name string) {
	direct, err := topology.Load(c.TopologyFile())
	must(t, err)
	view, err := topology.Load(c.TopologyFile())
	must(t, err)
	node := view.Nodes[slices.IndexFunc(view.Nodes, func(n *topology.Node) bool { return n.Name == name })]
	for _, peer := range view.Replicas(node.Shard) {
		if node.Role == topology.Storage && peer != node {
			peer.Address = b.listen(t, name, peer.Name, peer.Address)
		}
	}
	// A node takes its peers' new addresses from a file that has its own, so this is spelled in another way.
	node.Address = strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	must(t, view.Save(c.TopologyFile()))
	e2e.Finish(t, exec.CommandContext(t.Context(), b.program, "start", "--dir", c.Dir, name)).Succeeded()
	must(t, direct.Save(c.TopologyFile()))
}

// listen returns the address at which one node reaches another.
func (b *switchboard) listen(t *testing.T, from, to, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go b.connect(caller, from, to, address)
		}
	}()
	return listener.Addr().String()
}

func (b *switchboard) connect(caller net.Conn, from, to, address string) {
	defer caller.Close()
	callee, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	hangUp := func() { caller.Close(); callee.Close() }
	defer hangUp()
	b.mu.Lock()
	isParted := slices.Contains(b.parted, from) || slices.Contains(b.parted, to)
	b.hangUp[from], b.hangUp[to] = append(b.hangUp[from], hangUp), append(b.hangUp[to], hangUp)
	b.mu.Unlock()
	if isParted {
		return
	}
	go func() { _, _ = io.Copy(callee, caller); hangUp() }()
	_, _ = io.Copy(caller, callee)
}

// partOnly lets the replicas that were parted catch up, and then parts one of each shard from its peers.
func (b *switchboard) partOnly(t *testing.T, c *e2e.Cluster, shards int, replica rune) {
	t.Helper()
	b.part(nil)
	e2e.Eventually(t, func() error {
		for shard := range shards {
			for _, r := range "abc" {
				name := storage(shards, r)[shard]
				if c.Metric(name, "sluice_replica_voting") == 0 || c.Metric(name, "sluice_replica_peer_fenced") == 1 ||
					applied(c, name) != applied(c, storage(shards, 'a')[shard]) {
					return fmt.Errorf("%s is not in step with its peers", name)
				}
			}
		}
		return nil
	})
	b.part(storage(shards, replica))
}

func (b *switchboard) part(names []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parted = names
	for _, name := range names {
		for _, hangUp := range b.hangUp[name] {
			hangUp()
		}
		delete(b.hangUp, name)
	}
}

func applied(c *e2e.Cluster, name string) float64 {
	return c.Metric(name, "sluice_replica_applied_index")
}
