package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/native"
)

// A Place holds backups.
type Place interface {
	String() string
	Head(context.Context) (_ catalog.Head, tag string, _ error)
}

// ArchiveHolder returns the name under which the backups at a place must keep what the cluster reads. It is empty if
// those are not the cluster's archive: if they have another name, or the storage nodes are known to read another store.
func (c *Client) ArchiveHolder(ctx context.Context, place Place) (string, error) {
	archive, err := c.Archive(ctx)
	if !archive.HasName(place.String()) {
		return "", err
	}
	if isElsewhere, err := c.ReadsElsewhere(ctx, place); isElsewhere || err != nil {
		return "", err
	}
	return archive.Holder, nil
}

// ReadsElsewhere reports whether a place is known not to be the cluster's archive: two storage nodes have just read
// another head than it has, and none the same. Nodes that are silent prove nothing.
func (c *Client) ReadsElsewhere(ctx context.Context, place Place) (bool, error) {
	before, _, err := place.Head(ctx)
	if err != nil {
		return false, err
	}
	lacks := func(marks []catalog.Mark) int { return max(2-len(marks), 0) }
	marks, err := Fullest(ctx, c, Request{Method: http.MethodGet, Path: catalog.MarksPath}, lacks)
	if err != nil || len(marks) < 2 || slices.ContainsFunc(marks, before.Mark().Equal) {
		return false, err
	}
	after, _, err := place.Head(ctx) // another program may have changed it meanwhile
	return err == nil && after.Mark().Equal(before.Mark()), err
}

// HasArchive reports whether the cluster keeps its old days in a bucket.
func (c *Client) HasArchive(ctx context.Context) (bool, error) {
	archive, err := c.Archive(ctx)
	return archive.URL != "", err
}

// Archive describes the cluster's archive. It is zero if there is none.
func (c *Client) Archive(ctx context.Context) (archive catalog.Archive, _ error) {
	err := c.ReadJSON(ctx, Request{Method: http.MethodGet, Path: catalog.ArchivePath}, &archive)
	return archive, err
}

// HeldLists returns the names of the lists in the archive whose files the cluster reads.
func (c *Client) HeldLists(ctx context.Context) (lists []string, _ error) {
	err := c.ask(ctx, 0, Request{Method: http.MethodGet, Path: catalog.HeldPath, Header: http.Header{}}, &lists)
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
		err := c.change(ctx, func(tries *attempts, name string) (bool, error) {
			return tries.offerLong(ctx, Request{http.MethodPost, catalog.AttachPath, header, body}, name, &counts)
		})
		if err != nil || counts.Epoch == 0 {
			return counts, err
		}
		c.NoteEpoch(counts.Epoch)
	}
}

// offerLong is offer for a request whose answer of JSON follows heartbeats.
func (a *attempts) offerLong(ctx context.Context, request Request, name string, answer any) (unanswered bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watchdog watchdog
	go watchdog.watch(ctx, maxSilence, cancel)
	response, unanswered, err := a.offer(ctx, request, name)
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
