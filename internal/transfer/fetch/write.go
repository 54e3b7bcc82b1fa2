package fetch

import (
	"context"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// Write sends the body of a remote write request, as Change does.
func (c *Client) Write(ctx context.Context, body []byte) error {
	return c.postSamples(ctx, writeproto.Path, body)
}

// Replace is like Write, but the values replace saved ones. It needs the admin token.
func (c *Client) Replace(ctx context.Context, body []byte) error {
	return c.postSamples(ctx, writeproto.ReplacePath, body)
}

func (c *Client) postSamples(ctx context.Context, path string, body []byte) error {
	request := Request{Method: http.MethodPost, Path: path, Header: http.Header{}, Body: body}
	writeproto.SetHeaders(request.Header)
	response, err := c.Change(ctx, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	isPage := response.ContentLength != 0 // such as a proxy's login page
	if isPage && response.Header.Get(writeproto.WrittenHeader) == "" {
		return fault.New(fault.BadRequest,
			"the server answered %q, but confirmed no samples; is it a query server?", response.Status)
	}
	return nil
}
