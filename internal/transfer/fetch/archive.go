package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/native"
)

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
	err := c.doJSON(ctx, Request{Method: http.MethodGet, Path: catalog.ArchivePath}, &archive)
	return archive, err
}

// HeldLists returns the names of the lists in the archive whose files the cluster reads.
func (c *Client) HeldLists(ctx context.Context) (lists []string, _ error) {
	err := c.doJSON(ctx, Request{Method: http.MethodGet, Path: catalog.HeldPath}, &lists)
	return lists, err
}

// Attach gives the cluster a day of its archive. As after Change, no earlier attempt can still take effect if it succeeds.
func (c *Client) Attach(ctx context.Context, day catalog.Attachment) (catalog.Attached, error) {
	body, err := json.Marshal(day)
	if err != nil {
		return catalog.Attached{}, err
	}
	header := http.Header{"Content-Type": {"application/json"}, native.HeartbeatHeader: {native.HeartbeatsInBody}}
	for {
		var counts catalog.Attached
		err := c.change(ctx, func(server, name string, hasOthers bool) (bool, error) {
			return c.offerLong(ctx, server, Request{http.MethodPost, catalog.AttachPath, header, body}, name, hasOthers, &counts)
		})
		if err != nil || counts.Epoch == 0 {
			return counts, err
		}
		c.NoteEpoch(counts.Epoch)
	}
}

// offerLong is offer for a request whose answer of JSON follows heartbeats.
func (c *Client) offerLong(ctx context.Context, server string, request Request, name string, hasOthers bool, answer any) (unanswered bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watchdog watchdog
	go watchdog.watch(ctx, maxSilence, cancel)
	response, unanswered, err := c.offer(ctx, server, request, name, hasOthers)
	if err != nil {
		return unanswered, err
	}
	defer response.Body.Close()
	response.Body = watchedBody{response.Body, &watchdog}
	if err := decodeAnswer(response, answer); err != nil {
		_, isAnswered := errors.AsType[*StatusError](err)
		return !isAnswered, brokenAnswerError{err}
	}
	return false, nil
}

func (c *Client) doJSON(ctx context.Context, request Request, answer any) error {
	response, err := c.do(ctx, c.newAttempts(0), answerLimit, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}
