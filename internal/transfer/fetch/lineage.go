package fetch

import (
	"context"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

// Lineage asks the server that answered last, once, and waits no longer than patience.
func (c *Client) Lineage(ctx context.Context, patience time.Duration) (lineage result.Lineage, _ error) {
	request := Request{Method: http.MethodGet, Path: result.LineagePath, Header: http.Header{}}
	err := c.post(ctx, c.newAttempts(0).server(), patience, request, &lineage)
	return lineage, err
}
