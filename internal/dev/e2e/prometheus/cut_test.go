package prometheus_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Prometheus's formats have no room for a trailer, so HTTP itself must show that an answer is not whole.
func TestAnAnswerWithoutATrailerFailsVisiblyWhenItsServerEnds(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--synthetic-series", "1000000000", "--shards", "1", "--leaves", "1", "--mids", "0")
	const formType = "application/x-www-form-urlencoded"
	form := func(name string) []byte {
		return []byte(url.Values{name: {"grid_voltage_volts"}, "start": {"1798934400"}, "end": {"1798938000"}}.Encode())
	}
	read, err := (&prompb.ReadRequest{
		Queries: []*prompb.Query{{
			StartTimestampMs: 1798934400_000, EndTimestampMs: 1798938000_000,
			Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "grid_voltage_volts"}},
		}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	for _, request := range []struct {
		path, contentType string
		body              []byte
	}{
		{"/api/v1/query_range?step=60", formType, form("query")},
		{"/api/v1/series", formType, form("match[]")},
		{"/api/v1/read", "application/x-protobuf", snappy.Encode(nil, read)},
	} {
		response, err := c.HTTP.Post(c.URL+request.path, request.contentType, bytes.NewReader(request.body))
		if err != nil {
			t.Fatal(err)
		}
		var answer bytes.Buffer
		if _, err := io.CopyN(&answer, response.Body, 64<<10); err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s, %v: %.200s", request.path, response.Status, err, &answer)
		}
		c.Kill("root-0")
		_, err = answer.ReadFrom(response.Body)
		if response.Body.Close(); err == nil || json.Valid(answer.Bytes()) {
			t.Errorf("%s: an answer that was cut after %d bytes looks whole", request.path, answer.Len())
		}
		c.Start("root-0")
		c.AwaitReady("root-0")
	}
}
