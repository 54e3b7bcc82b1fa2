// Package node runs one process of a cluster: it opens the port, divides the
// memory budget, wires the parts of its role together, and drains them at the end.
//
// It is the only package that knows all parts of a role, and it passes each its configuration. It also enforces the
// right that each route declares, before the handler runs.
//
//	err := node.Run(ctx, cfg) // returns once ctx has ended and the node has drained
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/keyring"
)

// DefaultDrainTimeout is how long running exports get after SIGTERM.
const DefaultDrainTimeout = 15 * time.Second

// closeTimeout is how long writes and other short requests get after that.
const closeTimeout = 5 * time.Second

// Config describes a node.
type Config struct {
	// Topology is the one that the node starts with.
	Topology *topology.Topology
	Self     *topology.Node
	// TopologyFile is where Topology came from. The operator's token may lie beside it.
	// It is read again only for the address of a peer that has moved.
	TopologyFile string
	// StateDir is the folder in which a query server records what it has confirmed. If it is empty, the server chooses one.
	StateDir string
	// Version names the build.
	Version string
	// Listen replaces Self.Address as the address to listen on.
	Listen string
	// Credentials is the folder that turns on TLS and tokens.
	Credentials string
	// Reload has the node read that folder again.
	Reload <-chan os.Signal
	// TrustedNetwork allows listening beyond loopback without Credentials.
	TrustedNetwork bool
	DrainTimeout   time.Duration
	Log            *slog.Logger
}

// A role is what a query server or a storage node adds to the common process.
type role interface {
	// health returns the role's state, and what it waits for, if anything.
	health() (status.State, string)
	// confirm asks other nodes for what health cannot know by itself. It takes under a second.
	// It returns what an operator should know before stopping the node, if anything.
	confirm(context.Context) (caveat string)
	streams() int
	// drain refuses new streams, and ends those that other nodes can reopen elsewhere.
	drain()
	// cut ends the remaining streams, with an error that tells their clients to resume.
	cut()
	close() error
}

type node struct {
	Config
	topology      *topology.Holder
	ledger        *flow.Ledger
	memoryGuard   *shed.Guard // nil on a storage node
	network       *transport.Network
	gate          *gate.Gate
	guard         auth.Guard
	keyring       *keyring.Keyring // nil without credentials
	mux           *route.Mux
	handler       http.Handler // mux, and what the role puts around it
	metrics       *prometheus.Registry
	refusals      *prometheus.CounterVec
	refusedWrites *refusalLog
	role          role
	draining      atomic.Bool
	// end makes the node drain and close.
	end context.CancelCauseFunc
}

// Run serves until ctx ends, and then drains. It limits the memory and cores of the whole process.
func Run(ctx context.Context, cfg Config) error {
	slog.SetDefault(cfg.Log) // for fault.Contain
	if cfg.Self.Role == topology.Worker {
		lowerPriority(cfg.Log)
	}
	heap := fitRuntime(divide(cfg.Self))
	defer runtime.KeepAlive(newBallast(cfg.Self))
	if cfg.Self.Role == topology.Storage {
		leavePageCache(ctx, cfg.Self.Memory)
	}
	var credentials *auth.Folder
	if cfg.Credentials != "" {
		var err error
		if credentials, err = auth.Open(cfg.Credentials, cfg.Topology, cfg.Self); err != nil {
			return err
		}
	}
	go reloadCredentials(ctx, cfg, credentials)
	for {
		running, end := context.WithCancelCause(ctx)
		err := run(running, end, cfg, heap, credentials)
		if end(nil); err != nil || ctx.Err() != nil || !errors.Is(context.Cause(running), errMoved) {
			return err
		}
	}
}

func lowerPriority(log *slog.Logger) {
	if how, err := priority.Lower(); err != nil {
		log.Warn("the worker runs at normal priority, so its tasks will delay writes and small queries", "error", err)
	} else {
		log.Info("the worker runs at low priority", "how", how)
	}
}

