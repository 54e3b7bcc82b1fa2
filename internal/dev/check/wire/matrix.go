package wire

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
)

// ReadMatrix reads the answer of /api/v1/query_range. The failure is nil if the answer's status is success.
// A late failure ends the JSON and cuts the connection, so it comes with an error.
func ReadMatrix(body io.Reader) ([]Series, *Failure, error) {
	var answer struct {
		Status, ErrorType, Error string
		Fault                    *Failure
		Data                     struct {
			Result []struct {
				Metric Labels
				Values []matrixPoint
			}
		}
	}
	text, err := io.ReadAll(body)
	if err != nil {
		if json.Unmarshal(text, &answer) == nil && answer.Status == "error" {
			return nil, answer.Fault, err
		}
		return nil, nil, err
	}
	if err := json.Unmarshal(text, &answer); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if answer.Status != "success" {
		return nil, &Failure{Code: answer.ErrorType, Message: answer.Error}, nil
	}
	series := make([]Series, len(answer.Data.Result))
	for i, s := range answer.Data.Result {
		if s.Metric == nil || len(s.Values) == 0 {
			return nil, nil, fmt.Errorf("%w: series %d lacks its labels or its points", ErrMalformed, i)
		}
		series[i].Labels = s.Metric
		for _, p := range s.Values {
			series[i].Samples = append(series[i].Samples, Sample(p))
		}
	}
	return series, nil, nil
}

// ErrMalformed means that an answer ended in good order, and is not what the manual describes.
var ErrMalformed = errors.New("malformed")

// A matrixPoint is written as [seconds, "value"].
type matrixPoint Sample

func (p *matrixPoint) UnmarshalJSON(text []byte) error {
	pair := elements(text)
	if len(pair) != 2 {
		return fmt.Errorf("%s is no point", text)
	}
	seconds, badTime := strconv.ParseFloat(string(pair[0]), 64)
	quoted, notText := strconv.Unquote(string(pair[1]))
	value, badValue := strconv.ParseFloat(quoted, 64)
	p.Time, p.Bits = int64(math.Round(seconds*1000)), math.Float64bits(value)
	return errors.Join(badTime, notText, badValue)
}
