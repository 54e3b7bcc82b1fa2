package fetch

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

// lineagePatience bounds the wait at a server that is too busy, since a finished export waits for the answer.
const lineagePatience = time.Minute

// lineageGlance bounds what a frozen server adds to the start of an export.
const lineageGlance = time.Second

// Lineage asks since when the cluster has kept all that it saved.
func (c *Client) Lineage(ctx context.Context) (lineage result.Lineage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryFor+lineagePatience)
	defer cancel()
	err := c.ask(ctx, 0, lineageRequest(), &lineage)
	return lineage, orOldServer(err)
}

// LineageOnce asks only one server, and briefly, for an export that is about to begin.
func (c *Client) LineageOnce(ctx context.Context) (lineage result.Lineage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lineageGlance)
	defer cancel()
	attempts := c.newAttempts(0)
	if err := c.post(ctx, attempts.server(), attempts.silenceLimit(), lineageRequest(), &lineage); err != nil {
		return result.Lineage{}, orOldServer(err)
	}
	return lineage, nil
}

func lineageRequest() Request {
	return Request{Method: http.MethodGet, Path: result.LineagePath, Header: http.Header{}}
}
