package fetch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// SeriesPath lists label sets.
const SeriesPath = "/api/v1/series"

// List passes on the items of one of Prometheus's lists, until yield has had enough.
func List[T any](ctx context.Context, c *Client, request Request, yield func(T) bool) error {
	response, err := c.Do(ctx, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readList(response.Body, yield)
}

// ListSeries is List for the labels of the series that have a sample in query's range.
func (c *Client) ListSeries(ctx context.Context, query Query, yield func(map[string]string) bool) error {
	form := url.Values{"match[]": query.Match, "start": {seconds(query.Start)}, "end": {seconds(query.End)}}
	return List(ctx, c, Form(SeriesPath, form), yield)
}

// readList passes on the items of Prometheus's JSON envelope as they come.
// It returns nil if the envelope reports success, or if yield has had enough.
func readList[T any](body io.Reader, yield func(T) bool) error {
	var status string
	var failure *fault.Error
	decoder := json.NewDecoder(body)
	err := expect(decoder, '{')
	for err == nil && decoder.More() {
		var field json.Token
		if field, err = decoder.Token(); err != nil {
			break
		}
		switch field {
		case "data":
			for err = expect(decoder, '['); err == nil && decoder.More(); {
				var item T
				if err = decoder.Decode(&item); err == nil && !yield(item) {
					return nil
				}
			}
			if err == nil {
				err = expect(decoder, ']')
			}
		case "status":
			err = decoder.Decode(&status)
		case "fault":
			err = decoder.Decode(&failure)
		default:
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	if err == nil {
		err = expect(decoder, '}')
	}
	switch {
	case failure != nil:
		return failure
	case err == nil && status == "success":
		return nil
	case err == nil:
		err = errors.New("the server did not report success")
	}
	return fmt.Errorf("the list is incomplete: %w", err)
}

func expect(decoder *json.Decoder, want json.Delim) error {
	token, err := decoder.Token()
	if err == nil && token != want {
		return fmt.Errorf("the response has %.32v in place of %v", token, want)
	}
	return err
}
