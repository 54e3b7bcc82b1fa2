package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Path is the HTTP path at which a connection is upgraded to a link.
const Path = "/internal/link"

const (
	upgradeName      = "sluice"
	upgradeHeaders   = "Connection: Upgrade\r\nUpgrade: " + upgradeName + "\r\n\r\n"
	handshakeTimeout = 5 * time.Second
)

// A versionRange is the protocol versions that a release speaks. A link uses the newest that both its
// ends do. A new field in a request needs no new version, but a change to the messages does.
// A release that makes one still speaks the version before, so that nodes can be upgraded one by one.
type versionRange struct{ Oldest, Newest uint32 }

// The versions that this release speaks.
const (
	// version5 is the newest that cb4f9845 speaks. No earlier release does.
	version5 = 5
	// version6 adds the name of the cluster's copy to the hello. It changes no other message.
	version6 = 6
)

var supported = versionRange{Oldest: version5, Newest: version6}

// agree returns the version of a link between two releases, or 0 if they have none in common.
func (r versionRange) agree(other versionRange) uint32 {
	if version := min(r.Newest, other.Newest); version >= max(r.Oldest, other.Oldest) {
		return version
	}
	return 0
}

// answer returns the version that a listener names to a dialler. A dialler that gets 0 words the refusal itself, but only
// the later release knows the way to upgrade. So an earlier one gets its own version, and shows the refusal that comes with it.
func (r versionRange) answer(dialler versionRange) uint32 {
	if dialler.Newest < r.Oldest {
		return dialler.Newest
	}
	return r.agree(dialler)
}

func incompatible(peer, self string) error {
	return fault.New(fault.Unavailable, "the release on %s cannot run beside that on %s, which upgrades node by node "+
		"only from cb4f9845; from an earlier one, stop every node, install the new binary, and start them all",
		peer, self).Because(fault.Incompatible)
}

// A hello opens every connection.
type hello struct {
	From     string
	Versions versionRange
	// To is whom the dialler's topology expects here. If that file is stale,
	// reading from this node could give a short result.
	To identity
	// Copy is that of the dialler's topology. It is stated from version 6 on.
	Copy string `json:",omitempty"`
	// Token names the link, so that further connections can join it.
	Token string
	Join  bool
	// Calls says that the link is for calls, and not for streams.
	Calls bool
	// Root is the dialler, if that is a root.
	Root *topology.Node `json:",omitempty"`
}

type identity struct {
	Cluster        string
	Shards         int
	Synthetic      topology.Synthetic
	Name           string
	Shard, Replica int
}

func (n *Network) identify(node *topology.Node) identity {
	t := n.cfg.Topology.Snapshot()
	cluster := t.Cluster
	if t.ShardBy != "" { // a field of its own would not do: a release that lacks it would ignore it, and agree
		cluster += fmt.Sprintf(" with shard_by %q", t.ShardBy)
	}
	filed := node
	if node.Role == topology.Storage { // seats move, and not all nodes hear of that at once
		filed = cmp.Or(t.File().Node(node.Name), topology.NewSpare(0))
	}
	return identity{cluster, t.FirstShards(), t.Synthetic, node.Name, filed.Shard, filed.Replica}
}

// dial makes one connection for l, and has the peer agree to it.
func (l *link) dial(join bool) (_ net.Conn, err error) {
	n := l.network
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	defer func() {
		if errors.Is(err, net.ErrClosed) && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			err = fmt.Errorf("no answer within %v", handshakeTimeout)
		}
	}()
	dial := n.cfg.Dial
	if dial == nil {
		dial = n.dialHTTP
	}
	conn, err := dial(ctx, l.peer)
	if err != nil {
		return nil, err
	}
	keep := closeWith(ctx, conn)

	began, versions := time.Now(), n.versionsFor(l.peer)
	greeting, _ := json.Marshal(hello{ // plain fields always marshal
		From: n.cfg.Self.Name, Versions: versions, To: n.identify(l.peer), Copy: n.copyName(), Token: l.token, Join: join,
		Calls: l.calls, Root: n.introduction(),
	})
	var version uint32
	var refusal []byte
	if err = writeHello(conn, 0, greeting); err == nil {
		version, refusal, err = readHello(conn)
	}
	switch err = cmp.Or(keep(), err); {
	case err != nil:
	case version == 0 && versions != supported:
		err = n.unknownCopy(l.peer)
	case version == 0: // an earlier release's own words would not say what to do
		err = incompatible(l.peer.Name, n.cfg.Self.Name)
	case len(refusal) > 0:
		err = decodeError(refusal)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	l.observeRoundTrip(time.Since(began))
	return conn, nil
}

// closeWith closes conn when ctx ends, unless keep is called first. If keep fails, another goroutine may be closing conn
// at this moment, and nothing but Close may touch it any more, even if its handshake has succeeded.
func closeWith(ctx context.Context, conn net.Conn) (keep func() error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func() error {
		if !stop() {
			return net.ErrClosed
		}
		return nil
	}
}

