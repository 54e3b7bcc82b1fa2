package lake

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/iceberg"
)

// A catalog finds and commits the versions of a table, as Iceberg's own tables on a file system do: a commit creates
// the next version's file if there is none. The hint follows it, never goes back, and is mended by whoever comes next.
//
// Old versions are deleted, so a job that has slept may create one anew. A commit therefore counts
// only once the version that the hint leads to shows it, and nothing is deleted by any other version.
type catalog struct {
	at   folder
	keep *time.Duration
	now  func() time.Time

	// turn is full while a goroutine uses the fields below it. That can take as long as the store does.
	turn   chan struct{}
	latest *version
}

func newCatalog(at folder, keep *time.Duration) *catalog {
	return &catalog{at: at, keep: keep, now: time.Now, turn: make(chan struct{}, 1)}
}

// An edit changes the successor of the current version, and reports whether that is to be committed.
type edit func(current, next *version) (commit bool, _ error)

// change calls edit until it has nothing to commit, and returns the version that it has then seen.
func (c *catalog) change(ctx context.Context, edit edit) (*version, error) {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	for range contests {
		err := c.load(ctx)
		if errors.Is(err, objects.ErrChanged) {
			continue
		} else if err != nil {
			return nil, err
		}
		next := c.latest.next(c.now(), c.keep)
		if commit, err := edit(c.latest, next); err != nil || !commit {
			return c.latest, err
		}
		text, err := next.encode(c.now())
		if err == nil {
			err = c.at.Put(ctx, versionFile(next.number), "", text)
		}
		if err != nil && !errors.Is(err, objects.ErrChanged) {
			return nil, err
		}
	}
	return nil, errRestless(c.at)
}

// current returns the newest version.
func (c *catalog) current(ctx context.Context) (*version, error) {
	return c.change(ctx, func(_, _ *version) (bool, error) { return false, nil })
}

// load sets c.latest, and makes the hint lead to it. It fails with objects.ErrChanged if another job has come between.
func (c *catalog) load(ctx context.Context) error {
	hinted, hintTag, err := c.readHint(ctx)
	if err != nil {
		return err
	}
	found := c.latest
	if found == nil || found.number != hinted || hinted == 0 {
		if found, err = c.find(ctx, hinted); err != nil {
			return errors.Join(err, c.checkHint(ctx, hintTag))
		}
	}
	for {
		next, err := c.read(ctx, found.number+1)
		if err != nil {
			return errors.Join(err, c.checkHint(ctx, hintTag))
		} else if next == nil {
			break
		}
		found = next
	}
	if found.number != hinted {
		err = c.at.Put(ctx, inMetadata(hintName), hintTag, []byte(strconv.FormatInt(found.number, 10)))
	} else if found != c.latest {
		err = c.checkHint(ctx, hintTag)
	}
	if err == nil {
		c.latest = found
	}
	return err
}

// readHint returns 0 for a hint that is missing or damaged.
func (c *catalog) readHint(ctx context.Context) (number int64, tag string, _ error) {
	hint, tag, err := c.at.Get(ctx, inMetadata(hintName))
	number, _ = strconv.ParseInt(strings.TrimSpace(string(hint)), 10, 64)
	return number, tag, err
}

// checkHint fails with objects.ErrChanged if the hint has moved, after which files that were found by it may be gone.
func (c *catalog) checkHint(ctx context.Context, was string) error {
	_, tag, err := c.at.Get(ctx, inMetadata(hintName))
	if err == nil && tag != was {
		return objects.ErrChanged
	}
	return err
}

// find returns the hinted version, or else the newest that a listing shows.
func (c *catalog) find(ctx context.Context, hinted int64) (*version, error) {
	if hinted > 0 {
		found, err := c.read(ctx, hinted)
		if found == nil && err == nil {
			err = fault.New(fault.BadRequest, "%v lacks %s, which its %s names", c.at, versionFile(hinted), hintName)
		}
		return found, err
	}
	names, err := c.at.List(ctx, metadataDir)
	if err != nil {
		return nil, err
	}
	var newest int64
	for _, name := range names {
		isOwn := versionName.MatchString(name) || listName.MatchString(name) || attemptName.MatchString(name)
		if !isOwn && name != hintName && !files.IsIncidental(name) {
			return nil, c.errForeign()
		}
		newest = max(newest, numberIn(versionName, name))
	}
	if newest > 0 {
		return c.find(ctx, newest)
	}
	none := &version{nights: map[string]iceberg.Listed{}}
	none.Location, none.Properties = c.at.String(), map[string]string{}
	return none, checkOnly(ctx, c.at, "an Iceberg table", metadataDir, dataDir)
}

// read returns nil if there is no such version.
func (c *catalog) read(ctx context.Context, number int64) (*version, error) {
	text, tag, err := c.at.Get(ctx, versionFile(number))
	if err != nil || tag == "" {
		return nil, err
	}
	v := &version{number: number}
	switch err := json.Unmarshal(text, &v.Metadata); {
	case err != nil || v.Properties[versionProperty] != v.stamp() || !v.IsOwn():
		return nil, c.errForeign()
	case !ospath.Same(v.Location, c.at.String()):
		return nil, fault.New(fault.BadRequest,
			"the table at %v was made at %.400s, and names its files there; move it back, or begin a new one", c.at, v.Location)
	case !v.matches(text):
		return nil, c.errForeign()
	}
	v.nights, err = c.readNights(ctx, v)
	return v, err
}

func (c *catalog) errForeign() error {
	return fault.New(fault.BadRequest, "%v is damaged, or another program has committed to it; Sluice adds only to a table that is all its own", c.at)
}

// readNeeded decodes a file of the folder metadata that must be there.
func readNeeded[T any](ctx context.Context, at folder, name string, decode func([]byte) (T, error)) (decoded T, _ error) {
	content, tag, err := at.Get(ctx, inMetadata(name))
	switch {
	case err != nil:
		return decoded, err
	case tag == "":
		return decoded, damage{fault.New(fault.BadRequest, "%v lacks %s", at, inMetadata(name))}
	}
	if decoded, err = decode(content); err != nil {
		return decoded, damage{fault.New(fault.BadRequest, "%v/%s is damaged: %v", at, inMetadata(name), err)}
	}
	return decoded, nil
}
