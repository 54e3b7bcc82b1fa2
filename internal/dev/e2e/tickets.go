package e2e

import (
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// AsOperator sends each request once, and so passes a 428 on. The other clients here repeat an edit with its ticket.
var AsOperator = &http.Client{Transport: asOperator{http.DefaultTransport}}

// WithTickets repeats an edit as the manual says. It leaves the ticket of an admin order to the test.
type WithTickets struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t WithTickets) RoundTrip(r *http.Request) (*http.Response, error) {
	for began := time.Now(); ; {
		response, err := t.RoundTripper.RoundTrip(r)
		isRepeatable := r.GetBody != nil || r.Body == nil
		if err != nil || response.Header.Get(writeproto.TicketHeader) == "" || !isRepeatable || time.Since(began) > Patience {
			return response, err
		}
		_ = response.Body.Close() // only its header is needed
		r = r.Clone(r.Context())
		r.Header.Set(writeproto.TicketHeader, response.Header.Get(writeproto.TicketHeader))
		if r.GetBody != nil {
			if r.Body, err = r.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// CloseIdleConnections serves http.Client.
func (t WithTickets) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}