func (n *Network) dialHTTP(ctx context.Context, to *topology.Node) (net.Conn, error) {
	// Links have their own keepalive, which runs only while they are in use.
	address := n.Address(to)
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, keep := conn, closeWith(ctx, conn)
	if n.cfg.TLS == nil {
		err = upgrade(conn, address, n.keyHeader(to))
	} else {
		conn, err = upgradeSecurely(conn, address, n.cfg.TLS().Clone())
	}
	if err = cmp.Or(keep(), err); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

func upgradeSecurely(raw net.Conn, address string, config *tls.Config) (net.Conn, error) {
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
	}
	conn := tls.Client(&socket.Batching{Conn: raw}, config)
	err := upgrade(conn, address, "")
	// Another program may have got the address of a node that is gone. Its certificate has another name.
	invalid, ok := errors.AsType[*tls.CertificateVerificationError](err)
	refusesPeer := ok && invalid.UnverifiedCertificates[0].VerifyHostname(config.ServerName) == nil
	// In TLS 1.3 the dialler has ended its handshake when the peer checks its certificate.
	alert, ok := errors.AsType[*net.OpError](err)
	isRefused := ok && alert.Op == "remote error" && conn.ConnectionState().HandshakeComplete
	if refusesPeer || isRefused {
		err = fault.New(fault.Unavailable, "it runs, but a certificate is refused: %v", err).Because(fault.CertificateRefused)
	}
	return conn, err
}

// keyHeader returns the line that opens a link without TLS.
func (n *Network) keyHeader(to *topology.Node) string {
	if n.cfg.Operator == nil {
		return ""
	}
	return operator.Header + ": " + n.cfg.Operator.LinkKey(to.Name) + "\r\n"
}

func upgrade(conn net.Conn, host, header string) error {
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n%s%s", Path, host, header, upgradeHeaders); err != nil {
		return err
	}
	// The peer says nothing more until it is greeted, so the buffer swallows nothing.
	response, err := http.ReadResponse(bufio.NewReaderSize(conn, 512), nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return fmt.Errorf("link refused: %s: %s", response.Status, strings.TrimSpace(string(reason)))
	}
	return nil
}

// ServeHTTP turns a request for Path into a link. The caller authenticates it.
func (n *Network) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != upgradeName {
		http.Error(w, "this path is for links between nodes", http.StatusUpgradeRequired)
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+upgradeHeaders); err != nil {
		_ = conn.Close()
		return
	}
	go n.Accept(conn) // returning frees the HTTP server's buffers
}

// Accept serves a connection that another node dialled, until it breaks.
func (n *Network) Accept(conn net.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	keep := closeWith(ctx, conn)
	var h hello
	_, greeting, err := readHello(conn)
	if err == nil {
		err = json.Unmarshal(greeting, &h)
	}
	if err != nil {
		_ = conn.Close()
		return
	}
	l, refusal := n.admit(h)
	_ = writeHello(conn, supported.answer(h.Versions), encodeError(refusal, "")) // a failure shows at the first read
	if refusal != nil {
		if !fault.Is(refusal, fault.MemoryBudget) { // writers ask again many times a second
			n.cfg.Log.Warn("refused a link", "from", h.From, "error", refusal)
		}
		_ = conn.Close()
		return
	}
	if err := keep(); err != nil {
		l.fail(err)
		return
	}
	l.serve(conn, !h.Join)
}

// admit finds or makes the link that a connection belongs to.
func (n *Network) admit(h hello) (*link, error) {
	if supported.agree(h.Versions) == 0 {
		return nil, incompatible(h.From, n.cfg.Self.Name)
	}
	if self := n.identify(n.cfg.Self); h.To != self {
		return nil, fault.New(fault.Unavailable, "topology mismatch: %s expects %+v, but this is %+v",
			h.From, h.To, self)
	}
	if err := n.checkCopy(h); err != nil {
		return nil, err
	}
	isFavored := n.isFavored(h.From)
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.accepted[h.Token]
	switch {
	case n.closed:
		return nil, errClosed
	case h.Join != (l != nil):
		return nil, errors.New("the link to join is gone")
	case h.Join:
		return l, nil
	}
	// The caller may have been added since this node last heard of the topology. See link.caller.
	peer := cmp.Or(n.cfg.Topology.Snapshot().Node(h.From), &topology.Node{Name: h.From})
	l = newLink(n, peer, h.Token, func() {
		delete(n.accepted, h.Token)
		delete(n.roots, h.Token)
	})
	l.called = h.Calls
	if h.Calls && !isFavored && len(n.accepted) >= n.keptLinks() {
		if err := l.rentAccepted(); err != nil {
			return nil, err
		}
		l.send(kindRented, 0, 0, 0)
	}
	n.accepted[h.Token] = l
	if h.Root != nil {
		n.roots[h.Token] = h.Root
	}
	return l, nil
}

func writeHello(conn net.Conn, version uint32, payload []byte) error {
	m := message{header: header{kind: kindHello, a: version}, payload: payload}
	_, err := conn.Write(append(m.appendHead(nil, false), payload...))
	return err
}

// readHello must not read ahead: on a connection that joins a link, frames follow at once.
func readHello(conn net.Conn) (version uint32, payload []byte, err error) {
	r := reader{in: conn}
	h, err := r.header()
	if err != nil {
		return 0, nil, err
	}
	if h.kind != kindHello {
		return 0, nil, errors.New("the peer does not speak Sluice's protocol")
	}
	payload, err = r.payload(h)
	return h.a, payload, err
}
