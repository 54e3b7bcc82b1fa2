// Package operations tests what operators rely on, with real processes:
// credentials, status, draining, and servers under a crowd.
package operations

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	generated = `{source="synthetic"}`
	start     = "1767225600"
	end       = "1767311999"
	startMs   = 1767225600_000
	exportURL = "/api/v1/export?match[]=%7Bsource%3D%22synthetic%22%7D&start=" + start + "&end=" + end
)

// query returns the flags that select one day of match.
func query(match string, more ...string) []string {
	return append([]string{"--match", match, "--start", start, "--end", end}, more...)
}

// reference returns the trailer of one day of that many generated series.
func reference(t *testing.T, count string) string {
	t.Helper()
	return strings.TrimSpace(e2e.Run(t, append([]string{"reference"}, query(generated, "--synthetic-series", count, "--seed", "1")...)...).Succeeded().Stdout)
}

// writeBody returns a remote write of samples a millisecond apart, which don't compress.
func writeBody(t *testing.T, id string, count int) []byte {
	key, err := series.KeyFromMap(map[string]string{"__name__": "written", "id": id})
	if err != nil {
		t.Error(err)
	}
	var samples chunk.Samples
	for i := range count {
		samples.Times, samples.Values = append(samples.Times, startMs+int64(i)), append(samples.Values, rand.Float64())
	}
	var encoder writeproto.Encoder
	encoder.Add(key, samples)
	return encoder.AppendBody(nil)
}

// send returns a request's status and body. A body makes it a remote write.
func send(client *http.Client, method, url, token string, body []byte) (int, string, error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	if body != nil {
		writeproto.SetHeaders(request.Header)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return response.StatusCode, string(answer), err
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
