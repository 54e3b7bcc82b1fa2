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
	c.gate.unfinished.Store(c, nil)
	return func() {
		if !c.isMute.Load() { // or else some of the response was not sent
			_ = c.SetLinger(-1)
		}
		c.gate.unfinished.Delete(c)
	}
}

// muteIfUnfinished comes after each handler, which cuts its response with a panic.
func (c *conn) muteIfUnfinished() {
	if _, isCut := c.gate.unfinished.LoadAndDelete(c); isCut {
		c.isMute.Store(true)
	}
}

// MuteUnfinished comes before the server closes connections whose handlers may still run.
func (g *Gate) MuteUnfinished() {
	for c := range g.unfinished.Range {
		c.(*conn).muteIfUnfinished()
	}
}
