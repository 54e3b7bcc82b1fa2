package gate

import "net/http"

// guardAgainstCut makes sure that a response in HTTP/1.0 looks whole only if finished is called.
//
// HTTP/1.0 has no final chunk, so a response that was cut looks whole if its connection closes in good order.
// nginx speaks it to servers by default. So the connection ends with a reset, which the kernel sends for a killed process too.
//
// Under TLS, nginx takes even a reset for an orderly end. There the answer is in HTTP/1.1, with chunks. RFC 9112 forbids
// that for the sake of clients from before 1997, but nginx reads them, and nothing else can show it that a server has died.
func (c *conn) guardAgainstCut(w http.ResponseWriter, r *http.Request) (finished func()) {
	if r.ProtoAtLeast(1, 1) {
		return func() {}
	}
	if r.TLS != nil {
		r.ProtoMinor = 1 // by which net/http frames its answer
		w.Header().Set("Connection", "close")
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
