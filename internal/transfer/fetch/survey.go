package fetch

import (
	"context"
	"strconv"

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
	var survey result.Survey
	if err := c.ask(ctx, 0, query.form("/api/v1/export/survey", values), &survey); err != nil {
		return result.Survey{}, err
	}
	return survey, result.CheckBorders(survey.Borders, parts)
}

// ask posts request until a server has answered it in JSON, or has failed it for good. It begins at the lane-th.
func (c *Client) ask(ctx context.Context, lane int, request Request, answer any) error {
	attempts := c.newAttempts(lane)
	attempts.shardCount = request.Header.Get(result.ShardCountHeader)
	return attempts.repeat(ctx, func() error { return attempts.post(ctx, request, answer) })
}

// post is Client.post for the present server.
func (a *attempts) post(ctx context.Context, request Request, answer any) error {
	return a.client.post(ctx, a.server(), a.silenceLimit(), request, answer)
}
