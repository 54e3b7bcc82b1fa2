package wire

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// LineSamples is the most samples on one line.
const LineSamples = 65536

// Totals are what a trailer counts.
type Totals struct {
	Series   int64  `json:"series"`
	Samples  int64  `json:"samples"`
	Checksum string `json:"checksum"`
}

// A Trailer ends a whole response.
type Trailer struct {
	Status string `json:"status"`
	Totals
	Missing []Gap `json:"missing_shards"`
}

// A Position is a place in the order of a result. The zero value is its start.
type Position struct {
	After     Labels `json:"after,omitempty"`
	AfterTime *int64 `json:"after_time,omitempty"`
}

// Passed returns the time up to which a series' samples lie at or before the position.
func (p Position) Passed(labels Labels) int64 {
	switch order := labels.Compare(p.After); {
	case order > 0 || p.After == nil:
		return math.MinInt64
	case order == 0 && p.AfterTime != nil:
		return *p.AfterTime
	}
	return math.MaxInt64
}

// A Gap names a shard that is missing after a position.
type Gap struct {
	Shard      int `json:"shard"`
	ShardCount int `json:"shard_count,omitempty"` // 0 is that with which the cluster began
	Position
}

// A Failure is an explicit error.
type Failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Shards  []int  `json:"shards,omitempty"`
}

// A Line of ndjson is one of a series, a trailer and a failure.
type Line struct {
	Series  *Series
	Trailer *Trailer
	Failure *Failure
}

// ParseLine reads a line, which must be strict JSON.
func ParseLine(text []byte) (Line, error) {
	var object struct {
		Metric             Labels
		Timestamps, Values json.RawMessage
		Stale              []int64
		Trailer            *Trailer
		Error              *Failure
	}
	if err := json.Unmarshal(text, &object); err != nil {
		return Line{}, err
	}
	if object.Trailer != nil || object.Error != nil {
		return Line{Trailer: object.Trailer, Failure: object.Error}, nil
	}
	times, values := elements(object.Timestamps), elements(object.Values)
	if object.Metric == nil || len(times) == 0 || len(times) != len(values) || len(times) > LineSamples {
		return Line{}, fmt.Errorf("a line has %d labels, %d timestamps and %d values", len(object.Metric), len(times), len(values))
	}
	samples := make([]Sample, len(times))
	for i := range samples {
		var badTime, badValue error
		samples[i].Time, badTime = strconv.ParseInt(string(times[i]), 10, 64)
		samples[i].Bits, badValue = parseValue(values[i])
		if badTime != nil || badValue != nil {
			return Line{}, errors.Join(badTime, badValue)
		}
	}
	for _, time := range object.Stale {
		i, found := slices.BinarySearchFunc(samples, time, func(s Sample, t int64) int { return cmp.Compare(s.Time, t) })
		if !found || samples[i].Bits != NaN {
			return Line{}, fmt.Errorf("the stale time %d has no NaN", time)
		}
		samples[i].Bits = Stale
	}
	return Line{Series: &Series{object.Metric, samples}}, nil
}

// elements splits a JSON array of scalars.
func elements(array []byte) [][]byte {
	if len(array) <= len("[]") || array[0] != '[' {
		return nil
	}
	return bytes.Split(array[1:len(array)-1], []byte(","))
}

func parseValue(text []byte) (uint64, error) {
	switch string(text) {
	case `"NaN"`:
		return NaN, nil
	case `"+Inf"`:
		return math.Float64bits(math.Inf(1)), nil
	case `"-Inf"`:
		return math.Float64bits(math.Inf(-1)), nil
	}
	value, err := strconv.ParseFloat(string(text), 64)
	return math.Float64bits(value), err
}
