package fetch

import (
	"context"
	"encoding/json"
	"maps"
	"net/url"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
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
	return c.tellAny(ctx, Form(result.JobPath, url.Values{"job": {string(text)}}))
}

// ReportDaily tells one server that a job has exported so many days of a time zone, of which query is the last.
func (c *Client) ReportDaily(ctx context.Context, query Query, zone string, days int, name string) error {
	values := query.values()
	maps.Copy(values, url.Values{"date_tz": {zone}, "days": {strconv.Itoa(days)}, "name": {name}})
	return c.tellAny(ctx, Form(result.DailyPath, values))
}

func (c *Client) tellAny(ctx context.Context, request Request) (err error) {
	for _, i := range c.order(0) {
		if err = c.tell(ctx, c.config.Servers[i], request); err == nil || fault.Is(err, fault.BadRequest) { // any other would refuse it too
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
