package fetch

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

// lineagePatience bounds the wait at a server that is too busy, since a finished export waits for the answer.
const lineagePatience = time.Minute

// Lineage asks since when the cluster has kept all that it saved.
func (c *Client) Lineage(ctx context.Context) (lineage result.Lineage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryFor+lineagePatience)
	defer cancel()
	err := c.ask(ctx, 0, Request{Method: http.MethodGet, Path: result.LineagePath, Header: http.Header{}}, &lineage)
	return lineage, orOldServer(err)
}
