// Package result follows an export's records on their way to the user: it checks
// them, groups them into batches, and sums them up in a trailer.
//
// Both the root and the client use it, so each computes the [Trailer] by itself.
//
//   - A [Batcher] regroups frames into batches that can be encoded independently, on any core.
//   - A [Decoder] checks each piece's samples against the sums that were computed when they were stored.
//   - A [Span] sums up one batch, and checks the order within it. [State.Append] joins spans in their order.
//
// For example, four encoders each take a batch, and make a Span of it. Appending the four gives the same State as one
// pass over all records would. That State is all that a resumed export needs to go on with its checksum.
package result

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Trailer ends every result that did not fail.
type Trailer struct {
	series.Totals
	// Missing lists the shards that are not whole, in rising order. In a result that was
	// fetched as several ranges of keys, a shard is listed once for each stretch that lacks it.
	Missing []MissingShard
	// Unconfirmed lists the shards that were read from one replica for want of a quorum, in rising order.
	// Their samples may lack later writes, and may have been deleted or replaced since.
	Unconfirmed []int
	// Warnings says why a whole result may not be what its user meant. Only a server's response has any.
	Warnings []string
	// NaNSum is a State's. Only the answer to a request for nothing but the trailer has it.
	NaNSum uint64
	// Computed is the word of [Computed]. Only the End frame of the native format has it; other formats keep it elsewhere.
	Computed string
}

// A MissingShard is a stretch of a result that lacks all of a shard's data.
type MissingShard struct {
	Shard int
	// ShardCount is the count of shards at which Shard had the series that are missing, or 0 for the cluster's first.
	ShardCount int
	After      series.Cursor
	// Through is the last key of the stretch. If it is empty, the stretch runs to the end of the result.
	Through series.Key
}

// Counted returns gaps, as those of a request with the given ShardCount.
func Counted(gaps []MissingShard, shardCount int) []MissingShard {
	gaps = slices.Clone(gaps)
	for i := range gaps {
		gaps[i].ShardCount = shardCount
	}
	return gaps
}

// Partial reports whether any shard is missing or unconfirmed.
func (t Trailer) Partial() bool { return len(t.Missing)+len(t.Unconfirmed) > 0 }

// Status returns "complete" or "partial".
func (t Trailer) Status() string {
	if t.Partial() {
		return "partial"
	}
	return "complete"
}

// Through returns t as the trailer of a range of keys that ends with last, where its gaps end too.
// An empty last means that the range has no end.
func (t Trailer) Through(last series.Key) Trailer {
	t.Missing = slices.Clone(t.Missing)
	for i, gap := range t.Missing {
		if len(gap.Through) == 0 {
			t.Missing[i].Through = last
		}
	}
	return t
}

// Join appends the result that follows t. The two must meet between two series, and t's gaps must have
// their ends. A gap that runs across the border becomes one. Other gaps stay apart, because the shard's
// series between them are in the result.
func (t *Trailer) Join(next Trailer) {
	t.Totals.Join(next.Totals)
	t.Unconfirmed = stream.UnionOfShards(t.Unconfirmed, next.Unconfirmed)
	gaps := slices.Concat(t.Missing, next.Missing)
	slices.SortStableFunc(gaps, func(a, b MissingShard) int { return cmp.Compare(a.Shard, b.Shard) })
	t.Missing = nil
	for _, gap := range gaps {
		if n := len(t.Missing); n > 0 && t.Missing[n-1].meets(gap) {
			t.Missing[n-1].Through = gap.Through
		} else {
			t.Missing = append(t.Missing, gap)
		}
	}
}

func (m MissingShard) meets(next MissingShard) bool {
	return m.Shard == next.Shard && m.ShardCount == next.ShardCount && series.After(m.Through, nil).Covers(next.After)
}

// withGap returns missing with a gap in it, unless that shard has an earlier one.
// It does not change missing, which copies of a Trailer or a State share.
func withGap(missing []MissingShard, shard int, after series.Cursor) []MissingShard {
	i, found := slices.BinarySearchFunc(missing, shard, func(m MissingShard, shard int) int {
		return cmp.Compare(m.Shard, shard)
	})
	gap := []MissingShard{{Shard: shard, After: after.Clone()}}
	if !found {
		return slices.Concat(missing[:i], gap, missing[i:])
	}
	if after.Covers(missing[i].After) {
		return missing
	}
	return slices.Concat(missing[:i], gap, missing[i+1:])
}

