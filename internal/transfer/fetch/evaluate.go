package fetch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// An Element is one series of a PromQL answer. A scalar or a string is one without labels.
type Element struct {
	Labels map[string]string
	Points []Point
}

// A Point has its value as the server has written it, which is a number unless the query gives a string.
type Point struct {
	Time  int64
	Value string
}

// An Evaluation is what a PromQL answer says beside its series.
type Evaluation struct {
	Warnings, Infos []string
}

// IsPartial reports whether some shards are missing or unconfirmed. It goes by the body, since proxies drop HTTP trailers.
func (e Evaluation) IsPartial() bool { return slices.ContainsFunc(e.Warnings, result.SaysPartial) }

// Evaluate sends a request for /api/v1/query or /api/v1/query_range, and passes the answer's series to yield as they come.
// Their points are valid during the call. If verbatim is set, it gets the answer's JSON instead.
//
// Such an answer cannot be resumed. So Evaluate tries other servers only until it has passed something on.
func (c *Client) Evaluate(ctx context.Context, request Request, verbatim io.Writer, yield func(Element) error) (e Evaluation, err error) {
	a := c.newAttempts(0)
	var final error
	err = a.repeat(ctx, func() error {
		// No status comes until the query has ended, however long that takes. Pings show that the server is alive.
		response, err := a.exchange(ctx, math.MaxInt64, func(ctx context.Context) (*http.Response, error) { return c.send(ctx, a.server(), request) })
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reader := answerReader{yield: yield}
		body := io.Reader(response.Body)
		if verbatim != nil {
			body, reader = io.TeeReader(body, verbatim), answerReader{hasBegun: true}
		}
		if e, final = reader.read(body); final == nil {
			_, final = io.Copy(io.Discard, body) // so that verbatim gets all of it
		} else if !reader.hasBegun {
			return brokenAnswerError{final}
		}
		return nil
	})
	return e, cmp.Or(err, final)
}

// An answerReader reads Prometheus's JSON for a query, and holds one series at a time. Without a yield it only checks the answer.
type answerReader struct {
	yield    func(Element) error
	hasBegun bool

	decoder    *json.Decoder
	resultType string
	points     []Point
	// yieldErr is the error of yield, which is not the answer's fault.
	yieldErr error
}

func (r *answerReader) read(body io.Reader) (e Evaluation, _ error) {
	var status string
	var failure *fault.Error
	r.decoder = json.NewDecoder(body)
	into := func(v any) func() error { return func() error { return r.decoder.Decode(v) } }
	err := readObject(r.decoder, map[string]func() error{
		"status": into(&status), "fault": into(&failure), "warnings": into(&e.Warnings), "infos": into(&e.Infos),
		"data": func() error {
			return readObject(r.decoder, map[string]func() error{"resultType": into(&r.resultType), "result": r.readResult})
		},
	})
	switch {
	case r.yieldErr != nil:
		return e, r.yieldErr
	case failure != nil:
		return e, failure
	case err == nil && status == "success":
		return e, nil
	case err == nil:
		err = errors.New("the server did not report success")
	}
	return e, fmt.Errorf("the answer is incomplete: %w", err)
}

func (r *answerReader) readResult() error {
	if r.resultType == "scalar" || r.resultType == "string" {
		var seconds float64
		var value string
		if err := r.decoder.Decode(&[]any{&seconds, &value}); err != nil {
			return err
		}
		return r.pass(Element{Points: []Point{{millisOf(seconds), value}}})
	}
	var element struct {
		Metric        map[string]string
		Value, Values json.RawMessage
	}
	return readArray(r.decoder, func() (err error) {
		element.Metric, element.Value, element.Values = nil, element.Value[:0], element.Values[:0]
		if err := r.decoder.Decode(&element); err != nil || r.yield == nil {
			return err
		}
		if r.points, err = appendPoints(r.points[:0], string(element.Value)+string(element.Values)); err != nil {
			return err
		}
		return r.pass(Element{element.Metric, r.points})
	})
}

func (r *answerReader) pass(element Element) error {
	if r.hasBegun = true; r.yield != nil {
		r.yieldErr = r.yield(element)
	}
	return r.yieldErr
}

// appendPoints reads one pair like [1.5,"2"], or a list of those. It is valid JSON, and no number has a comma or a bracket in it.
func appendPoints(points []Point, text string) ([]Point, error) {
	for pair := range strings.SplitSeq(text, "]") {
		if pair = strings.TrimLeft(pair, "[, \n"); pair == "" {
			continue
		}
		when, value, _ := strings.Cut(pair, ",")
		seconds, err := strconv.ParseFloat(when, 64)
		if value = strings.Trim(value, `" `); err != nil || value == "" {
			return nil, fmt.Errorf("%.64q is no point", pair)
		}
		points = append(points, Point{millisOf(seconds), value})
	}
	return points, nil
}

func millisOf(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }
