package check

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// remoteRead reads as a Prometheus does. There is no trailer, so whatever ends in good order must be whole.
func (c *checker) remoteRead(ctx context.Context, r *rand.Rand) {
	q, server := c.written(), pick(r, c.servers)
	q.Start, q.End = c.now-r.Int64N(12*hour), c.now+r.Int64N(12*hour)
	audit := c.record.Audit("remote read on "+server, q)
	err := c.postRead(ctx, server, q, audit.Add)
	c.history.Info("remote read", "server", server, "sent", audit.Began(), "query", q.Flags(), "error", err)
	if err != nil {
		c.tally.Count("remote reads: failed", 1)
		audit.Cut()
		return
	}
	c.tally.Count("remote reads: complete", 1)
	audit.Whole()
}

func (c *checker) postRead(ctx context.Context, server string, q wire.Query, take func(wire.Series)) error {
	header, body, err := wire.ReadRequest(q)
	if err != nil {
		return err
	}
	response, err := c.api.post(ctx, server+"/api/v1/read", header, bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(io.LimitReader(response.Body, 400)) // only for the history
		return fmt.Errorf("%s: %s", response.Status, cause)
	}
	return wire.ReadFrames(throttled{ctx, response.Body, 4 << 20, &c.ending}, take)
}
