package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// maxTickets is how many one attempt takes. Each but the first means that another command has just got ahead.
const maxTickets = 5

// Order is ReadJSON for a request whose late copy could undo a later one. Each copy carries a ticket from ticketPath,
// which the server takes only while the cluster is as it was.
func (c *Client) Order(ctx context.Context, ticketPath string, request Request, answer any) error {
	attempts := c.newAttempts(0)
	send := func(ctx context.Context) (*http.Response, error) {
		return c.sendWithTicket(ctx, attempts.server(), ticketPath, request)
	}
	return attempts.repeat(ctx, func() error { return attempts.readFrom(ctx, send, decodeInto(answer)) })
}

func (c *Client) sendWithTicket(ctx context.Context, server, ticketPath string, request Request) (response *http.Response, err error) {
	var ticket string
	for range maxTickets {
		if ticket == "" {
			if ticket, err = c.fetchTicket(ctx, server, ticketPath); err != nil {
				return nil, err
			}
		}
		request.Header = request.Header.Clone()
		request.Header.Set(writeproto.AdminTicketHeader, ticket)
		response, err = c.send(ctx, server, request)
		refusal, ok := errors.AsType[*StatusError](err)
		if !ok || fault.ReasonOf(err) != fault.TicketNeeded {
			break
		}
		ticket = refusal.Header.Get(writeproto.AdminTicketHeader)
	}
	return response, err
}

// fetchTicket returns none from a server of release cbf88cf3.
func (c *Client) fetchTicket(ctx context.Context, server, path string) (ticket string, _ error) {
	response, err := c.send(ctx, server, Request{Method: http.MethodGet, Path: path})
	if refusal, ok := errors.AsType[*StatusError](err); ok && refusal.Status == http.StatusNotFound {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&ticket); err != nil {
		return "", connectionError(err)
	}
	return ticket, nil
}
