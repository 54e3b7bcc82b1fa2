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
	var listed []wire.Labels
	err := c.postListing(ctx, server+"/api/v1/series", q, &listed)
	c.history.Info("listing", "server", server, "sent", began, "series", len(listed), "error", err)
	if err != nil {
		c.tally.Count("listings: failed", 1)
		return
	}
	c.tally.Count("listings: complete", 1)
	c.record.JudgeListing("listing on "+server, q, began, listed)
}

// listValues lists the values of a label among the run's series.
func (c *checker) listValues(ctx context.Context, r *rand.Rand) {
	q, server, label, began := c.written(), pick(r, c.servers), pick(r, []string{"id", "twin", "__name__"}), c.record.Now()
	var listed []string
	err := c.postListing(ctx, server+"/api/v1/label/"+label+"/values", q, &listed)
	c.history.Info("listing", "server", server, "sent", began, "label", label, "values", len(listed), "error", err)
	if err == nil {
		c.record.JudgeValues("values of "+label+" on "+server, q, began, label, listed)
	}
}

// postListing decodes the data of a successful answer into list.
func (c *checker) postListing(ctx context.Context, url string, q wire.Query, list any) error {
	response, err := c.postQuery(ctx, url, q)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := struct {
		Data          any
		Status, Error string
	}{Data: list}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if answer.Status != "success" {
		return fmt.Errorf("%s: %s", response.Status, answer.Error)
	}
	return nil
}
