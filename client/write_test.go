package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
)

func connectToCluster(t *testing.T, url string) *client.Client {
	c, err := client.New(client.Config{Servers: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// hourly returns a new series with the value 1 at each hour from the start of 2001.
func hourly(hours int) client.Series {
	s := client.Series{Labels: map[string]string{"__name__": "test_" + rand.Text()}}
	for hour := range hours {
		s.Timestamps = append(s.Timestamps, time.Date(2001, 1, 1, hour, 0, 0, 0, time.UTC).UnixMilli())
		s.Values = append(s.Values, 1)
	}
	return s
}

func countSaved(t *testing.T, c *client.Client, s client.Series) int64 {
	trailer, err := c.Export(t.Context(), client.Query{Match: []string{s.Labels["__name__"]}}, func(client.Series) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return trailer.Samples
}

func TestAWriteGoesOnAfterARefusedSample(t *testing.T) {
	c, s := connectToCluster(t, serverURL), hourly(200_000)
	conflicts := client.Series{Labels: s.Labels, Timestamps: []int64{s.Timestamps[0], s.Timestamps[150_000]}, Values: []float64{2, 2}}
	if err := c.Write(t.Context(), conflicts); err != nil {
		t.Fatal(err)
	}
	refusal, _ := errors.AsType[*client.Error](c.Write(t.Context(), s))
	if refusal == nil || refusal.Code != "bad_request" || !strings.Contains(refusal.Message, "199998 samples saved, 2 refused") ||
		strings.Count(refusal.Message, "another value is already saved") != 2 {
		t.Errorf("the error is %#v", refusal)
	}
	if saved := countSaved(t, c, s); saved != 200_000 {
		t.Errorf("%d samples are saved", saved)
	}
}

func TestAWriteThatStopsCountsWhatItHasNotSent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	failure, ok := errors.AsType[*client.Error](connectToCluster(t, server.URL).Write(t.Context(), hourly(200_000)))
	if !ok {
		t.Fatal("the write has not failed with an Error")
	}
	var sent, unsent int
	_, err := fmt.Sscanf(failure.Message, "0 samples saved, 0 refused, %d unconfirmed and %d not sent", &sent, &unsent)
	if err != nil || unsent == 0 || sent+unsent != 200_000 || failure.Code != "unauthorized" {
		t.Errorf("the error is %#v", failure)
	}
}

func TestABatchWithAMalformedSeriesIsNotSent(t *testing.T) {
	c, s := connectToCluster(t, serverURL), hourly(200_000)
	err := c.Write(t.Context(), s, client.Series{Labels: s.Labels, Values: []float64{1}})
	if saved := countSaved(t, c, s); err == nil || saved != 0 {
		t.Errorf("%d samples are saved, and the error is %v", saved, err)
	}
}
