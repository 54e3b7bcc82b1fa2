package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
)

// Gateway starts a proxy for the first root, which keeps the first POST and answers it with 504. deliver sends that on, and returns its status.
func (c *Cluster) Gateway() (address string, deliver func() int) {
	root, err := url.Parse(c.URL)
	c.check(err)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(root) }, Transport: c.HTTP.Transport}
	var held atomic.Pointer[http.Request]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the root refuses a part
		r = r.Clone(c.t.Context())
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.Method == http.MethodPost && held.CompareAndSwap(nil, r) {
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	c.t.Cleanup(server.Close)
	return server.URL, func() int {
		answer := httptest.NewRecorder()
		proxy.ServeHTTP(answer, held.Load())
		return answer.Code
	}
}
