package ndjson

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// MaxLineBytes limits a line. The longest that an Encoder writes is under 4 MiB,
// but a trailer names a series for each missing shard.
const MaxLineBytes = 64 << 20

// A Reader reads what an Encoder wrote, followed by a trailer.
type Reader struct {
	lines    *bufio.Scanner
	number   int
	line     line
	samples  chunk.Samples
	trailer  *result.Trailer
	computed string

	// Foreign accepts what other programs write, such as VictoriaMetrics: no trailer,
	// times in any order, and null for a value that is absent.
	Foreign bool
	// Absent counts those nulls.
	Absent int64
}

// line leaves its arrays as text, which strconv reads faster than reflection does.
type line struct {
	Metric     series.Key      `json:"metric"`
	Timestamps json.RawMessage `json:"timestamps"`
	Values     json.RawMessage `json:"values"`
	Stale      []int64         `json:"stale"`
	Computed   string          `json:"computed"`
	result.Ending
}

// NewReader returns a Reader of r.
func NewReader(r io.Reader) *Reader {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 256<<10), MaxLineBytes)
	return &Reader{lines: lines}
}

// Next returns the next line's samples, which are valid until the next call.
// It returns io.EOF only after a trailer.
func (r *Reader) Next() (series.Key, chunk.Samples, error) {
	for r.lines.Scan() {
		r.number++
		if len(bytes.TrimSpace(r.lines.Bytes())) == 0 {
			continue
		}
		if err := r.parse(r.lines.Bytes()); err != nil {
			// A failed read leaves half a line.
			return nil, chunk.Samples{}, fmt.Errorf("line %d: %w", r.number, cmp.Or(r.lines.Err(), err))
		}
		if r.trailer == nil {
			return r.line.Metric, r.samples, nil
		}
	}
	if err := r.lines.Err(); err != nil {
		return nil, chunk.Samples{}, fmt.Errorf("line %d: %w", r.number+1, err)
	}
	if r.trailer == nil && !r.Foreign {
		return nil, chunk.Samples{}, fmt.Errorf("no trailer after line %d, so the export is not whole: %w",
			r.number, io.ErrUnexpectedEOF)
	}
	return nil, chunk.Samples{}, io.EOF
}

// Line returns the number of the line that Next read last.
func (r *Reader) Line() int64 { return int64(r.number) }

// Computed returns the first word of result.Computed that a line so far has had.
func (r *Reader) Computed() string { return r.computed }

// HasTrailer is false if Next has returned io.EOF without one, as Foreign allows.
func (r *Reader) HasTrailer() bool { return r.trailer != nil }

// Trailer returns the trailer, once Next has returned io.EOF.
func (r *Reader) Trailer() result.Trailer { return *r.trailer }

func (r *Reader) parse(text []byte) error {
	if r.trailer != nil {
		return errors.New("data follows the trailer")
	}
	r.line = line{Timestamps: r.line.Timestamps[:0], Values: r.line.Values[:0]}
	switch err := json.Unmarshal(text, &r.line); {
	case err != nil:
		return err
	case r.line.Error != nil:
		return fmt.Errorf("the export failed: %w", r.line.Error)
	case r.line.Trailer != nil:
		r.trailer = r.line.Trailer
		return nil
	case len(r.line.Metric) == 0:
		return errors.New(`"metric" is missing`)
	}
	r.computed = cmp.Or(r.computed, r.line.Computed)
	return r.parseSamples()
}

func (r *Reader) parseSamples() (err error) {
	s := &r.samples
	if s.Times, err = parseArray(s.Times[:0], r.line.Timestamps, parseTime); err != nil {
		return fmt.Errorf("timestamps: %w", err)
	}
	if s.Values, err = parseArray(s.Values[:0], r.line.Values, r.parseValue); err != nil {
		return fmt.Errorf("values: %w", err)
	}
	if len(s.Times) != len(s.Values) {
		return fmt.Errorf("%d timestamps have %d values", len(s.Times), len(s.Values))
	}
	for i := 1; i < s.Len() && !r.Foreign; i++ {
		if s.Times[i] <= s.Times[i-1] {
			return fmt.Errorf("timestamp %d is out of order", s.Times[i])
		}
	}
	for _, t := range r.line.Stale {
		i, found := slices.BinarySearch(s.Times, t)
		if !found || !math.IsNaN(s.Values[i]) {
			return fmt.Errorf("the stale timestamp %d has no NaN", t)
		}
		s.Values[i] = math.Float64frombits(series.StaleNaN)
	}
	if r.Foreign {
		r.dropNulls()
	}
	return nil
}

// nullBits is a NaN that no text gives. It marks a null until dropNulls removes it.
const nullBits = math.MaxUint64

func (r *Reader) dropNulls() {
	all := r.samples
	r.samples.Reset()
	for i, v := range all.Values {
		if math.Float64bits(v) == nullBits {
			r.Absent++
		} else {
			r.samples.Append(all.Times[i], v)
		}
	}
}

// parseArray reads valid JSON that should be a flat array of one or more elements.
func parseArray[T any](dst []T, text []byte, parse func([]byte) (T, bool)) ([]T, error) {
	if len(text) < 2 || text[0] != '[' {
		return dst, errors.New("expected an array")
	}
	for element := range bytes.SplitSeq(text[1:len(text)-1], []byte(",")) {
		value, ok := parse(bytes.TrimSpace(element))
		if !ok {
			return dst, fmt.Errorf("element %d, %.40q, is not valid", len(dst)+1, element)
		}
		dst = append(dst, value)
	}
	return dst, nil
}

func parseTime(text []byte) (int64, bool) {
	t, err := strconv.ParseInt(string(text), 10, 64)
	return t, err == nil && series.MinTime <= t && t <= series.MaxTime
}

func (r *Reader) parseValue(text []byte) (float64, bool) {
	switch string(text) {
	case `"NaN"`:
		return math.Float64frombits(series.PlainNaN), true
	case "null":
		return math.Float64frombits(nullBits), r.Foreign
	case `"+Inf"`, `"Infinity"`:
		return math.Inf(1), true
	case `"-Inf"`, `"-Infinity"`:
		return math.Inf(-1), true
	}
	v, err := strconv.ParseFloat(string(text), 64)
	return v, err == nil
}
