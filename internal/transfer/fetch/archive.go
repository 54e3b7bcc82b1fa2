package fetch

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
)

// attachLimit is for one day, which takes a full shard seconds.
const attachLimit = 20 * time.Minute

// ArchiveHolder returns the name under which the backups at a place must keep what the cluster reads.
// It is empty unless those are the cluster's archive.
func (c *Client) ArchiveHolder(ctx context.Context, place string) (string, error) {
	archive, err := c.archive(ctx)
	if archive.URL != place {
		return "", err
	}
	return archive.Holder, nil
}

// HasArchive reports whether the cluster keeps its old days in a bucket.
func (c *Client) HasArchive(ctx context.Context) (bool, error) {
	archive, err := c.archive(ctx)
	return archive.URL != "", err
}

func (c *Client) archive(ctx context.Context) (archive catalog.Archive, _ error) {
	err := c.doJSON(ctx, answerLimit, Request{Method: http.MethodGet, Path: catalog.ArchivePath}, &archive)
	return archive, err
}

// HeldLists returns the names of the lists in the archive whose files the cluster reads.
func (c *Client) HeldLists(ctx context.Context) (lists []string, _ error) {
	err := c.doJSON(ctx, answerLimit, Request{Method: http.MethodGet, Path: catalog.HeldPath}, &lists)
	return lists, err
}

// Attach gives the cluster a day of its archive.
func (c *Client) Attach(ctx context.Context, day catalog.Attachment) (counts catalog.Attached, _ error) {
	body, err := json.Marshal(day)
	if err == nil {
		err = c.doJSON(ctx, attachLimit, Request{http.MethodPost, catalog.AttachPath, http.Header{"Content-Type": {"application/json"}}, body}, &counts)
	}
	return counts, err
}

func (c *Client) doJSON(ctx context.Context, limit time.Duration, request Request, answer any) error {
	response, err := c.do(ctx, c.newAttempts(0), limit, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}
