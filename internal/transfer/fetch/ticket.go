package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

const (
	// maxTickets is how many one attempt takes. Each but the first replaces one that was too old, or named another state of the shards.
	maxTickets = 5
	// maxOvertakenPause spreads a few hundred commands about one machine so far that they seldom meet.
	maxOvertakenPause = 5 * time.Second
)

// Order is ReadJSON for a request whose late copy could undo a later one. Each copy carries a ticket from ticketPath,
// which the server takes only if no other order about the same subject has come since.
//
// To be overtaken by such an order is no failure, since the cluster is making progress. The order then pauses for a
// random time and takes a new ticket, for as long as that goes on.
func (c *Client) Order(ctx context.Context, ticketPath string, request Request, answer any) error {
	attempts := c.newAttempts(0)
	send := func(ctx context.Context) (*http.Response, error) {
		return c.sendWithTicket(ctx, attempts.server(), ticketPath, request)
	}
	backoff := timing.Backoff{Min: minPause, Max: maxOvertakenPause}
	return attempts.repeat(ctx, func() error {
		for {
			err := attempts.readFrom(ctx, send, decodeInto(answer))
			if !isOvertaken(err) || !timing.Sleep(ctx, rand.N(backoff.Next())) {
				return err
			}
			attempts.succeeded()
		}
	})
}

func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && refusal.Header.Get(writeproto.OvertakenHeader) != ""
}

func (c *Client) sendWithTicket(ctx context.Context, server, ticketPath string, request Request) (response *http.Response, err error) {
	ticket, err := c.fetchTicket(ctx, server, ticketPath)
	if err != nil {
		return nil, err
	}
	for range maxTickets {
		request.Header = request.Header.Clone()
		request.Header.Set(writeproto.AdminTicketHeader, ticket)
		response, err = c.send(ctx, server, request)
		refusal, ok := errors.AsType[*StatusError](err)
		if !ok || fault.ReasonOf(err) != fault.TicketNeeded || isOvertaken(err) {
			break
		}
		ticket = refusal.Header.Get(writeproto.AdminTicketHeader)
	}
	return response, err
}

func (c *Client) fetchTicket(ctx context.Context, server, path string) (ticket string, _ error) {
	response, err := c.send(ctx, server, Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&ticket); err != nil {
		return "", connectionError(err)
	}
	return ticket, nil
}
