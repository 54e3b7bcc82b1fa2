package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// Many answers have no heartbeats, and may take long: a list, a deletion, an operator's order. While the client waits for
// one, it pings the server on another connection, which tells a slow answer from a frozen server.

const pingPath = "/-/healthy"

// pingSilence is how long a server may answer neither a request nor a ping, while others have not been tried.
const pingSilence = 5 * time.Second

// exchange makes one attempt without heartbeats. Its status may take up to limit, and its body as long as the server answers pings.
func (a *attempts) exchange(ctx context.Context, limit time.Duration, send func(context.Context) (*http.Response, error)) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	patience := answerLimit
	if a.hasOthers() || a.isOpinion {
		patience = pingSilence
	}
	w := new(watchdog)
	go w.watch(ctx, patience, cancel)
	go w.pingWhileSilent(ctx, a.client, a.server(), patience/5)
	defer time.AfterFunc(limit, func() { cancel(silence(limit)) }).Stop()
	response, err := send(ctx)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	w.busy.Store(true)
	response.Body = pingedBody{response.Body, w, cancel}
	return response, nil
}

// pingWhileSilent runs until ctx ends.
func (w *watchdog) pingWhileSilent(ctx context.Context, c *Client, server string, after time.Duration) {
	for {
		if _, silent := w.awaitSilence(ctx, after); !silent {
			return
		}
		if c.ping(ctx, server) {
			w.signs.Add(1)
		}
	}
}

// ping reports whether a server gives any answer.
func (c *Client) ping(ctx context.Context, server string) bool {
	response, err := c.send(ctx, server, Request{Method: http.MethodGet, Path: pingPath})
	if err != nil {
		_, isRefusal := errors.AsType[*StatusError](err)
		return isRefusal
	}
	response.Body.Close()
	return true
}

// A pingedBody is watched only while it is being read. Closing it ends its attempt.
type pingedBody struct {
	io.ReadCloser
	watchdog *watchdog
	cancel   context.CancelCauseFunc
}

func (b pingedBody) Read(p []byte) (int, error) {
	b.watchdog.signs.Add(1)
	b.watchdog.busy.Store(false)
	defer b.watchdog.busy.Store(true)
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = connectionError(err)
	}
	return n, err
}

func (b pingedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
