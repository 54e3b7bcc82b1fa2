// Package promtest has what the tests of Prometheus's endpoints share: requests, and series to put in them.
//
// Its helpers fail the test themselves:
//
//	promtest.Do(t, "POST", url, body).Expect(t, 400, "no labels")
package promtest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Reply is a response that has been read to its end.
type Reply struct {
	Status int
	Header http.Header
	Body   []byte
	// Cut is why the body did not end properly, or nil.
	Cut error
}

// Do sends a request. header holds pairs of a name and a value.
func Do(t testing.TB, method, url string, body io.Reader, header ...string) Reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	if err != nil {
		t.Fatal(err)
	}
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return Reply{response.StatusCode, response.Header, content, err}
}

// Expect fails t unless the reply has that status, and its body holds phrase.
func (r Reply) Expect(t testing.TB, status int, phrase string) {
	t.Helper()
	if r.Status != status || !bytes.Contains(r.Body, []byte(phrase)) {
		t.Errorf("got %d %.300q, want %d with %q", r.Status, r.Body, status, phrase)
	}
}

// Pack returns the body of a request with a protobuf message.
func Pack(t testing.TB, m interface{ Marshal() ([]byte, error) }) []byte {
	message, err := m.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return snappy.Encode(nil, message)
}

// Key returns the key of a numbered series. The keys sort as their numbers do.
func Key(i int) series.Key {
	key, _ := series.NewKey(series.Label{Name: "__name__", Value: "volts"}, series.Label{Name: "id", Value: fmt.Sprintf("%07d", i)})
	return key
}

// Minutes returns n samples of a noisy gauge.
func Minutes(n, seed int) (s chunk.Samples) {
	for i := range n {
		s.Append(1767225600000+int64(i)*time.Minute.Milliseconds(), float64(23000+series.Mix(uint64(seed<<32+i))%200)/100)
	}
	return s
}