// Line returns {"trailer":{...}} and a newline.
func (t Trailer) Line() []byte { return line("trailer", t) }

// ErrorLine returns {"error":{...}} and a newline.
func ErrorLine(err error) []byte { return line("error", fault.From(err)) }

func line(name string, value any) []byte {
	text, _ := json.Marshal(map[string]any{name: value}) // trailers and faults always marshal
	return append(text, '\n')
}

// An Ending is the last line of a result, decoded. One of its fields is set.
type Ending struct {
	Trailer *Trailer     `json:"trailer"`
	Error   *fault.Error `json:"error"`
}

// ParseEnding reads what Line or ErrorLine wrote. The latter gives its *fault.Error.
func ParseEnding(text []byte) (Trailer, error) {
	var ending Ending
	switch err := json.Unmarshal(text, &ending); {
	case err != nil:
		return Trailer{}, fmt.Errorf("reading the trailer: %w", err)
	case ending.Error != nil:
		return Trailer{}, ending.Error
	case ending.Trailer == nil:
		return Trailer{}, fmt.Errorf("%.80q is neither a trailer nor an error", text)
	}
	return *ending.Trailer, nil
}

type trailerJSON struct {
	Status      string         `json:"status"`
	Series      int64          `json:"series"`
	Samples     int64          `json:"samples"`
	Checksum    string         `json:"checksum"`
	Missing     []MissingShard `json:"missing_shards"`
	Unconfirmed []int          `json:"unconfirmed_shards,omitempty"`
	Warnings    []string       `json:"warnings,omitempty"`
	NaNSum      uint64         `json:"nan_sum,omitempty,string"`
	Computed    string         `json:"computed,omitempty"`
}

// MarshalJSON writes the public form of a trailer.
func (t Trailer) MarshalJSON() ([]byte, error) {
	missing := append([]MissingShard{}, t.Missing...) // [] and not null
	checksum := fmt.Sprintf("%016x", t.Checksum)
	return json.Marshal(trailerJSON{t.Status(), t.Series, t.Samples, checksum, missing, t.Unconfirmed, t.Warnings, t.NaNSum, t.Computed})
}

// UnmarshalJSON reads what MarshalJSON writes.
func (t *Trailer) UnmarshalJSON(data []byte) error {
	var j trailerJSON
	if err := json.Unmarshal(data, &j); err != nil {
		return err
	}
	checksum, err := strconv.ParseUint(j.Checksum, 16, 64)
	if err != nil {
		return fmt.Errorf("the checksum %.40q is not 16 hex digits", j.Checksum)
	}
	*t = Trailer{Totals: series.Totals{Series: j.Series, Samples: j.Samples, Checksum: checksum}, Unconfirmed: j.Unconfirmed, Warnings: j.Warnings}
	t.Missing, t.NaNSum, t.Computed = append(t.Missing, j.Missing...), j.NaNSum, j.Computed
	if j.Status != t.Status() {
		return fmt.Errorf("the status is %.40q, but %d shards are missing and %d unconfirmed", j.Status, len(t.Missing), len(t.Unconfirmed))
	}
	return nil
}

type missingJSON struct {
	Shard      int        `json:"shard"`
	ShardCount int        `json:"shard_count,omitempty"`
	After      series.Key `json:"after"`
	AfterTime  *int64     `json:"after_time,omitempty"`
	Through    series.Key `json:"through,omitempty"`
}

// MarshalJSON writes the shard with its after and, inside a series, its after_time.
func (m MissingShard) MarshalJSON() ([]byte, error) {
	return json.Marshal(missingJSON{m.Shard, m.ShardCount, m.After.Key, m.After.AfterTime(), m.Through})
}

// UnmarshalJSON reads what MarshalJSON writes.
func (m *MissingShard) UnmarshalJSON(data []byte) error {
	var j missingJSON
	if err := json.Unmarshal(data, &j); err != nil {
		return err
	}
	*m = MissingShard{j.Shard, j.ShardCount, series.After(j.After, j.AfterTime), j.Through}
	return nil
}
