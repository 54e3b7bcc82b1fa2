package fetch

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

const (
	// offerLimit is how long a server has to ask for a body, while there are others that have not been tried.
	offerLimit = 5 * time.Second
	// withdrawalLimit is a little longer than a server waits for the others to confirm a withdrawal.
	withdrawalLimit = 5 * time.Second
)

// Change is Do for a request whose body changes data. If it succeeds, no earlier attempt can still take effect.
//
// The body leaves only when the server asks for it, so one that is frozen already has nothing to carry out later.
// An attempt whose body has left, and which no server has answered, is withdrawn before the next one is made.
// If that cannot be confirmed, Change fails.
func (c *Client) Change(ctx context.Context, request Request) (*http.Response, error) {
	for tries := c.newAttempts(0); ; {
		server := tries.server()
		response, unanswered, err := c.offer(ctx, server, request, tries.failures+1 < len(c.config.Servers))
		if err == nil {
			tries.succeeded()
			return response, nil
		}
		err = tries.failed(ctx, err)
		if err == nil && unanswered != nil {
			err = c.withdraw(ctx, &attempts{client: c, index: tries.index}, *unanswered)
		}
		if err != nil && unanswered != nil {
			return nil, fault.New(fault.From(err).Code,
				"%s took a request and gave no answer, so it may still carry it out; "+
					"run this again once that server answers, or has been restarted (%v)", server, err)
		} else if err != nil {
			return nil, err
		}
	}
}

// offer makes one attempt. If that fails, and may still take effect, it also returns its withdrawal.
func (c *Client) offer(
	ctx context.Context, server string, request Request, hasOthers bool,
) (_ *http.Response, unanswered *writeproto.Withdrawal, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	r, err := c.newRequest(ctx, server, request)
	if err != nil {
		cancel(nil)
		return nil, nil, err
	}
	id, body := rand.Text(), &offeredBody{bytes: request.Body}
	r.Header.Set(writeproto.AttemptHeader, id)
	r.Header.Set("Expect", "100-continue")
	r.Body, r.GetBody = body.open(), func() (io.ReadCloser, error) { return body.open(), nil }

	defer time.AfterFunc(answerLimit, func() { cancel(silence(answerLimit)) }).Stop()
	defer time.AfterFunc(offerLimit, func() {
		if hasOthers && body.holdBack() {
			cancel(silence(offerLimit))
		}
	}).Stop()
	response, err := c.roundTrip(r)
	if err == nil {
		response.Body = cancelOnClose{response.Body, cancel}
		return response, nil, nil
	}
	defer cancel(nil)

	refusal, hasStatus := errors.AsType[*StatusError](err)
	if body.holdBack() || hasStatus && (refusal.fromServer || refusal.Status < http.StatusInternalServerError) {
		return nil, nil, err
	}
	timedOut := ctx.Err() != nil || hasStatus && refusal.Status == http.StatusGatewayTimeout
	return nil, &writeproto.Withdrawal{Attempt: id, Cut: !timedOut}, err
}

func (c *Client) withdraw(ctx context.Context, tries *attempts, withdrawal writeproto.Withdrawal) error {
	body, err := json.Marshal(withdrawal)
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"application/json"}}
	response, err := c.do(ctx, tries, withdrawalLimit, Request{http.MethodPost, writeproto.WithdrawPath, header, body})
	if err != nil {
		return fault.New(fault.Unavailable, "withdrawing it failed: %v", err)
	}
	return response.Body.Close()
}

// An offeredBody is a request's body, which can be held back until the transport begins to read it.
type offeredBody struct {
	bytes []byte
	state atomic.Int32
}

const (
	bodyOffered = iota
	bodyTaken
	bodyHeldBack
)

// holdBack reports whether no byte has left. None will, then.
func (b *offeredBody) holdBack() bool {
	b.state.CompareAndSwap(bodyOffered, bodyHeldBack)
	return b.state.Load() == bodyHeldBack
}

func (b *offeredBody) open() io.ReadCloser {
	return io.NopCloser(offeredReader{b, bytes.NewReader(b.bytes)})
}

type offeredReader struct {
	body *offeredBody
	rest io.Reader
}

func (r offeredReader) Read(p []byte) (int, error) {
	r.body.state.CompareAndSwap(bodyOffered, bodyTaken)
	if r.body.state.Load() == bodyHeldBack {
		return 0, silence(offerLimit)
	}
	return r.rest.Read(p)
}
