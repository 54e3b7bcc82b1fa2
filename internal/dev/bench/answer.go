package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/klauspost/compress/gzip"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An answer is the decoded reply to a question, in the order of its keys.
type answer []answerElement

// An answerElement is a series with its points, or an item of a list. A label's name or value stands as its plain text.
type answerElement struct {
	key    series.Key
	points chunk.Samples
}

func (a answer) sort() {
	slices.SortStableFunc(a, func(x, y answerElement) int { return bytes.Compare(x.key, y.key) })
}

// decodeAnswer reads any successful reply of Prometheus's API that a question can get.
func decodeAnswer(body []byte, isGzipped bool) (answer, error) {
	if isGzipped {
		reader, err := gzip.NewReader(bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		if body, err = io.ReadAll(reader); err != nil {
			return nil, err
		}
	}
	var reply struct {
		Status, Error string
		IsPartial     bool
		Data          answer
	}
	if err := json.Unmarshal(body, &reply); err != nil || reply.Status != "success" || reply.IsPartial {
		return nil, errors.Join(err, fmt.Errorf("no whole answer: %.200q", body))
	}
	reply.Data.sort()
	return reply.Data, nil
}

// UnmarshalJSON reads a list, or a query's result.
func (a *answer) UnmarshalJSON(data []byte) error {
	elements := (*[]answerElement)(a)
	if data[0] == '[' {
		return json.Unmarshal(data, elements)
	}
	return json.Unmarshal(data, &struct{ Result *[]answerElement }{elements})
}

// UnmarshalJSON reads a text, a set of labels, or a series of a vector or a matrix.
func (e *answerElement) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		e.key = bytes.Clone(data[1 : len(data)-1]) // no generated text needs escaping
		return nil
	}
	if !bytes.HasPrefix(data, []byte(`{"metric":`)) {
		return e.key.UnmarshalJSON(data)
	}
	var s struct {
		Metric        series.Key
		Value, Values json.RawMessage
	}
	if err := json.Unmarshal(data, &s); err != nil {
		return err
	}
	e.key = s.Metric
	numbers := bytes.FieldsFunc(append(s.Values, s.Value...), func(r rune) bool { return r == '[' || r == ']' || r == ',' || r == '"' })
	for point := range slices.Chunk(numbers, 2) {
		seconds, timeErr := strconv.ParseFloat(string(point[0]), 64)
		value, valueErr := strconv.ParseFloat(string(point[len(point)-1]), 64)
		if err := errors.Join(timeErr, valueErr); err != nil {
			return err
		}
		e.points.Append(int64(math.Round(seconds*1000)), value)
	}
	return nil
}

// size counts the points, or the items of a list.
func (a answer) size() (n int) {
	for _, e := range a {
		n += max(e.points.Len(), 1)
	}
	return n
}

// equals reports whether two answers are the same, to the last bit.
func (a answer) equals(b answer) bool {
	return slices.EqualFunc(a, b, func(x, y answerElement) bool {
		return bytes.Equal(x.key, y.key) && slices.Equal(x.points.Times, y.points.Times) &&
			slices.EqualFunc(x.points.Values, y.points.Values, func(v, w float64) bool { return series.Bits(v) == series.Bits(w) })
	})
}

// peerRounding covers the digits that VictoriaMetrics drops from long floats.
const peerRounding = 1e-9

// differences counts the points or items in which a peer's answer differs from the right one by more than a share.
// It may keep the name of a metric that PromQL drops.
func (a answer) differences(right answer, share float64) int {
	byKey := make(map[string]chunk.Samples, len(a))
	for _, e := range a {
		byKey[string(e.key)] = e.points
		if bytes.HasPrefix(e.key, []byte("__name__\x00")) {
			_, nameless := e.key.CutLabel()
			byKey[string(nameless)] = e.points
		}
	}
	agreeing := 0
	for _, e := range right {
		got, found := byKey[string(e.key)]
		if found && e.points.Len() == 0 {
			agreeing++
		}
		for i, want := range e.points.Values {
			at, found := slices.BinarySearch(got.Times, e.points.Times[i])
			if found && math.Abs(got.Values[at]-want) <= max(share, peerRounding)*math.Abs(want) {
				agreeing++
			}
		}
	}
	return max(a.size(), right.size()) - agreeing
}
