package lab

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

var replicaMetric = regexp.MustCompile(`(?m)^sluice_replica_.*`)

// get returns what a node says at a path, or why that is no 200.
func (n *node) get(ctx context.Context, path string) (text string, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url()+path, nil)
	if err != nil {
		return err.Error(), false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err == nil && response.StatusCode == http.StatusOK
}

// await polls a node until its answer at a path will do.
func (n *node) await(ctx context.Context, path string, good func(string) bool) error {
	for began := time.Now(); ; Sleep(ctx, 50*time.Millisecond) {
		text, ok := n.get(ctx, path)
		switch {
		case ok && good(text):
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Since(began) > n.cfg.Patience:
			return fmt.Errorf("after %v, %s says at %s: %.500s %q", n.cfg.Patience, n.Name, path, text, replicaMetric.FindAllString(text, -1))
		}
	}
}

func (l *Lab) awaitReady(ctx context.Context, nodes ...*node) error {
	err := each(nodes, func(n *node) error { return n.await(ctx, "/-/ready", func(string) bool { return true }) })
	if ctx.Err() == nil {
		l.cfg.Tally.Require(record.Recovers, err == nil, "%v", err)
	}
	return err
}

// Work is what a node's gauges say that it holds.
type Work struct {
	Node, Role        string
	Streams, Reserved float64
}

// metric returns NaN if the text lacks it.
func metric(text, name string) float64 {
	_, rest, _ := strings.Cut(text, "\n"+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

// Busy returns the nodes that hold a stream or reserved memory whenever they are asked, up to and including once after
// the limit. A single idle answer clears a node, since repair reserves memory now and then.
func (l *Lab) Busy(ctx context.Context, limit time.Duration) []Work {
	deadline, held := time.Now().Add(limit), make([]Work, len(l.nodes))
	var polls sync.WaitGroup
	for i, n := range l.nodes {
		polls.Go(func() {
			for ; ctx.Err() == nil; Sleep(ctx, 50*time.Millisecond) {
				late := !time.Now().Before(deadline)
				text, _ := n.get(ctx, "/metrics")
				work := Work{n.Name, n.Role, metric(text, "sluice_streams_open"), metric(text, "sluice_memory_reserved_bytes")}
				if work.Streams == 0 && work.Reserved == 0 {
					return
				}
				if late {
					held[i] = work
					return
				}
			}
		})
	}
	polls.Wait()
	return slices.DeleteFunc(held, func(w Work) bool { return w.Node == "" })
}

// AwaitNoRepair waits until no replica has fetched anything from a peer for two seconds, or until the limit.
func (l *Lab) AwaitNoRepair(ctx context.Context, limit time.Duration) {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); {
		before := l.repaired(ctx)
		if Sleep(ctx, 2*time.Second); l.repaired(ctx) == before {
			return
		}
	}
}

// repaired returns the bytes that replicas have fetched from each other since they started.
func (l *Lab) repaired(ctx context.Context) (bytes float64) {
	for _, n := range l.having("storage") {
		text, _ := n.get(ctx, "/metrics")
		bytes += metric(text, "sluice_replica_fetched_bytes_total")
	}
	return bytes
}
