package lake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/model/series"
)

// claimName begins with a character that makes most readers of Parquet pass over it.
const claimName = ".part.json"

// A claim says which part of a split job has a folder for its list of series.
type claim struct {
	Start   int64      `json:"start_ms"`
	After   series.Key `json:"after,omitempty"`
	Through series.Key `json:"through,omitempty"`
}

// isBeside reports whether two parts are of the same time, and share no series.
// From one night to the next, a part's borders may move anywhere.
func (c claim) isBeside(other claim) bool {
	return c.Start == other.Start && (c.precedes(other) || other.precedes(c))
}

func (c claim) precedes(other claim) bool {
	return len(c.Through) > 0 && bytes.Compare(c.Through, other.After) <= 0
}

// claim fails for all but one of the parts that are given the folder. They begin together, so the write is conditional.
func (f seriesFolder) claim(ctx context.Context, night Night) error {
	q := night.Asked.Query
	own := claim{q.Start, q.After, q.Through}
	if len(own.After)+len(own.Through) == 0 {
		return nil
	}
	wanted, err := json.Marshal(own)
	if err != nil {
		return err
	}
	for range contests {
		found, tag, err := f.Get(ctx, claimName)
		if err != nil || bytes.Equal(found, wanted) {
			return err
		}
		if other := (claim{}); !night.Overwrite && json.Unmarshal(found, &other) == nil && own.isBeside(other) {
			return fault.New(fault.BadRequest, "%v lists another part of this job; give each part its own --series-out, or add --overwrite", f)
		}
		if err := f.Put(ctx, claimName, tag, wanted); !errors.Is(err, objects.ErrChanged) {
			return err
		}
	}
	return errRestless(f)
}
