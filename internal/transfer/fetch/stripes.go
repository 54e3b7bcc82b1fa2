package fetch

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/native"
)

const stripePath = "/api/v1/export/stripe"

// pace adds or retires stripes, as the pacer decides.
func (r *response) pace(bytes int, waited time.Duration) {
	had := r.pacer.stripes
	want := r.pacer.observe(time.Now(), bytes, waited)
	if had == 1 && want > 1 {
		go r.watchStripes()
		if r.resends {
			r.readers.Go(r.watchForHoles)
		}
	}
	for range want - had {
		r.addConnection(r.join)
	}
	if want < had {
		r.readers.Go(func() { r.retire(want) })
	}
}

// watchForHoles asks again for the frames that others have overtaken, when nothing more is coming.
func (r *response) watchForHoles() {
	for {
		if _, silent := r.watchdog.awaitSilence(r.ctx, resendSilence); !silent {
			return
		}
		r.mu.Lock()
		r.askAgain(r.newest)
		r.mu.Unlock()
	}
}

// watchStripes ends the response if one connection still holds up the rest, since a new
// request is quicker than TCP's back-off. An answer on a further connection shows
// that the cause is not a pause of the server, or of the client.
func (r *response) watchStripes() {
	for {
		signs, silent := r.watchdog.awaitSilence(r.ctx, stuckSilence)
		if !silent {
			return
		}
		if !r.overtaken() || !r.serverAnswers() {
			continue
		}
		select {
		case <-time.After(stuckGrace):
		case <-r.ctx.Done():
		}
		if r.watchdog.signs.Load() == signs {
			r.cancel(fault.New(fault.Unavailable, "one of the export's connections is stuck"))
		}
	}
}

func (r *response) serverAnswers() bool {
	answer, err := r.client.send(r.ctx, r.server, Request{Method: http.MethodGet, Path: "/-/ready"})
	if err == nil {
		answer.Body.Close()
	}
	return !fault.Is(err, fault.Unavailable)
}

// overtaken reports whether some connection has got past the next frame.
func (r *response) overtaken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newest > r.sequence
}

// retire asks the server to end all but some stripes. Only it can do so without losing a frame.
func (r *response) retire(keep int) {
	request := Form(stripePath, url.Values{"id": {r.stripeID}, "keep": {strconv.Itoa(keep)}})
	if answer, err := r.client.send(r.ctx, r.server, request); err == nil {
		answer.Body.Close()
	}
}

// join adds a connection. If the server or a load balancer refuses it, there is one stripe fewer.
func (r *response) join() {
	request := Form(stripePath, url.Values{"id": {r.stripeID}})
	if answer, err := r.watchdog.send(r.ctx, r.client, r.server, request); err == nil {
		defer answer.Body.Close()
		r.read(answer.Body)
	}
}

// askAgain asks for each frame before limit that has not come, once, and each on a connection of its own.
// TCP would send a packet that it has lost twice only after 200 ms or more. The caller holds r.mu.
func (r *response) askAgain(limit uint64) {
	for r.asked = max(r.asked, r.sequence); r.asked < min(limit, r.sequence+reorderFrames); r.asked++ {
		sequence := r.asked
		if r.window[sequence%reorderFrames].Kind == 0 && r.ctx.Err() == nil {
			r.readers.Go(func() { r.fetchFrame(sequence) })
		}
	}
}

// fetchFrame delivers one frame, if the server still has it. If not, the frame can still come on its stripe.
func (r *response) fetchFrame(sequence uint64) {
	request := Form(stripePath, url.Values{"id": {r.stripeID}, "resend": {strconv.FormatUint(sequence, 10)}})
	answer, err := r.client.send(r.ctx, r.server, request)
	if err != nil {
		return
	}
	defer answer.Body.Close()
	body := watchedBody{answer.Body, &r.watchdog}
	if native.ReadPreamble(body) != nil {
		return
	}
	frame, err := native.ReadFrame(body)
	if err == nil && frame.Kind == native.Records {
		_, _ = body.Read(make([]byte, 1)) // reading to the end lets the connection be used again
		r.deliver(frame)
	}
}
