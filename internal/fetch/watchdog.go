package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/native"
)

// How long a server may be silent. With a spare, leaving it costs little; without
// one, it helps only if the connection is at fault.
const (
	spareSilence = 4 * native.HeartbeatInterval
	maxSilence   = 10 * time.Second
	// stuckSilence is for one stripe, while others have later frames.
	stuckSilence = 500 * time.Millisecond
)

// A watchdog ends an attempt whose server is silent while the client waits for it.
// It counts ticks and not time, so the client's own pauses don't count.
type watchdog struct {
	signs atomic.Int64
	// busy is set while the client is doing something other than waiting.
	busy atomic.Bool
}

// silenceLimit doubles with each round of failures, for the sake of slow networks.
func (a *attempts) silenceLimit() time.Duration {
	servers := len(a.client.config.Servers)
	if servers == 1 {
		return maxSilence
	}
	return min(spareSilence<<min(a.failures/servers, 8), maxSilence)
}

func always() bool { return true }

// watch runs until ctx ends. Silence counts only while suspect says so.
func (w *watchdog) watch(ctx context.Context, limit time.Duration, cancel context.CancelCauseFunc, suspect func() bool) {
	const ticks = 8
	ticker := time.NewTicker(limit / ticks)
	defer ticker.Stop()
	for seen, quiet := int64(0), 0; quiet < ticks; quiet++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if signs := w.signs.Load(); signs != seen || w.busy.Load() || !suspect() {
			seen, quiet = signs, -1
		}
	}
	cancel(silence(limit))
}

// send is Client.send for a request that has heartbeats before its status.
// The response's body reports to w.
func (w *watchdog) send(ctx context.Context, c *Client, server string, request Request) (*http.Response, error) {
	request.Header.Set(native.HeartbeatHeader, "1")
	trace := &httptrace.ClientTrace{
		GotConn:        func(httptrace.GotConnInfo) { w.signs.Add(1) },
		Got1xxResponse: func(int, textproto.MIMEHeader) error { w.signs.Add(1); return nil },
	}
	response, err := c.send(httptrace.WithClientTrace(ctx, trace), server, request)
	if err != nil {
		return nil, err
	}
	response.Body = watchedBody{response.Body, w}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	watchdog *watchdog
}

func (b watchedBody) Read(p []byte) (int, error) {
	// net/http fills all of p from a chunk before it returns, which takes long on a slow link.
	const mostAtOnce = 128 << 10
	n, err := b.ReadCloser.Read(p[:min(len(p), mostAtOnce)])
	b.watchdog.signs.Add(1)
	return n, err
}

// readError classifies a failure to read a native stream.
func readError(err error) error {
	if errors.Is(err, native.ErrForeign) {
		return err
	}
	return connectionError(err)
}
