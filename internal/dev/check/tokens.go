package check

import (
	"context"
	"net/http"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// checkTokens asks each server that answers for each guarded route, without a token and with a wrong one.
func (c *checker) checkTokens(ctx context.Context) {
	routes := []string{
		"export", "export/survey", "export/trailer", "export/tally", "export/cutoff", "export/job", "export/daily",
		"count", "read", "series", "labels",
		"query", "query_range", "write", "admin/override", "admin/replace", "admin/tsdb/delete_series",
	}
	for _, token := range []string{"", c.cfg.Token + "x"} {
		stranger := &checker{cfg: Config{Token: token}, http: c.http}
		for _, server := range c.servers {
			for _, route := range routes {
				url := server + "/api/v1/" + route
				if response, err := stranger.post(ctx, url, http.Header{}, nil); err == nil {
					response.Body.Close()
					c.tally.Require(record.Guarded, response.StatusCode == http.StatusUnauthorized, "%s answered a stranger with %s", url, response.Status)
				}
			}
		}
	}
}