// run is the node's life in one seat.
func run(ctx context.Context, end context.CancelCauseFunc, cfg Config, heap *heapLimit, credentials *auth.Folder) (err error) {
	if cfg.Self.Role == topology.Storage {
		cfg.dataDir().Sync()
		if cfg.Topology, cfg.Self, err = heal.Recall(cfg.dataDir(), cfg.Topology, cfg.Self); err != nil {
			return err
		}
	}
	n := &node{
		Config: cfg, topology: topology.Hold(cfg.Topology), mux: route.NewMux(), metrics: prometheus.NewRegistry(), end: end,
	}
	n.handler = n.mux
	n.guard.TrustedNetwork = cfg.TrustedNetwork
	var serverTLS *tls.Config
	var peerTLS func() *tls.Config
	if credentials != nil {
		n.guardWith(credentials)
		serverTLS, peerTLS = credentials.ServerTLS(), credentials.PeerTLS
	} else if err := n.loadOperator(); err != nil {
		return err
	}

	// The port comes before the disk: it is what stops a second copy of this node.
	listener, err := listen(cfg)
	if err != nil {
		return err
	}
	if cfg.Self.Role == topology.Storage {
		lock, err := cfg.dataDir().Lock()
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		defer lock.Close()
	}
	budget := divide(cfg.Self)
	n.ledger = budget.newLedger(budget.ledger)
	n.memoryGuard = newGuard(ctx, cfg, heap, n.ledger)
	n.gate = gate.New(listener, gate.Config{Bytes: budget.connections, Ledger: n.ledger, Guard: n.memoryGuard, TLS: serverTLS,
		Displace: heap.displace})
	defer n.gate.Close()
	n.network = transport.NewNetwork(transport.Config{Topology: n.topology, Self: cfg.Self, Ledger: n.ledger,
		TLS: peerTLS, Operator: n.guard.Operator, Log: cfg.Log})
	defer n.network.Close()
	if cfg.Self.Role != topology.Worker {
		priority.YieldTo(n.network.Foreground())
	}
	if credentials != nil {
		go n.recheckLinks(ctx, credentials)
	}

	if cfg.Self.Role == topology.Storage {
		n.role, err = newStorage(n, budget.store)
	} else {
		n.role, err = newQueryServer(n)
	}
	if err != nil {
		return err
	}
	n.registerMetrics()
	n.registerRoutes()
	cfg.Log.Debug("serving", "routes", strings.Join(n.mux.Patterns(), ","))

	cfg.Log.Info("listening", "address", listener.Addr().String(), "role", cfg.Self.Role, "tls", serverTLS != nil,
		"version", cfg.Version, "budget", humanize.IBytes(uint64(cfg.Self.Memory)))
	return errors.Join(n.serve(ctx), n.role.close())
}

// loadOperator guards a node without credentials.
func (n *node) loadOperator() (err error) {
	n.guard.Node = n.Self.Name
	if n.guard.Operator, err = operator.Load(filepath.Dir(n.TopologyFile), n.Topology.Cluster); err != nil {
		return fmt.Errorf("the operator's token: %w", err)
	}
	n.mux.Handle("GET "+operator.Path, route.Public, n.guard.Operator)
	if err := operator.CreateUserToken(); err != nil {
		n.Log.Debug("the user has no token for all clusters", "error", err)
	}
	return nil
}

func (n *node) serve(ctx context.Context) error {
	server := n.gate.Server(n)
	server.ErrorLog = slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug) // clients' failed handshakes, mostly
	defer server.Close()
	defer n.gate.MuteUnfinished()

	failed := make(chan error, 1)
	go func() { failed <- server.Serve(n.gate) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}

	// The port stays open while exports finish: writes are still taken, and new
	// readers are told to go elsewhere.
	n.Log.Info("draining", "streams", n.role.streams(), "cause", context.Cause(ctx))
	n.draining.Store(true)
	n.role.drain()
	for deadline := time.Now().Add(n.DrainTimeout); n.role.streams() > 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	cut := n.role.streams()
	n.role.cut()

	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = server.Shutdown(closing) // whoever is left is disconnected, and sends again
	n.Log.Info("stopped", "streams_cut", cut)
	return nil
}

// state returns what the node knows about itself.
func (n *node) state() status.Node {
	state, reason := n.role.health()
	if n.draining.Load() {
		state, reason = status.Draining, "it is shutting down"
	}
	return status.Node{
		State: state, Reason: reason, Version: n.Version, Streams: n.role.streams(), ReservedBytes: n.ledger.Reserved(),
	}
}
