package lab

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/check/record"
)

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
			return fmt.Errorf("after %v, %s says at %s: %.500s", n.cfg.Patience, n.Name, path, text)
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

// Busy returns the nodes that hold a stream or reserved memory whenever they are asked, up to and including once after
// the limit. A single idle answer clears a node, since repair reserves memory now and then.
func (l *Lab) Busy(ctx context.Context, limit time.Duration) []string {
	var (
		gauges   = regexp.MustCompile(`(?m)^sluice_(?:streams_open|memory_reserved_bytes) (.*)$`)
		deadline = time.Now().Add(limit)
		polls    sync.WaitGroup
		mu       sync.Mutex
		busy     []string
	)
	for _, n := range l.nodes {
		polls.Go(func() {
			for ; ctx.Err() == nil; Sleep(ctx, 50*time.Millisecond) {
				late := !time.Now().Before(deadline)
				text, _ := n.get(ctx, "/metrics")
				found := gauges.FindAllStringSubmatch(text, -1)
				if len(found) == 2 && found[0][1] == "0" && found[1][1] == "0" {
					return
				}
				if late {
					mu.Lock()
					defer mu.Unlock()
					busy = append(busy, fmt.Sprintf("%s %q", n.Name, gauges.FindAllString(text, -1)))
					return
				}
			}
		})
	}
	polls.Wait()
	return busy
}
