package bucket

import (
	"context"
	"encoding/json"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/envelope"
)

// Version 2 has added Work.Uploads, Leftovers, and a commit's Guard, Earlier and GivenUp.
const recordVersion = 2

// A record is the object that names the one run that may publish at a place.
type record struct {
	Owner string `json:"owner"`
	Host  string `json:"host"`
	// Sequence keeps the object from ever having the same bytes again, and so the same ETag.
	Sequence int64 `json:"sequence"`
	// At most one of Work and Commit is set.
	Work
	Commit *commit `json:"commit,omitempty"`
	// Leftovers are the keys of files that are Sluice's, though a commit that was undone left no manifest for them.
	Leftovers []string `json:"leftovers,omitempty"`
}

// isUnsettled holds from before a run reads its first sample, until it has published or given its work up.
func (r record) isUnsettled() bool { return r.Checkpoint != nil || r.Commit != nil }

// readRecord returns an empty ETag if there is no record.
func readRecord(ctx context.Context, store *s3.Bucket, at s3.Location) (record, string, error) {
	text, etag, err := store.Get(ctx, at.Key)
	if err != nil || etag == "" {
		return record{}, "", err
	}
	r, err := parseRecord(text)
	if err != nil {
		return record{}, "", fault.New(fault.BadRequest, "%v: %v; delete it to start again", at, err)
	}
	return r, etag, nil
}

func parseRecord(text []byte) (r record, err error) {
	if err := envelope.Unmarshal(text, recordVersion, &r); err != nil || r.Checkpoint == nil || r.Uploads != nil {
		return r, err
	}
	var version1 struct { // had the uploads only inside the checkpoint
		Lanes []struct{ Stored struct{ Uploads []s3.Upload } }
	}
	err = json.Unmarshal(r.Checkpoint, &version1)
	for _, lane := range version1.Lanes {
		r.Uploads = append(r.Uploads, lane.Stored.Uploads...)
	}
	return r, err
}

// uploads lists those that r needs.
func (r record) uploads() []s3.Upload {
	if r.Commit != nil {
		return r.Commit.uploads()
	}
	return r.Uploads
}

// files lists the keys that r accounts for, whatever the manifest says.
func (r record) files() []string {
	if r.Commit != nil {
		return r.Commit.files()
	}
	return r.Leftovers
}
