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
	for attempts := c.newAttempts(0); ; {
		var survey result.Survey
		err := c.post(ctx, attempts.server(), attempts.silenceLimit(), Form("/api/v1/export/survey", values), &survey)
		if err == nil {
			attempts.succeeded()
			return survey, result.CheckBorders(survey.Borders, parts)
		}
		if err := attempts.failed(ctx, err); err != nil {
			return result.Survey{}, err
		}
	}
}
