package check

import (
	"context"
	"math/rand/v2"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// listSeries lists the run's series. A list that ends in success must be whole.
func (c *checker) listSeries(ctx context.Context, r *rand.Rand) {
	q, server, began := c.written(), pick(r, c.servers), c.record.Now()
	var listed []wire.Labels
	err := c.api.postListing(ctx, server+"/api/v1/series", q, &listed)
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
	err := c.api.postListing(ctx, server+"/api/v1/label/"+label+"/values", q, &listed)
	c.history.Info("listing", "server", server, "sent", began, "label", label, "values", len(listed), "error", err)
	if err == nil {
		c.record.JudgeValues("values of "+label+" on "+server, q, began, label, listed)
	}
}
