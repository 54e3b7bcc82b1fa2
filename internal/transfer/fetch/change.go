package fetch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

const (
	// offerLimit is how long a server has to ask for a body, while there are others that have not been tried.
	offerLimit = 5 * time.Second
	// lastOfferLimit replaces it for the last server, and is longer than that lets a request queue. It counts once a ping has
	// overtaken the offer, which a proxy has then lost. Until then, the offer may just be waiting among many connections.
	lastOfferLimit = 10 * time.Second
	// withdrawalLimit is a little longer than a server waits for a shard.
	withdrawalLimit = 12 * time.Second
)

// Change is Do for a request whose body changes data. If it succeeds, no earlier attempt can still take effect.
//
// The body leaves only when the server asks for it, so one that is frozen already has nothing to carry out later.
// An attempt whose body has left, and which no server has answered, is withdrawn before the next one is made.
// If that cannot be confirmed, Change fails.
func (c *Client) Change(ctx context.Context, request Request) (response *http.Response, _ error) {
	err := c.change(ctx, func(tries *attempts, name string) (unanswered bool, err error) {
		response, unanswered, err = tries.offer(ctx, request, name) //nolint:bodyclose // the caller closes it
		return unanswered, err
	})
	return response, err
}

// Edit is Change for a deletion or replacement. Each attempt first gets a ticket, and then sends the request again with that.
// So it never changes a sample that was written after Edit has returned, even if Edit fails or its process is killed.
func (c *Client) Edit(ctx context.Context, request Request) (response *http.Response, _ error) {
	err := c.change(ctx, func(tries *attempts, name string) (unanswered bool, err error) {
		ticket := writeproto.NewTicket
		for range maxTickets {
			request.Header = request.Header.Clone()
			request.Header.Set(writeproto.TicketHeader, ticket)
			response, unanswered, err = tries.offer(ctx, request, name) //nolint:bodyclose // the caller closes it
			refusal, ok := errors.AsType[*StatusError](err)
			if !ok || refusal.Status != http.StatusPreconditionRequired {
				return unanswered, err
			}
			ticket = cmp.Or(refusal.Header.Get(writeproto.TicketHeader), writeproto.NewTicket)
		}
		return false, fault.New(fault.Unavailable, "the server has refused %d tickets in a row; a proxy must pass on the header %s, "+
			"and each server must reach the others", maxTickets, writeproto.TicketHeader)
	})
	return response, err
}

// change makes named attempts until one succeeds, and withdraws each that try leaves unanswered.
func (c *Client) change(ctx context.Context, try func(tries *attempts, name string) (unanswered bool, _ error)) error {
	for tries := c.newAttempts(0); ; {
		server, epoch := tries.server(), max(c.epoch.Load(), withdrawal.FirstEpoch)
		name := withdrawal.NewName(epoch)
		unanswered, err := try(tries, name)
		if err == nil {
			tries.succeeded()
			return nil
		}
		if next := nextEpoch(err); next > epoch && !unanswered {
			c.epoch.Store(next)
			continue
		}
		missedShard := fault.Is(err, fault.ShardUnavailable)
		if err = tries.failed(ctx, err); err == nil && missedShard { // the server is cut off, and its calls may yet arrive
			unanswered = true
		}
		if err == nil && unanswered {
			err = c.withdraw(ctx, &attempts{client: c, index: tries.index, order: tries.order}, name)
		}
		if err != nil && unanswered {
			return fault.New(fault.From(err).Code,
				"%s took a request and gave no answer, so it may still carry it out; "+
					"run this again once that server answers, or has been restarted (%v)", server, err).Because(fault.Unwithdrawn)
		} else if err != nil {
			return err
		}
	}
}

// NewAttempt returns a name for changes that Withdraw can stop.
func (c *Client) NewAttempt() string {
	return withdrawal.NewName(max(c.epoch.Load(), withdrawal.FirstEpoch))
}

// NoteEpoch gives later attempts the epoch that a server has asked for.
func (c *Client) NoteEpoch(epoch uint64) { c.epoch.Store(epoch) }

// Withdraw returns nil once an attempt can change nothing more.
func (c *Client) Withdraw(ctx context.Context, name string) error {
	return c.withdraw(ctx, c.newAttempts(0), name)
}

// nextEpoch returns the epoch that a refusal asks for, or 0.
func nextEpoch(err error) (epoch uint64) {
	if refusal, ok := errors.AsType[*StatusError](err); ok {
		epoch, _ = strconv.ParseUint(refusal.Header.Get(writeproto.EpochHeader), 10, 64) // 0 without the header
	}
	return epoch
}

// offer makes one attempt. If that fails, unanswered says that it may still take effect.
func (a *attempts) offer(ctx context.Context, request Request, name string) (_ *http.Response, unanswered bool, _ error) {
	c, server, hasOthers, body := a.client, a.server(), a.hasOthers(), &offeredBody{bytes: request.Body}
	response, err := a.exchange(ctx, answerLimit, func(ctx context.Context) (*http.Response, error) {
		ctx, cancel := context.WithCancelCause(ctx) // it also ends with the exchange
		limit := lastOfferLimit
		if hasOthers {
			limit = offerLimit
		}
		defer time.AfterFunc(limit, func() {
			if body.state.Load() == bodyOffered && (hasOthers || c.ping(ctx, server)) && body.holdBack() {
				cancel(silence(limit))
			}
		}).Stop()
		r, err := c.newRequest(ctx, server, request)
		if err != nil {
			return nil, err
		}
		r.Header.Set(writeproto.AttemptHeader, name)
		r.Header.Set("Expect", "100-continue")
		r.Body, r.GetBody = body.open(), func() (io.ReadCloser, error) { return body.open(), nil }
		return c.roundTrip(r)
	})
	if err == nil {
		return response, false, nil
	}
	refusal, hasStatus := errors.AsType[*StatusError](err)
	isAnswered := hasStatus && (refusal.fromServer || refusal.Status < http.StatusInternalServerError)
	return nil, !body.holdBack() && !isAnswered, err
}

func (c *Client) withdraw(ctx context.Context, tries *attempts, name string) error {
	body, err := json.Marshal(writeproto.Withdrawal{Attempt: name})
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
