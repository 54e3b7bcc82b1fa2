package result

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// MaxParts limits the key ranges that one Survey cuts a result into.
const MaxParts = 1024

// A Measure says what the parts of a Survey have equal shares of. Equal numbers of series seldom take equally
// long: the order begins with the metric's name, and one metric can have 30 times the bytes of another.
type Measure string

// The measures.
const (
	BySeries Measure = "series"
	// ByBytes suits parts that are each bound by a link.
	ByBytes Measure = "bytes"
	// ByWork suits parts that are bound by cores. A sample costs them about half as much as a byte.
	ByWork Measure = "work"
)

// A Survey describes a result from a sample of its series.
type Survey struct {
	Cluster string `json:"cluster"`
	// Series is an estimate, unless Exact is set.
	Series int64 `json:"series"`
	Exact  bool  `json:"exact"`
	// Separable says that a thinned export is a fair sample of the result, as it is unless a query combines series.
	Separable bool `json:"separable,omitempty"`
	// Borders holds the last series of each part but the last. They are series
	// of the result, unless it is empty, and repeat if it has too few.
	Borders []series.Key `json:"borders"`
	// Shards lists the shards that were sampled.
	Shards []int `json:"shards"`
	// ShardCount is a MissingShard's, for those.
	ShardCount int `json:"shard_count,omitempty"`
	// SeriesOnShards is the part of Series that lies on those.
	SeriesOnShards int64 `json:"series_on_shards"`
}

// WriteJSON writes s one border at a time, since a thousand long ones take far more memory as text than as keys.
func (s Survey) WriteJSON(w io.Writer) error {
	borders := s.Borders
	s.Borders = []series.Key{}
	text, _ := json.Marshal(s) // a survey always marshals
	const list = `"borders":[` // no string can hold this, as its quotes would be escaped
	head, tail, _ := bytes.Cut(text, []byte(list))
	text = slices.Concat(head, []byte(list))
	for i, border := range borders {
		if i > 0 {
			text = append(text, ',')
		}
		if _, err := w.Write(border.AppendJSON(text)); err != nil {
			return err
		}
		text = nil
	}
	_, err := w.Write(slices.Concat(text, tail, []byte("\n")))
	return err
}

// CheckBorders reports why borders do not cut a result into that many parts.
func CheckBorders(borders []series.Key, parts int) error {
	empty := slices.ContainsFunc(borders, func(k series.Key) bool { return len(k) == 0 })
	sorted := slices.IsSortedFunc(borders, func(a, b series.Key) int { return bytes.Compare(a, b) })
	if len(borders) != parts-1 || empty || !sorted {
		return fmt.Errorf("the borders are not %d series in order", parts-1)
	}
	return nil
}
