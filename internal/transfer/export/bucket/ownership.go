package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/envelope"
)

const (
	// contests bounds the tries of a conditional write. Each but the first means that another write has succeeded.
	contests = 100
	// tries bounds the repeats of a request whose answer looked sound, but has proved wrong.
	tries = 20
)

// ErrTakenOver marks the failure of a run that no longer owns its place.
var ErrTakenOver = errors.New("this run gives way")

// An ownership is a run's hold on a record, which changes only on the condition that nobody else has changed it.
//
// There is no lease. The newest run always takes the record, since it cannot tell a dead owner from a slow one.
type ownership struct {
	store *s3.Bucket
	at    s3.Location
	run   string

	// record is as the run wants it. Once a write has found the run taken over, it is the successor's.
	record record
	// unwritten says that the store may have another.
	unwritten bool
	etag      string
}

// take makes the run the owner of the record as it is, unless accept objects to that.
func (o *ownership) take(ctx context.Context, accept func(found record) error) error {
	look := func(ctx context.Context) (err error) {
		if o.record, o.etag, err = readRecord(ctx, o.store, o.at); err != nil {
			return err
		}
		return accept(o.record)
	}
	if err := look(ctx); err != nil {
		return err
	}
	isNew := o.etag == ""
	err := o.update(ctx, look)
	if err == nil && isNew { // the store has yet to show that it takes a true If-Match
		err = o.write(ctx)
	}
	if err == nil {
		err = o.checkConditions(ctx)
	}
	if errors.Is(err, s3.ErrUnfit) && isNew { // no run can be at work in such a store
		return errors.Join(err, o.store.Delete(ctx, o.at.Key))
	}
	return err
}

// checkConditions makes two writes whose conditions are false. They carry a record without work, of a few
// bytes: a store may refuse before it has read the body, and a gateway that is still sending then loses the answer.
func (o *ownership) checkConditions(ctx context.Context) error {
	for _, etag := range []string{"", `"00000000000000000000000000000000"`} {
		switch written, err := o.send(ctx, etag, &record{Sequence: o.record.Sequence}); {
		case err == nil:
			o.etag = written
			return errors.Join(fmt.Errorf("%w, so %w", fault.New(fault.BadRequest,
				"the store of %v ignores If-Match or If-None-Match", o.at), s3.ErrUnfit), o.write(ctx)) // which puts the work back
		case !errors.Is(err, s3.ErrChanged):
			return err
		}
	}
	return nil
}

// write stores the record. If it succeeds, the run has been the owner all along.
func (o *ownership) write(ctx context.Context) error {
	o.unwritten = true
	return o.update(ctx, o.confirm) // a change may be an own write, whose answer was lost
}

// update stores the record. Each time that the store finds it changed, reread must get its ETag, or fail.
func (o *ownership) update(ctx context.Context, reread func(context.Context) error) error {
	for range contests {
		if err := o.put(ctx); !errors.Is(err, s3.ErrChanged) {
			return err
		}
		if err := reread(ctx); err != nil {
			return err
		}
	}
	return restless(o.at.Key)
}

func (o *ownership) put(ctx context.Context) error {
	etag, err := o.send(ctx, o.etag, &o.record)
	if err == nil {
		o.etag, o.unwritten = etag, false
	}
	return err
}

// send signs r as the run's, and stores it if the present record has the given ETag. It returns the new one.
func (o *ownership) send(ctx context.Context, etag string, r *record) (string, error) {
	r.Host, _ = os.Hostname() // only for messages
	r.Owner, r.Sequence = o.run, r.Sequence+1
	text, err := envelope.Marshal(recordVersion, r)
	if err != nil {
		return "", err
	}
	return o.store.Replace(ctx, o.at.Key, etag, text)
}

// confirm fails unless the run has been the owner all along.
func (o *ownership) confirm(ctx context.Context) error {
	switch found, etag, err := readRecord(ctx, o.store, o.at); {
	case err != nil:
		return err
	case etag == "":
		return fmt.Errorf("%w; %w", fault.New(fault.Cancelled, "%v was deleted", o.at), ErrTakenOver)
	case found.Owner != o.run:
		o.record = found
		return fmt.Errorf("%w; %w",
			fault.New(fault.Cancelled, "a newer export, on %.100s, has taken over %v", found.Host, o.at), ErrTakenOver)
	default:
		o.etag = etag
		return nil
	}
}

func restless(key string) error {
	return fault.New(fault.BadRequest, "another program keeps changing %s", key)
}
