package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// checkTokens asks each server that answers for each guarded route, without a token and with a wrong one.
func (c *checker) checkTokens(ctx context.Context) {
	routes := []string{
		"export", "export/survey", "export/trailer", "export/tally", "export/tally/days", "export/cutoff", "export/job", "export/daily",
		"count", "read", "series", "labels",
		"query", "query_range", "write", "admin/override", "admin/replace", "admin/tsdb/delete_series",
	}
	for _, token := range []string{"", c.cfg.Token + "x"} {
		stranger := api{c.api.client, token}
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

// revokeToken adds a named token, and revokes it half a storm later. Faults may fail either command.
func (c *checker) revokeToken(ctx context.Context, r *rand.Rand, storm lab.Storm) error {
	name := fmt.Sprintf("check-%x", time.Now().UnixMilli())
	printed, err := c.command(ctx, append([]string{"token", "add", name, "--can=read"}, serverFlags(r, c.roots)...)...).Output()
	token := strings.TrimSpace(string(printed))
	if err == nil {
		c.requireNone(ctx, token, http.StatusUnauthorized)
	}
	lab.Sleep(ctx, storm.Length/2)
	if c.operate(context.WithoutCancel(ctx), r, "token", "revoke", name).err == nil && err == nil {
		c.revoked = append(c.revoked, token)
	}
	for _, token := range c.revoked {
		c.requireNone(ctx, token, http.StatusOK)
	}
	return nil
}

// requireNone requires that no server answers a token's query with a status.
func (c *checker) requireNone(ctx context.Context, token string, status int) {
	holder := api{c.api.client, token}
	for _, server := range c.servers {
		short, cancel := context.WithTimeout(ctx, 2*time.Second)
		if response, err := holder.post(short, server+"/api/v1/query?query=1", http.Header{}, nil); err == nil {
			response.Body.Close()
			c.tally.Require(record.Revoked, response.StatusCode != status, "at %v, %s answered a named token with %s", time.Now(), server, response.Status)
		}
		cancel()
	}
}
