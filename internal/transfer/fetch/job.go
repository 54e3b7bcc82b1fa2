package fetch

import (
	"context"
	"encoding/json"
	"net/url"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

// reportLimit is how long a server gets to take a report.
const reportLimit = 2 * time.Second

// Report tells one server how a job has ended. It tries each once, so that a job whose servers are gone still ends.
func (c *Client) Report(ctx context.Context, job result.Job) error {
	text, err := json.Marshal(job)
	if err != nil {
		return err
	}
	request := Form(result.JobPath, url.Values{"job": {string(text)}})
	for i := range c.config.Servers {
		if err = c.tell(ctx, c.newAttempts(i).server(), request); err == nil {
			break
		}
	}
	return err
}

func (c *Client) tell(ctx context.Context, server string, request Request) error {
	ctx, cancel := context.WithTimeoutCause(ctx, reportLimit, silence(reportLimit))
	defer cancel()
	response, err := c.send(ctx, server, request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
