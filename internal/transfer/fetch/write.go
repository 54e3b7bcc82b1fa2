package fetch

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

// ErrNoChunks says that a server, or a proxy before it, does not take writeproto.Chunks.
var ErrNoChunks = errors.New("the server takes no chunks")

// Write sends the body of a remote write request, as Change does.
func (c *Client) Write(ctx context.Context, body []byte) error {
	return c.PostSamples(ctx, writeproto.Path, writeproto.V1, "", body)
}

// Replace is like Write, but the values replace saved ones. It needs the admin token, or one that can correct.
func (c *Client) Replace(ctx context.Context, body []byte) error {
	return c.PostSamples(ctx, writeproto.ReplacePath, writeproto.V1, "", body)
}

// PostSamples is Write or Replace, for the body of a writeproto.Encoder of the given version. relabel may be empty.
func (c *Client) PostSamples(ctx context.Context, path string, version writeproto.Version, relabel writeproto.Relabel, body []byte) error {
	request := Request{Method: http.MethodPost, Path: path, Header: http.Header{}, Body: body}
	writeproto.SetHeaders(request.Header)
	if relabel != "" {
		request.Header.Set(writeproto.RelabelHeader, string(relabel))
	}
	hasChunks := version == writeproto.Chunks
	if hasChunks {
		request.Header.Set("Content-Type", writeproto.ChunksType)
	}
	send := c.Change
	if path == writeproto.ReplacePath {
		send = c.Edit
	}
	response, err := send(ctx, request)
	if refusal, ok := errors.AsType[*StatusError](err); ok && hasChunks && refusal.Status == http.StatusUnsupportedMediaType {
		return ErrNoChunks
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if hasChunks && response.Header.Get(writeproto.WrittenHeader) == "" {
		return ErrNoChunks
	}
	isPage := response.ContentLength != 0 // such as a proxy's login page
	if isPage && response.Header.Get(writeproto.WrittenHeader) == "" {
		return fault.New(fault.BadRequest,
			"the server answered %q, but confirmed no samples; is it a query server?", response.Status)
	}
	return nil
}

// A Refusal is the answer to a write of which some samples were refused for good, and all others saved.
type Refusal struct {
	Saved int64
	// Reasons name a few of the refused samples.
	Reasons []string
}

// RefusalOf returns the refusal that an error of PostSamples stands for, if it is one.
func RefusalOf(err error) (Refusal, bool) {
	answer, ok := errors.AsType[*StatusError](err)
	if !ok || answer.Status != http.StatusBadRequest {
		return Refusal{}, false
	}
	saved, err := strconv.ParseInt(answer.Header.Get(writeproto.WrittenHeader), 10, 64)
	lines := strings.Split(strings.TrimSpace(answer.Error()), "\n")
	return Refusal{saved, lines[1:]}, err == nil // the first line has the counts
}
