package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/native"
)

// How long a server may be silent. With a spare, leaving it costs little; without
// one, it helps only if the connection is at fault.
const (
	spareSilence = 4 * native.HeartbeatInterval
	maxSilence   = 10 * time.Second
	// A frame that others have overtaken is asked for again after resendTicks, or after a tick in which nothing came.
	resendTick  = 50 * time.Millisecond
	resendTicks = 5
	// A stripe is stuck if others have later frames, it is silent for stuckSilence, and
	// it stays so for stuckGrace after the server has answered on another connection.
	stuckSilence = 300 * time.Millisecond
	stuckGrace   = 250 * time.Millisecond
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

// watch runs until ctx ends.
func (w *watchdog) watch(ctx context.Context, limit time.Duration, cancel context.CancelCauseFunc) {
	if _, silent := w.awaitSilence(ctx, limit); silent {
		cancel(silence(limit))
	}
}

// awaitSilence returns the count of signs once it has stood still for limit, or false if ctx ends.
func (w *watchdog) awaitSilence(ctx context.Context, limit time.Duration) (signs int64, silent bool) {
	const ticks = 8
	ticker := time.NewTicker(limit / ticks)
	defer ticker.Stop()
	signs = w.signs.Load()
	for quiet := 0; quiet < ticks; quiet++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return 0, false
		}
		if now := w.signs.Load(); now != signs || w.busy.Load() {
			signs, quiet = now, -1
		}
	}
	return signs, true
}

// send is Client.send for a request that has heartbeats while it waits.
// The response's body reports to w.
func (w *watchdog) send(ctx context.Context, c *Client, server string, request Request) (*http.Response, error) {
	request.Header.Set(native.HeartbeatHeader, native.HeartbeatsInBody)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { w.signs.Add(1) }}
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
	// A frame's header alone may be a heartbeat, which counts only if deliver says so.
	if len(p) > native.HeaderBytes {
		b.watchdog.signs.Add(1)
	}
	return n, err
}

// readError classifies a failure to read a native stream.
func readError(err error) error {
	if errors.Is(err, native.ErrForeign) {
		return err
	}
	return connectionError(err)
}

// post makes one attempt at a request with heartbeats, and decodes its short answer of JSON.
func (c *Client) post(ctx context.Context, server string, silence time.Duration, request Request, answer any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watchdog watchdog
	go watchdog.watch(ctx, silence, cancel)
	response, err := watchdog.send(ctx, c, server, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := decodeAnswer(response, answer); err != nil {
		return brokenAnswerError{err}
	}
	return nil
}

func decodeAnswer(response *http.Response, answer any) error {
	const maxAnswer = 256 << 20
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return connectionError(err)
	}
	var failure struct{ Error *fault.Error } // after heartbeats, the status cannot tell of it
	switch {
	case json.Unmarshal(body, &failure) == nil && failure.Error != nil:
		return &StatusError{error: failure.Error, Status: response.StatusCode, Header: response.Header, fromServer: true}
	case json.Unmarshal(body, answer) != nil:
		return fault.New(fault.Unavailable, "the answer was cut, or is not Sluice's: %.80q", bytes.TrimSpace(body))
	}
	return nil
}
