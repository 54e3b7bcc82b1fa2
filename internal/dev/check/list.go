package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// listSeries lists the run's series. A list that ends in success must be whole.
func (c *checker) listSeries(ctx context.Context, r *rand.Rand) {
	q, server, began := c.written(), pick(r, c.servers), c.record.Now()
	listed, err := c.postListing(ctx, server, q)
	c.history.Info("listing", "server", server, "sent", began, "series", len(listed), "error", err)
	if err != nil {
		c.tally.Count("listings: failed", 1)
		return
	}
	c.tally.Count("listings: complete", 1)
	c.record.JudgeListing("listing on "+server, q, began, listed)
}

func (c *checker) postListing(ctx context.Context, server string, q wire.Query) ([]wire.Labels, error) {
	response, err := c.postQuery(ctx, server+"/api/v1/series", q)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Data          []map[string]string
		Status, Error string
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if answer.Status != "success" {
		return nil, fmt.Errorf("%s: %s", response.Status, answer.Error)
	}
	listed := make([]wire.Labels, len(answer.Data))
	for i, labels := range answer.Data {
		listed[i] = wire.FromMap(labels)
	}
	return listed, nil
}
