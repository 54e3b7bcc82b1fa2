package e2e

import (
	"net/http"

	"kestrelgrid.example/sluice/internal/base/operator"
)

// asOperator is a transport that sends the operator's token, as the commands do.
type asOperator struct{ http.RoundTripper }

func (t asOperator) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if err := operator.Prove(r, t.RoundTripper); err != nil {
		return nil, err
	}
	return t.RoundTripper.RoundTrip(r)
}

func (t asOperator) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}
