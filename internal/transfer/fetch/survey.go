package fetch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"kestrelgrid.example/sluice/internal/format/result"
)

// Survey asks how many series query has, and where to cut it into parts of equal size.
func (c *Client) Survey(ctx context.Context, query Query, parts int) (result.Survey, error) {
	values := query.values()
	values.Set("parts", strconv.Itoa(parts))
	for attempts := c.newAttempts(0); ; {
		body, err := c.post(ctx, attempts, Form("/api/v1/export/survey", values))
		if err != nil {
			if err := attempts.failed(ctx, err); err != nil {
				return result.Survey{}, err
			}
			continue
		}
		attempts.succeeded()
		var survey result.Survey
		if err := json.Unmarshal(body, &survey); err != nil {
			return result.Survey{}, fmt.Errorf("reading the survey: %w", err)
		}
		return survey, result.CheckBorders(survey.Borders, parts)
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
