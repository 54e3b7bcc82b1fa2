// Package ticket is the HTTP side of the tickets that date a deletion or replacement.
//
// A copy of an edit that was held up in the network must not undo a later write. So a client is first
// answered with 428 and a short-lived ticket, and repeats its request with that ticket. One that names
// its attempts, and so can withdraw them, gets a ticket only if it asks. Sluice's own clients do both.
// Package write issues and checks the tickets; this package words the answer.
//
// For example, a plain POST to delete_series changes nothing, and [Offer] answers it with the header X-Sluice-Ticket
// and a curl command that repeats it.
package ticket

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/write"
)

// A Runner carries out an edit if its ticket is good. It is write.Coordinator.WithTicket, except in tests.
type Runner func(ctx context.Context, ticket string, edit write.Edit) error

// IsNeeded reports whether an edit asks for a ticket, or lacks the other protection against a late copy, a name to withdraw it by.
func IsNeeded(r *http.Request) bool {
	return r.Header.Get(writeproto.TicketHeader) != "" || write.AttemptOf(r.Context()) == withdrawal.Attempt{}
}

// Offer turns a *write.TicketError into its answer, and returns any other error as it is. data is curl's option for the body.
func Offer(w http.ResponseWriter, r *http.Request, err error, data string) error {
	needed, ok := errors.AsType[*write.TicketError](err)
	if !ok {
		return err
	}
	w.Header().Set(writeproto.TicketHeader, needed.Ticket)
	// The command is on one line and has no double quote, so that it can be copied out of JSON.
	curl := curlCommand(r, data)
	return fault.New(fault.BadRequest, "nothing was changed: %v. Repeat the request within %v, with the header %s: %s "+
		"or run this, which fetches its own: ticket=$(%s -o /dev/null -w '%%header{%[3]s}'); %[5]s --fail-with-body -H %[3]s:$ticket",
		needed, needed.Lifetime, writeproto.TicketHeader, needed.Ticket, curl).Because(fault.TicketNeeded)
}

// curlCommand returns one that repeats r. It takes any secret from the environment.
func curlCommand(r *http.Request, data string) string {
	words, scheme := []string{"curl -sS -X", r.Method}, "http"
	if r.TLS != nil {
		scheme = "https"
	}
	if scheme = cmp.Or(r.Header.Get("X-Forwarded-Proto"), scheme); scheme == "https" {
		words = append(words, "${SLUICE_CA_FILE:+--cacert} $SLUICE_CA_FILE")
	}
	if r.Header.Get("Authorization")+r.Header.Get(operator.Header)+r.Header.Get(operator.SignatureHeader) != "" {
		words = append(words, "--oauth2-bearer ${SLUICE_TOKEN:?set it to your token}")
	}
	for _, name := range []string{"Content-Type", "Content-Encoding"} {
		if value := r.Header.Get(name); value != "" && r.URL.Path == writeproto.ReplacePath {
			words = append(words, "-H", ShellQuote(name+": "+value))
		}
	}
	target := url.URL{Scheme: scheme, Host: r.Host, Path: r.URL.Path}
	if r.URL.Path == writeproto.ReplacePath { // its extra_label decides which series it changes; a deletion's parameters are in data
		target.RawQuery = r.URL.Query().Encode()
	}
	return strings.Join(append(words, data, ShellQuote(target.String())), " ")
}

// ShellQuote returns text as one word of a POSIX shell.
func ShellQuote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
