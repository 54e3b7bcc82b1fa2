package fetch

import (
	"context"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// Write sends the body of a remote write request, and again for as long as the server asks.
func (c *Client) Write(ctx context.Context, body []byte) error {
	request := Request{Method: http.MethodPost, Path: writeproto.Path, Header: http.Header{}, Body: body}
	writeproto.SetHeaders(request.Header)
	response, err := c.Do(ctx, request)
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
