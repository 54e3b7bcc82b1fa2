package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/link/auth"
)

// ErrNotReady means that a node runs, but did not become ready in time.
var ErrNotReady = errors.New("not ready")

const (
	listenPatience = 5 * time.Minute
	probeTimeout   = 5 * time.Second
)

// awaitListening waits until each node answers, ready or not. A connection would prove
// nothing: the kernel accepts one for a node that is about to refuse its disk.
func (f *folder) awaitListening(ctx context.Context, state *State, nodes []Node) error {
	ctx, cancel := context.WithTimeout(ctx, listenPatience)
	defer cancel()
	client, err := state.HTTPClient()
	if err != nil {
		return err
	}
	return f.await(ctx, nodes, func(ctx context.Context, n Node) error {
		err := n.Ready(ctx, client)
		if errors.As(err, new(refusal)) || errors.As(err, new(*tls.CertificateVerificationError)) {
			return nil
		}
		return err
	})
}

// AwaitReady waits until each node of the cluster in dir says that it is ready.
// It fails at once if one has exited, and with ErrNotReady at ctx's deadline.
func (s *State) AwaitReady(ctx context.Context, dir string) error {
	client, err := s.HTTPClient()
	if err != nil {
		return err
	}
	if dir, err = ospath.Abs(dir); err != nil {
		return err
	}
	f := &folder{path: dir}
	return f.await(ctx, s.Nodes, func(ctx context.Context, n Node) error { return n.Ready(ctx, client) })
}

// HTTPClient returns a client for brief requests to the nodes. It keeps no connection open.
func (s *State) HTTPClient() (*http.Client, error) {
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	if s.Credentials != "" {
		var err error
		if transport.TLSClientConfig, err = auth.ClientTLS(filepath.Join(s.Credentials, auth.CAFile)); err != nil {
			return nil, err
		}
	}
	return &http.Client{Transport: transport}, nil
}

// Ready returns nil if the node is ready, or else the reason.
func (n Node) Ready(ctx context.Context, client *http.Client) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := n.get(ctx, client, "/-/ready")
	if err != nil {
		return err
	}
	return body.Close()
}

// A refusal is a node's answer with another status than 200.
type refusal struct{ error }

// get returns the body of a successful answer.
func (n Node) get(ctx context.Context, client *http.Client, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
		return nil, refusal{fmt.Errorf("%s: %s", resp.Status, strings.TrimSpace(string(reason)))}
	}
	return resp.Body, nil
}

// await waits for the nodes in turn. While one fails, it also looks for any node
// that has exited, since that may be the very thing that the first waits for.
func (f *folder) await(ctx context.Context, nodes []Node, probe func(context.Context, Node) error) error {
	var lastSweep time.Time
	for n, reason := range failing(ctx, nodes, probe) {
		var exit error
		done := poll(ctx, func() bool {
			err := probe(ctx, n)
			if err == nil {
				return true
			}
			if ctx.Err() == nil {
				reason = err
			}
			suspects := []Node{n}
			if time.Since(lastSweep) > time.Second {
				suspects, lastSweep = nodes, time.Now()
			}
			exit = f.firstExit(suspects)
			return exit != nil
		})
		switch {
		case exit != nil:
			return exit
		case done:
		case errors.Is(ctx.Err(), context.DeadlineExceeded):
			return fmt.Errorf("%s is %w: %w", n.Name, ErrNotReady, reason)
		default:
			return ctx.Err()
		}
	}
	return f.firstExit(nodes)
}

// probesAtOnce keeps thousands of nodes from taking seconds to ask, when they all become ready together.
const probesAtOnce = 64

// failing probes each node once, a few ahead of its caller, and yields in order those that fail.
func failing(ctx context.Context, nodes []Node, probe func(context.Context, Node) error) iter.Seq2[Node, error] {
	return func(yield func(Node, error) bool) {
		for group := range slices.Chunk(nodes, probesAtOnce) {
			failures := make([]error, len(group))
			var probes sync.WaitGroup
			for i, n := range group {
				probes.Go(func() { failures[i] = probe(ctx, n) })
			}
			probes.Wait()
			for i, n := range group {
				if failures[i] != nil && !yield(n, failures[i]) {
					return
				}
			}
		}
	}
}

// firstExit returns an error that explains the first node that is not running, or nil.
func (f *folder) firstExit(nodes []Node) error {
	for _, n := range nodes {
		pid, err := f.pidFile(n.Name).holder()
		if err != nil {
			return err
		}
		if pid != 0 {
			continue
		}
		how := "exited"
		if usage, err := n.Cgroup.Usage(); err == nil && usage.OOMKills > 0 {
			how = "exited, and has been killed at its memory cap"
		}
		return fmt.Errorf("%s %s; %s ends with:\n%s", n.Name, how, n.Log, logTail(n.Log))
	}
	return nil
}
