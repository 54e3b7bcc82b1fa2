// Package withdraw lets a client take back a request that changes data, and that got no answer.
//
// A frozen server, or a proxy that hides the client's hang-up, can hold such a request for any time.
// If the client sent it elsewhere and went on, the first copy could undo whatever was done next.
// So the client gives each attempt an ID, and has the cluster withdraw that before it tries again.
// What a withdrawn request has already sent to a shard is harmless: see wire.WriteRequest.LastEdit.
package withdraw

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	maxIDBytes   = 64
	maxBodyBytes = 1 << 10
	// remembered is how many withdrawn attempts a server still refuses if they arrive.
	remembered = 4096

	// The query servers are asked so many at a time, and have so long to answer.
	maxCalls    = 64
	callTimeout = 4 * time.Second
)

var errWithdrawn = fault.New(fault.Cancelled, "the client has withdrawn this request")

// Config is what Attempts needs.
type Config struct {
	Topology *topology.Topology
	Self     *topology.Node
	Network  wire.Network
}

// Attempts knows the requests on one query server that can be withdrawn.
type Attempts struct {
	cfg Config

	mu        sync.Mutex
	running   map[string]*attempt
	withdrawn []string // the oldest first
}

type attempt struct {
	cancel func()
	ended  chan struct{}
}

// Register adds the endpoint to mux, and the call between query servers to the network.
func Register(mux *http.ServeMux, cfg Config) *Attempts {
	a := &Attempts{cfg: cfg, running: make(map[string]*attempt)}
	mux.Handle("POST "+writeproto.WithdrawPath, respond.OrError(a.serveWithdrawal))
	cfg.Network.Handle(wire.Withdraw, func(ctx context.Context, _ *topology.Node, id []byte) ([]byte, error) {
		return nil, a.withdrawHere(ctx, string(id))
	})
	return a
}

// Track returns next, with requests that can be withdrawn if they have an ID.
func (a *Attempts) Track(next http.Handler) http.Handler {
	return respond.OrError(func(w http.ResponseWriter, r *http.Request) error {
		if id := r.Header.Get(writeproto.AttemptHeader); id != "" {
			ctx, cancel := context.WithCancelCause(r.Context())
			defer cancel(nil)
			err := a.begin(id, func() {
				cancel(errWithdrawn)
				_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // it may be waiting for its body
			})
			if err != nil {
				return err
			}
			defer a.end(id)
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

func (a *Attempts) begin(id string, cancel func()) error {
	if err := checkID(id); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case slices.Contains(a.withdrawn, id):
		return errWithdrawn
	case a.running[id] != nil:
		return fault.New(fault.Unavailable, "another request with this %s is under way", writeproto.AttemptHeader)
	}
	a.running[id] = &attempt{cancel: cancel, ended: make(chan struct{})}
	return nil
}

func (a *Attempts) end(id string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.running[id].ended)
	delete(a.running, id)
}

func checkID(id string) error {
	if id == "" || len(id) > maxIDBytes {
		return fault.New(fault.BadRequest, "an attempt's ID takes 1 to %d bytes", maxIDBytes)
	}
	return nil
}

// withdrawHere returns once this server will do nothing more for the attempt.
func (a *Attempts) withdrawHere(ctx context.Context, id string) error {
	if err := checkID(id); err != nil {
		return err
	}
	a.mu.Lock()
	if !slices.Contains(a.withdrawn, id) {
		a.withdrawn = append(a.withdrawn[max(0, len(a.withdrawn)+1-remembered):], id)
	}
	running := a.running[id]
	if running == nil {
		a.mu.Unlock()
		return nil
	}
	running.cancel() // under the lock, so that its connection has not gone on to another request
	a.mu.Unlock()
	select {
	case <-running.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serveWithdrawal asks every query server, since behind a proxy the client cannot tell which it has reached.
func (a *Attempts) serveWithdrawal(w http.ResponseWriter, r *http.Request) error {
	var withdrawal writeproto.Withdrawal
	if err := json.NewDecoder(io.LimitReader(r.Body, maxBodyBytes)).Decode(&withdrawal); err != nil {
		return fault.New(fault.BadRequest, "a withdrawal: %v", err)
	}
	if err := checkID(withdrawal.Attempt); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for _, server := range a.cfg.Topology.Nodes {
		if server.Role == topology.Storage {
			continue
		}
		calls.Go(func() error {
			if err := a.withdrawAt(ctx, server, withdrawal); err != nil {
				return fault.New(fault.Unavailable, "%s has not confirmed it: %s", server.Name, fault.From(err).Message)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *Attempts) withdrawAt(ctx context.Context, server *topology.Node, withdrawal writeproto.Withdrawal) error {
	if server == a.cfg.Self {
		return a.withdrawHere(ctx, withdrawal.Attempt)
	}
	_, err := a.cfg.Network.Call(ctx, server, wire.Withdraw, []byte(withdrawal.Attempt))
	// A closed port alone proves no death: a server closes it before it finishes its last requests.
	if withdrawal.Cut && transport.IsRefused(err) {
		return nil
	}
	return err
}
