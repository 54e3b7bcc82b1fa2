package check

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// An unreliableStore stands before the real one. It damages parts, refuses requests, and loses answers.
type unreliableStore struct {
	store http.Handler
	tally *record.Tally
}

// startUnreliableStore listens on loopback.
func startUnreliableStore(store *url.URL, tally *record.Tally) *httptest.Server {
	return httptest.NewServer(unreliableStore{tally: tally, store: &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(store)
			r.Out.Host = r.In.Host // which is signed
		},
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // clients are killed all the time
	}})
}

func (u unreliableStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const framing = 256 // bytes at either end of a part that may not be content
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	isPart := r.URL.Query().Has("partNumber") && len(body) > 2*framing
	switch n := rand.IntN(100); {
	case n == 0:
		u.tally.Count(lab.FaultEvent+"store: refuse a request", 1)
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	case n == 1:
		u.tally.Count(lab.FaultEvent+"store: lose an answer", 1)
		u.store.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	case n < 10 && isPart:
		checksum := "an MD5"
		if r.Header.Get("X-Amz-Trailer") != "" {
			checksum = "a CRC"
		}
		u.tally.Count(lab.FaultEvent+"store: damage a part with "+checksum, 1)
		body[framing+rand.IntN(len(body)-2*framing)] ^= 1 << rand.IntN(8)
	}
	u.store.ServeHTTP(w, r)
}
