package transport

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// copyWithSpare returns the topology of a copy, whose map has a spare that its file lacks.
func copyWithSpare(name string) *topology.Topology {
	file := small()
	file.Cluster, file.Copy = "grid", name
	return file.With(topology.Layout{Added: []*topology.Node{topology.NewSpare(0)}})
}

// dialThrough has a root of a copy dial a peer, and gives the other end of the connection to accept.
func dialThrough(t *testing.T, copyName, peer string, accept func(net.Conn)) error {
	topo := copyWithSpare(copyName)
	root := newTestNetwork(t, topo, "root-0")
	root.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) {
		near, far := net.Pipe()
		go accept(far)
		return near, nil
	}
	conn, err := newLink(root, topo.Node(peer), "token", func() {}).dial(false)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

func TestOnlyNodesOfOneCopyLink(t *testing.T) {
	copies := []string{"", "test", "drill"}
	for _, peer := range []string{"storage-0-a", "spare-0"} {
		for _, dialler := range copies {
			for _, listener := range copies {
				err := dialThrough(t, dialler, peer, newTestNetwork(t, copyWithSpare(listener), peer).Accept)
				isRefused := err != nil && strings.Contains(err.Error(), "its own address") && fault.ReasonOf(err) != fault.Incompatible
				if dialler == listener && err != nil || dialler != listener && !isRefused {
					t.Errorf("copy %q dials the %s of copy %q: %v", dialler, peer, listener, err)
				}
			}
		}
	}
}

// acceptAtVersion5 answers a hello as a node that knows no copies does.
func acceptAtVersion5(conn net.Conn) {
	defer conn.Close()
	var h hello
	if _, greeting, err := readHello(conn); err == nil && json.Unmarshal(greeting, &h) == nil {
		_ = writeHello(conn, versionRange{4, 5}.agree(h.Versions), nil)
	}
}

func TestACopyDialsANodeThatKnowsNoCopiesOnlyIfItsFileListsIt(t *testing.T) {
	for _, tc := range []struct {
		copyName, peer string
		links          bool
	}{{"", "storage-0-a", true}, {"", "spare-0", true}, {"test", "storage-0-a", true}, {"test", "spare-0", false}} {
		err := dialThrough(t, tc.copyName, tc.peer, acceptAtVersion5)
		if tc.links && err != nil || !tc.links && (err == nil || !strings.Contains(err.Error(), "list it with its own address")) {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}

func TestACopyAcceptsADiallerThatKnowsNoCopies(t *testing.T) {
	n := newTestNetwork(t, copyWithSpare("test"), "storage-0-a")
	if _, err := n.admit(hello{From: "root-0", Versions: versionRange{4, 5}, To: n.identify(n.cfg.Self), Token: "token"}); err != nil {
		t.Error(err)
	}
}
