package fetch

import (
	"context"
	"fmt"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// View returns the cluster as the client sees it.
func (c *Client) View(ctx context.Context) (view result.View, _ error) {
	err := c.ask(ctx, 0, Request{Method: http.MethodGet, Path: result.ShardsPath, Header: http.Header{}}, &view)
	return view, err
}

// Scope returns the selectors to which the client's token or a proxy limits it, or nothing if it sees every series.
// They decide an export's content as its own selectors do, so whatever describes the export must have them.
func (c *Client) Scope(ctx context.Context) (string, error) {
	view, err := c.View(ctx)
	return view.Scope, err
}

// CheckScope fails unless the client has the scope with which something was made, such as a plan.
func (c *Client) CheckScope(ctx context.Context, what, was string) error {
	now, err := c.Scope(ctx)
	if err == nil && now != was {
		return fault.New(fault.BadRequest, "%s was made with a token that sees %s, and this one sees %s; use the same token",
			what, DescribeScope(was), DescribeScope(now))
	}
	return err
}

// DescribeScope returns a scope in words, for a message.
func DescribeScope(scope string) string {
	if scope == "" {
		return "all series"
	}
	return fmt.Sprintf("only %.200s", scope)
}
