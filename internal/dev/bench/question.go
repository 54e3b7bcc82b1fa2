package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A question is a request to Prometheus's API, whose answer the benchmark can compute itself.
type question struct {
	// content is stream.Samples for a PromQL query, or else what is listed.
	content stream.Content
	// text is the query, or the list's selector if it has one.
	text  string
	label string // whose values are listed
	// A query without a step is an instant query at end.
	start, end, step int64
	// devices bounds those whose series it can select, which spares the reference a search of all.
	devices deviceRange
	// isUncached keeps the answer from a cache: a peer's by a parameter, and Sluice's by a comment that no other query has.
	isUncached bool
	// nonce, unless it is zero, gives each selector a matcher that all series pass. No cache knows such a question.
	nonce uint64
	// dialect is by what share a peer's values may differ, where its language defines the query otherwise.
	dialect float64
}

// A deviceRange has the devices from one up to, but without, another.
type deviceRange struct{ from, to int64 }

func (d *dataset) allDevices() deviceRange { return deviceRange{0, d.fleet.Devices()} }

// target returns the path and the parameters.
func (q *question) target() string {
	seconds := func(ms int64) string { return strconv.FormatFloat(float64(ms)/1000, 'f', -1, 64) }
	span, text := "?start="+seconds(q.start)+"&end="+seconds(q.end), url.QueryEscape(q.text)
	if q.content != stream.Samples && text != "" {
		span += "&match%5B%5D=" + text
	}
	if q.nonce != 0 {
		text = url.QueryEscape(strings.ReplaceAll(q.text, "{", fmt.Sprintf(`{nonce!="%d",`, q.nonce)))
	}
	if q.isUncached {
		text += url.QueryEscape(fmt.Sprint(" #", rand.Uint64())) + "&nocache=1"
	}
	switch {
	case q.content == stream.Keys:
		return "/api/v1/series" + span
	case q.content == stream.LabelNames:
		return "/api/v1/labels" + span
	case q.content == stream.LabelValues:
		return "/api/v1/label/" + q.label + "/values" + span
	case q.step == 0:
		return "/api/v1/query?time=" + seconds(q.end) + "&query=" + text
	default:
		return "/api/v1/query_range" + span + "&step=" + seconds(q.step) + "&query=" + text
	}
}

func (q *question) String() string {
	text, _ := url.QueryUnescape(q.target()) // which has escaped it
	return text
}

// answer computes the right answer to q from d, all of whose series have samples from d.start to d.end.
func (d *dataset) answer(ctx context.Context, q *question) (answer, error) {
	if q.content != stream.Samples {
		return d.list(q)
	}
	req := stream.Query{PromQL: q.text, Step: q.step, Request: stream.Request{Start: q.start, End: q.end}}
	if q.step == 0 {
		req.Start = q.end
	}
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		return nil, err
	}
	result := plan.OpenAlone(ctx, req.Request, func(raw stream.Request) stream.Source {
		filter, _ := selector.Compile(raw.Selectors) // the parser has compiled them before
		return &datasetScan{cursor: d.cursor(), req: raw, numbers: d.find(filter, q.devices)}
	})
	defer result.Close()
	var (
		a       answer
		decoder chunk.Decoder
	)
	for {
		record, err := result.Next()
		if errors.Is(err, io.EOF) {
			return a, nil
		} else if err != nil {
			return nil, fmt.Errorf("the reference for %s: %w", q, err)
		}
		if record.Kind() != stream.Piece {
			continue
		}
		points, err := record.Samples(&decoder)
		if err != nil {
			return nil, err
		}
		if len(a) == 0 || !bytes.Equal(a[len(a)-1].key, record.Key()) {
			a = append(a, answerElement{key: bytes.Clone(record.Key())})
		}
		for i, t := range points.Times {
			a[len(a)-1].points.Append(t, points.Values[i])
		}
	}
}

// find returns the numbers of the devices' series that filter picks, in order.
func (d *dataset) find(filter selector.Filter, devices deviceRange) (numbers []int64) {
	for n, key := range d.fleet.Keys(devices.from, devices.to, d.source) {
		if filter.Matches(key) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// list answers a question for series, label names or label values. Its range must be longer than a series' gaps.
func (d *dataset) list(q *question) (a answer, _ error) {
	match := d.all()
	if q.text != "" {
		match = []string{q.text}
	}
	filter, err := compile(match)
	if err != nil {
		return nil, err
	}
	listed := make(map[string]bool)
	add := func(text []byte) {
		if !listed[string(text)] {
			listed[string(text)], a = true, append(a, answerElement{key: bytes.Clone(text)})
		}
	}
	for _, key := range d.fleet.Keys(q.devices.from, q.devices.to, d.source) {
		switch {
		case !filter.Matches(key):
		case q.content == stream.Keys:
			add(key)
		case q.content == stream.LabelValues:
			add(key.Get(q.label))
		default:
			for name := range key.All() {
				add(name)
			}
		}
	}
	a.sort()
	return a, nil
}

// A datasetScan yields the written samples of some series. It ignores the request's cursor.
type datasetScan struct {
	*cursor
	req     stream.Request
	numbers []int64 // of the series that are yet to begin
	rest    chunk.Samples
	encoder chunk.Encoder
}

func (s *datasetScan) Next() (stream.Record, error) {
	for ; s.rest.Len() == 0; s.numbers = s.numbers[1:] {
		if len(s.numbers) == 0 {
			return nil, io.EOF
		}
		s.key(s.numbers[0])
		s.rest = s.samples(s.numbers[0], max(s.req.Start, s.start), min(s.req.End, s.end))
	}
	var run chunk.Samples
	run, s.rest = s.rest.Cut()
	return stream.AppendPiece(nil, s.keyBuffer, run.Summarize(), s.encoder.Append(nil, run)), nil
}

func (*datasetScan) Close() {}
