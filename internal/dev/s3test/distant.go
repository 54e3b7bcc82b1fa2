package s3test

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// A Distant is a proxy that makes a store on loopback seem far away.
type Distant struct {
	*httptest.Server
	delays atomic.Pointer[[2]time.Duration]
}

// NewDistant starts one, which adds no delay yet.
func NewDistant(store *url.URL) *Distant {
	proxy := httputil.NewSingleHostReverseProxy(store) // which keeps the Host that was signed
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	d := new(Distant)
	d.Delay(0, 0)
	d.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if delays := d.delays.Load(); timing.Sleep(r.Context(), delays[0]+rand.N(delays[1]-delays[0]+1)) {
			proxy.ServeHTTP(w, r)
		}
	}))
	return d
}

// Delay has each further request wait for a time from least to most.
func (d *Distant) Delay(least, most time.Duration) { d.delays.Store(&[2]time.Duration{least, most}) }
