package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// Survey asks how many series query has, and where to cut it into parts that have about as many each.
func (c *Client) Survey(ctx context.Context, query Query, parts int) (result.Survey, error) {
	return c.SurveyBy(ctx, query, parts, result.BySeries)
}

// SurveyBy is Survey, for parts that are equal by the given measure.
func (c *Client) SurveyBy(ctx context.Context, query Query, parts int, by result.Measure) (result.Survey, error) {
	values := query.values()
	values.Set("by", string(by))
	values.Set("parts", strconv.Itoa(parts))
	for attempts := c.newAttempts(0); ; {
		body, err := c.post(ctx, attempts, Form("/api/v1/export/survey", values))
		var answer struct {
			result.Survey
			Error *fault.Error `json:"error"` // after heartbeats, the status cannot tell of it
		}
		if err == nil && json.Unmarshal(body, &answer) != nil {
			err = fault.New(fault.Unavailable, "the survey was cut, or is no survey: %.80q", bytes.TrimSpace(body))
		}
		if answer.Error != nil {
			err = answer.Error
		}
		if err == nil {
			attempts.succeeded()
			return answer.Survey, result.CheckBorders(answer.Borders, parts)
		}
		if err := attempts.failed(ctx, err); err != nil {
			return result.Survey{}, err
		}
	}
}

// post makes one attempt at a request with heartbeats and a short answer.
func (c *Client) post(ctx context.Context, attempts *attempts, request Request) ([]byte, error) {
	const maxAnswer = 256 << 20
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watchdog watchdog
	go watchdog.watch(ctx, attempts.silenceLimit(), cancel)
	response, err := watchdog.send(ctx, c, attempts.server(), request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return nil, connectionError(err)
	}
	return body, nil
}
