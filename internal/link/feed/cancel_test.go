package feed

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// On one processor, a scan that makes no system call keeps the node from reading the network, unless
// the runtime's monitor is awake. Any other test would wake it, so the node is a process of its own.
func TestABusyScanOnOneProcessorCanBeCancelled(t *testing.T) {
	topo := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}})
	topo.Cluster = "test"
	network := func(name string) *transport.Network {
		return transport.NewNetwork(transport.Config{Topology: topology.Hold(topo), Self: topo.Node(name), Ledger: flow.NewLedger(4 << 20)})
	}
	if os.Getenv("BUSY_NODE") != "" {
		serveBusyScans(network("storage-0-a"))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "BUSY_NODE=1", "GOMAXPROCS=1")
	_, _ = child.StdinPipe() // it closes with this process
	stdout, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	address, _ := bufio.NewReader(stdout).ReadString('\n')
	node, root := topo.Node("storage-0-a"), network("root-0")
	node.Address = strings.TrimSpace(address)
	defer root.Close()

	root.Ping(node)
	time.Sleep(300 * time.Millisecond) // the link is made, and the node's monitor falls asleep
	in := root.Open(node, new(OpenRequest).Encode(), flow.Grant{Bytes: PumpFloor, Frame: PumpFloor})
	time.Sleep(100 * time.Millisecond)
	if _, _, err := in.Poll(); err != nil {
		t.Fatal(err)
	}
	select {
	case <-in.Close():
	case <-time.After(3 * time.Second):
		t.Error("the cancellation was not read")
	}
}

func serveBusyScans(network *transport.Network) {
	progress := stream.AppendProgress(nil, nil)
	source := sourceFunc(func() (stream.Record, error) { return progress, nil })
	NewServer(network, func(ctx context.Context, req OpenRequest, out Outlet) error {
		pump := NewPump(ctx, out, flow.NewAccount(flow.NewLedger(1<<20).Empty(flow.Large)), Parking{})
		return pump.Run(req.Request, func(stream.Request) (stream.Source, error) { return source, nil })
	})
	fmt.Println(httptest.NewServer(network).Listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}
