package prom

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/promtest"
)

// An endingContext is cancelled by a certain look at it.
type endingContext struct {
	context.Context
	cancel        func()
	looks, endsAt int
}

func (c *endingContext) Err() error {
	if c.looks++; c.looks == c.endsAt {
		c.cancel()
	}
	return c.Context.Err()
}

func TestSortingAnAnswerCanBeCancelled(t *testing.T) {
	const series = 5000
	f := newIdleFixture(t)
	for i := range series {
		f.hold(promtest.Key(i*7919%series), promtest.Minutes(1, i))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	queries := &endingContext{Context: ctx, cancel: cancel, endsAt: series}
	f.queries = queries
	response, query := httptest.NewRecorder(), url.QueryEscape(`sort_by_label(volts, "id")`)
	f.mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/api/v1/query?query="+query, nil))
	if body := response.Body.String(); !strings.HasPrefix(body, `{"status":"error"`) {
		t.Errorf("got %d %.100s", response.Code, body)
	}
	if queries.looks > 3*series { // a whole sort takes over 12 comparisons for each series
		t.Errorf("the sort went on for %d comparisons", queries.looks)
	}
}
