package gate

import "net/http"

// ResetIfCut makes an HTTP/1.0 connection end with a reset, until finished is called.
//
// HTTP/1.0 has no final chunk, so a response that was cut looks whole if its connection closes
// in good order. nginx speaks it to servers by default. The kernel resets for a killed process too.
func ResetIfCut(r *http.Request) (finished func()) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok || r.ProtoAtLeast(1, 1) {
		return func() {}
	}
	// Both calls fail only on a connection that is closed already.
	_ = c.SetLinger(0)
	return func() { _ = c.SetLinger(-1) }
}
