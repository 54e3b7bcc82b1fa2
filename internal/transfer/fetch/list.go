package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// SeriesPath lists label sets.
const SeriesPath = "/api/v1/series"

// An Item is a name, a value, or a label set.
type Item interface{ string | map[string]string }

// List passes on the items of one of Prometheus's lists, until yield has had enough. If an answer breaks off,
// it asks again, and skips the items up to the last that it has passed on.
func List[T Item](ctx context.Context, c *Client, request Request, yield func(T) bool) error {
	var last series.Key
	var queryID string
	a := c.newAttempts(0)
	send := func(ctx context.Context) (*http.Response, error) {
		r, err := c.newRequest(ctx, a.server(), request)
		if err != nil {
			return nil, err
		}
		if queryID != "" {
			r.Header.Set(result.ContinuesHeader, queryID)
		}
		response, err := c.roundTrip(r)
		if err == nil {
			queryID = response.Header.Get(result.QueryHeader)
		}
		return response, err
	}
	read := func(body io.Reader) error {
		after := last
		return readList(body, c.Warn, func(item T) bool {
			key := keyOf(item)
			if after != nil && bytes.Compare(key, after) <= 0 {
				return true
			}
			last = key
			return yield(item)
		})
	}
	return a.repeat(ctx, func() error { return a.readFrom(ctx, send, read) })
}

// keyOf returns what a list is sorted by.
func keyOf[T Item](item T) (key series.Key) {
	switch item := any(item).(type) {
	case string:
		key = series.AppendField(key, item)
	case map[string]string:
		for _, name := range slices.Sorted(maps.Keys(item)) {
			key = series.AppendField(series.AppendField(key, name), item[name])
		}
	}
	return key
}

// ListSeries is List for the labels of the series that have a sample in query's range.
func (c *Client) ListSeries(ctx context.Context, query Query, yield func(map[string]string) bool) error {
	form := url.Values{"match[]": query.Match, "start": {seconds(query.Start)}, "end": {seconds(query.End)}}
	return List(ctx, c, Form(SeriesPath, form), yield)
}

// readList passes on the items of Prometheus's JSON envelope as they come.
// It returns nil if the envelope reports success, or if yield has had enough.
func readList[T any](body io.Reader, warn func([]string), yield func(T) bool) error {
	var status string
	var failure *fault.Error
	errEnough, decoder := errors.New("enough"), json.NewDecoder(body)
	err := readObject(decoder, map[string]func() error{
		"status": func() error { return decoder.Decode(&status) },
		"fault":  func() error { return decoder.Decode(&failure) },
		"warnings": func() error {
			var warnings []string
			err := decoder.Decode(&warnings)
			warn(slices.DeleteFunc(warnings, func(w string) bool { return !result.NamesLoss(w) }))
			return err
		},
		"data": func() error {
			return readArray(decoder, func() error {
				var item T
				err := decoder.Decode(&item)
				if err == nil && !yield(item) {
					return errEnough
				}
				return err
			})
		},
	})
	switch {
	case errors.Is(err, errEnough):
		return nil
	case failure != nil:
		return failure
	case err == nil && status == "success":
		return nil
	case err == nil:
		err = errors.New("the server did not report success")
	}
	return fmt.Errorf("the list is incomplete: %w", err)
}
