package exportsim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A storeLink carries a process's requests to the store. Sending one and reading its answer are a step each.
// A request that is on its way arrives, however long that takes, and whatever becomes of its sender.
type storeLink struct{ from *process }

func (l storeLink) RoundTrip(r *http.Request) (*http.Response, error) {
	w := l.from.world
	if err := l.from.alive().Err(); err != nil {
		return nil, errDead
	}
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
		r.Body.Close()
	}
	sent := r.Clone(context.WithValue(context.Background(), senderKey{}, l.from))
	answers := make(chan *httptest.ResponseRecorder, 1)
	w.underWay.Go(func() {
		defer close(answers)
		if l.from.step(context.Background()) != nil {
			<-l.from.running() // a dead process that is also frozen stands for a packet that is late
			if w.chance(0.3) {
				return
			}
		}
		if answer := w.deliver(sent, body); answer != nil && l.from.step(context.Background()) == nil {
			answers <- answer
		}
	})
	select {
	case answer, ok := <-answers:
		if !ok {
			return nil, errors.New("connection reset")
		}
		return answer.Result(), nil
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
}

type senderKey struct{}

// deliver has the store answer a request, unless it is down or the answer is lost.
func (w *world) deliver(r *http.Request, body []byte) *httptest.ResponseRecorder {
	if w.store.step(context.Background()) != nil {
		return nil
	}
	answer, isPart := httptest.NewRecorder(), r.URL.Query().Has("partNumber")
	switch {
	case w.mishap("the store asks to slow down"):
		answer.WriteHeader(http.StatusServiceUnavailable)
		return answer
	case r.URL.Query().Has("uploadId") && r.Method != http.MethodDelete && w.mishap("an error under status 200"):
		answer.Header().Set("ETag", `"0"`)
		_, _ = answer.WriteString("<Error><Code>InternalError</Code><Message>try again</Message></Error>")
		return answer
	case isPart && w.mishap("a flipped bit"):
		body[len(body)/2] ^= 1
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	w.bucket.ServeHTTP(answer, r)
	if w.mishap("a lost answer") {
		return nil
	}
	return answer
}

// A rootLink carries a driver's requests to the roots, as a connection of its own each.
type rootLink struct{ from *process }

func (l rootLink) RoundTrip(r *http.Request) (*http.Response, error) {
	root := l.from.world.server(r.URL.Hostname())
	if err := errors.Join(l.from.pass(r.Context()), root.pass(r.Context())); err != nil {
		return nil, err
	}
	ctx, release := root.bind(r.Context())
	c := &connection{ctx: ctx, driver: l.from, root: root.process, header: http.Header{}, changed: make(chan struct{}, 1)}
	request := r.Clone(ctx)
	root.world.underWay.Go(func() {
		root.mux.ServeHTTP(c, request)
		c.update(func() { c.ended = true })
	})
	if err := c.await(func() bool { return c.status != 0 }); err != nil {
		release()
		return nil, err
	}
	c.release = release
	return &http.Response{StatusCode: c.status, Header: c.sentHeader, Body: c}, nil
}

// A connection is a response, on both of its ends.
type connection struct {
	ctx          context.Context
	release      func()
	driver, root *process
	header       http.Header
	changed      chan struct{}

	mu         sync.Mutex
	status     int
	sentHeader http.Header
	unread     bytes.Buffer
	ended      bool
}

func (c *connection) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	flow.Signal(c.changed)
}

func (c *connection) await(ready func() bool) error {
	for {
		for _, end := range []*process{c.root, c.driver} {
			select {
			case <-end.running():
			case <-c.ctx.Done():
			}
		}
		c.mu.Lock()
		isReady := ready()
		c.mu.Unlock()
		if isReady || c.ctx.Err() != nil {
			return context.Cause(c.ctx)
		}
		select {
		case <-c.changed:
		case <-c.ctx.Done():
		}
	}
}

func (c *connection) Header() http.Header { return c.header }
func (c *connection) Flush()              {}

func (c *connection) WriteHeader(status int) {
	c.update(func() {
		if c.status == 0 {
			c.status, c.sentHeader = status, c.header.Clone()
		}
	})
}

func (c *connection) Write(p []byte) (int, error) {
	c.WriteHeader(http.StatusOK)
	c.update(func() { c.unread.Write(p) })
	return len(p), context.Cause(c.ctx)
}

func (c *connection) Read(p []byte) (int, error) {
	if err := c.await(func() bool { return c.unread.Len() > 0 || c.ended }); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread.Read(p)
}

func (c *connection) Close() error {
	c.release()
	return nil
}

// keepalive is how long a link between nodes outlasts a peer that is silent.
const keepalive = 8 * time.Second

// Handle and Call make a server a wire.Network.
func (s *server) Handle(method string, h transport.CallHandler) { s.methods[method] = h }

func (s *server) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	peer := s.world.server(to.Name)
	ctx, release := peer.bind(ctx)
	defer release()
	ctx, cut := context.WithCancelCause(ctx)
	defer cut(nil)
	s.world.underWay.Go(func() { cutWhenSilent(ctx, cut, peer.process) })

	move := peer.step
	if strings.HasSuffix(method, "poll") { // there are too many to strike at each
		move = peer.pass
	}
	var reply []byte
	err := move(ctx)
	if err == nil {
		reply, err = peer.methods[method](ctx, s.node, request)
		_ = move(ctx) // it fails only with ctx
	}
	if ctx.Err() != nil || errors.Is(err, errDead) {
		return nil, fault.New(fault.Unavailable, "%s is unreachable", to.Name)
	} else if err != nil {
		return nil, fault.From(err)
	}
	return reply, nil
}

func cutWhenSilent(ctx context.Context, cut context.CancelCauseFunc, peer *process) {
	for ctx.Err() == nil {
		select {
		case <-peer.running():
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
			}
		case <-time.After(keepalive):
			cut(errors.New("no answer"))
		case <-ctx.Done():
		}
	}
}
