package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A system is Sluice or a peer, running with the rig's data.
type system struct {
	name   string // as in the figures
	isPeer bool
	// reads and writes lead to the two halves of Prometheus's API.
	reads, writes fetch.Config
	transport     *http.Transport
	pids          func() []int
	// settle returns once queries see all that has been written.
	settle func(context.Context) error
	// restartCold starts all processes anew, with none of their files in the page cache.
	restartCold func(context.Context) error
}

// systems returns Sluice, and then those of the peers that are on PATH.
func (r *Rig) systems(ctx context.Context, peers ...peer) ([]*system, error) {
	all := []*system{r.sluice()}
	for _, p := range peers {
		if err := p.lookPath(); err != nil {
			r.Log.Warn("left out", "peer", p.name, "cause", err)
			continue
		}
		s, err := r.startPeer(ctx, p)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
		all = append(all, s)
	}
	return all, nil
}

func (r *Rig) sluice() *system {
	return &system{
		name: "sluice", reads: r.access, writes: r.access, transport: r.newTransport(),
		pids: func() (pids []int) {
			for _, n := range r.state.Nodes {
				pids = append(pids, n.PID)
			}
			return pids
		},
		settle: func(context.Context) error { return nil },
		restartCold: func(ctx context.Context) error {
			if err := cluster.Down(ctx, r.Dir); err != nil {
				return err
			}
			if err := r.start(ctx); err != nil {
				return err
			}
			return r.evictDisks(ctx)
		},
	}
}

// newTransport returns one that keeps its connections, and leaves answers compressed.
func (r *Rig) newTransport() *http.Transport {
	transport := r.probe.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, 1024
	r.closers = append(r.closers, func() error { transport.CloseIdleConnections(); return nil })
	return transport
}

// ask sends a question once, as Grafana does, and reads its reply into buffer.
func (s *system) ask(ctx context.Context, q *question, buffer io.Writer) (isGzipped bool, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.reads.Servers[0]+q.target(), nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("Accept-Encoding", "gzip")
	if !s.isPeer && s.reads.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.reads.Token)
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return false, fmt.Errorf("%s: %w", s.name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body) // the status says enough
		return false, fmt.Errorf("%s, %s: %s: %.500q", s.name, q, response.Status, text)
	}
	_, err = io.Copy(buffer, response.Body)
	return response.Header.Get("Content-Encoding") == "gzip", err
}

// cpuSeconds returns the CPU time of all processes so far. It is zero where there is no /proc.
func (s *system) cpuSeconds() (total float64) {
	for _, pid := range s.pids() {
		seconds, _ := processCPU(pid)
		total += seconds
	}
	return total
}

// awaitRest waits until the system has used less than a twentieth of a core for two seconds.
func (s *system) awaitRest(ctx context.Context) {
	for before := s.cpuSeconds(); timing.Sleep(ctx, 2*time.Second); {
		after := s.cpuSeconds()
		if after-before < 0.1 {
			return
		}
		before = after
	}
}
