package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
)

const jobRecordVersion = 1

// A jobRecord is the object that names the one run that may publish at a place in a bucket.
type jobRecord struct {
	Owner string `json:"owner"`
	Host  string `json:"host"`
	// Sequence keeps the object from ever having the same bytes again, and so the same ETag.
	Sequence int64     `json:"sequence"`
	Saved    time.Time `json:"saved"`
	// At most one of these is set.
	Checkpoint *checkpoint `json:"checkpoint,omitempty"`
	Commit     *commit     `json:"commit,omitempty"`
}

// uploads lists those that r needs.
func (r jobRecord) uploads() []s3.Upload {
	if r.Commit != nil {
		return r.Commit.Complete
	}
	return r.Checkpoint.uploads()
}

// errTakenOver marks the failure of a run that no longer owns its place.
var errTakenOver = errors.New("this run gives way")

// An ownership is a run's hold on a jobRecord, which changes only on the condition that nobody else has changed it.
//
// There is no lease. The newest run always takes the record, since it cannot tell a dead owner from a slow one.
// So any request of a run may arrive long after it has lost the record, and must then be harmless.
type ownership struct {
	bucket *s3.Bucket
	at     s3.Location
	run    string

	record jobRecord // as last written or tried; once the run is taken over, the successor's
	etag   string
}

// contests bounds the tries of a conditional write. Each but the first means that another write has succeeded.
const contests = 100

func (o *ownership) read(ctx context.Context) (record jobRecord, etag string, err error) {
	text, etag, err := o.bucket.Get(ctx, o.at.Key)
	if err != nil || etag == "" {
		return record, "", err
	}
	if err := openEnvelope(text, jobRecordVersion, &record); err != nil {
		return record, "", fault.New(fault.BadRequest, "%v: %v; delete it to start again", o.at, err)
	}
	return record, etag, nil
}

// take makes the run the owner of the record as it is, unless accept objects to that.
func (o *ownership) take(ctx context.Context, accept func(found jobRecord) error) (err error) {
	for range contests {
		if o.record, o.etag, err = o.read(ctx); err != nil {
			return err
		}
		if err := accept(o.record); err != nil {
			return err
		}
		if err = o.put(ctx, o.etag); !errors.Is(err, s3.ErrChanged) {
			break
		}
	}
	if err != nil {
		return err
	}
	return o.checkConditions(ctx)
}

// checkConditions makes two writes whose conditions are false.
func (o *ownership) checkConditions(ctx context.Context) error {
	for _, etag := range []string{"", `"00000000000000000000000000000000"`} {
		switch err := o.put(ctx, etag); {
		case err == nil:
			return fault.New(fault.BadRequest, "the store of %v ignores If-Match or If-None-Match, "+
				"so two exports could mix their files there; upgrade it", o.at)
		case !errors.Is(err, s3.ErrChanged):
			return err
		}
	}
	return nil
}

// write replaces what the record holds. If it succeeds, the run has been the owner all along.
func (o *ownership) write(ctx context.Context, saved *checkpoint, pending *commit) (err error) {
	o.record.Checkpoint, o.record.Commit, o.record.Saved = saved, pending, time.Now().UTC()
	for range contests {
		if err = o.put(ctx, o.etag); !errors.Is(err, s3.ErrChanged) {
			break
		}
		// The change may be an own write, whose answer was lost.
		if err := o.confirm(ctx); err != nil {
			return err
		}
	}
	return err
}

func (o *ownership) put(ctx context.Context, etag string) error {
	o.record.Host, _ = os.Hostname() // only for messages
	o.record.Owner, o.record.Sequence = o.run, o.record.Sequence+1
	text, err := newEnvelope(jobRecordVersion, o.record)
	if err != nil {
		return err
	}
	if etag, err = o.bucket.Replace(ctx, o.at.Key, etag, text); err == nil {
		o.etag = etag
	}
	return err
}

// confirm fails unless the run has been the owner all along.
func (o *ownership) confirm(ctx context.Context) error {
	switch found, etag, err := o.read(ctx); {
	case err != nil:
		return err
	case etag == "":
		return fmt.Errorf("%w; %w", fault.New(fault.Cancelled, "%v was deleted", o.at), errTakenOver)
	case found.Owner != o.run:
		o.record = found
		return fmt.Errorf("%w; %w",
			fault.New(fault.Cancelled, "a newer export, on %.100s, has taken over %v", found.Host, o.at), errTakenOver)
	default:
		o.etag = etag
		return nil
	}
}
