package task

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// The paths for tasks that write to the cluster. They are like WorkersPath and RunPath, but need the admin token.
const (
	RestoreWorkersPath = "/api/v1/admin/restore/workers"
	RestorePath        = "/api/v1/admin/restore/task"
)

// An Action is what a task does with one shard's day.
type Action string

const (
	// Write makes a day file of the task's query. If the part has files, it gets only the series that differ from them.
	Write Action = "write"
	// Rewrite makes a day file of the query's series between the first and the last key of the part's files.
	Rewrite Action = "rewrite"
	// Check decodes the part's files that are not marked as read back, and compares their indexes with its tally.
	Check Action = "check"
	// Count counts the part's samples that the task's query selects.
	Count Action = "count"
	// Restore writes those samples to the cluster.
	Restore Action = "restore"
	// Replace puts them in the place of saved ones.
	Replace Action = "replace"
)

// MakesFile reports whether the action writes a day file.
func (a Action) MakesFile() bool { return a == Write || a == Rewrite }

// Saves reports whether the action writes to the cluster.
func (a Action) Saves() bool { return a == Restore || a == Replace }

// A Day turns a Task into one of a backup or a restore.
type Day struct {
	Action  Action       `json:"action"`
	Start   int64        `json:"start_ms"`
	ShardBy string       `json:"shard_by,omitempty"`
	Part    catalog.Part `json:"part"`
	// A Write without files makes a slice. That begins after the key After, and ends with the series that reaches SliceBytes.
	After      series.Key `json:"after,omitempty"`
	SliceBytes int64      `json:"slice_bytes,omitempty"`
	// PassesOver has a Check, a Count or a restore go on after an unusable file, and name it in the outcome.
	PassesOver bool `json:"passes_over,omitempty"`
	// Sources has a signed URL from which to read each of the part's files. Polls bring new ones.
	Sources []string `json:"sources,omitempty"`
	// Attempt is the name under which the driver can withdraw the task's writes.
	Attempt string `json:"attempt,omitempty"`
	// Echoes says that the driver answers a Status's Challenge. One of release cb4f9845 does not.
	Echoes bool `json:"echoes,omitempty"`
}

// IsPatch reports whether d adds to earlier files.
func (d Day) IsPatch() bool { return d.Action == Write && len(d.Part.Files) > 0 }

// A DayOutcome is the result of a Day.
type DayOutcome struct {
	// File is zero if Write has found nothing to write. Tally is the part's, with that file.
	File  dayfile.Info `json:"file,omitzero"`
	Tally stream.Tally `json:"tally,omitzero"`
	// Through is the last key of a slice that more may follow.
	Through series.Key `json:"through,omitempty"`
	// NeedsWhole says that Write has given up a patch, since most series differ.
	NeedsWhole bool `json:"needs_whole,omitempty"`
	// Stale, if set, has the indexes of the part's files that hold deleted samples. Write has then made no patch.
	Stale []int `json:"stale,omitempty"`
	// Replaced has the indexes of the files with a series of which the patch changes a value.
	Replaced []int `json:"replaced,omitempty"`

	Restored Restored `json:"restored,omitzero"`
	// PassedOver has an error for each file that was not read whole.
	PassedOver []*fault.Error `json:"passed_over,omitempty"`
	// Epoch, if set, says that the task has stopped, and needs an Attempt of that epoch.
	Epoch uint64 `json:"epoch,omitempty"`
}

// Losses returns PassedOver as errors.
func (o DayOutcome) Losses() (losses []error) {
	for _, err := range o.PassedOver {
		losses = append(losses, err)
	}
	return losses
}

// Restored accounts for the samples that were sent to a cluster.
type Restored struct {
	Saved int64 `json:"saved"`
	// Expired ones lie before the retention cutoff.
	Expired int64 `json:"expired,omitempty"`
	// Refused counts the others that were not saved, and Refusal gives an example.
	Refused int64  `json:"refused,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	// Conflicts counts those of the refused for which the cluster has another value.
	Conflicts int64 `json:"conflicts,omitempty"`
}

// Add counts more samples.
func (r *Restored) Add(more Restored) {
	*r = Restored{
		r.Saved + more.Saved, r.Expired + more.Expired, r.Refused + more.Refused, cmp.Or(r.Refusal, more.Refusal), r.Conflicts + more.Conflicts,
	}
}
