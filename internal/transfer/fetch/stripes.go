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

// pace adds the stripes, once the pacer finds that one connection is too few. The caller holds r.mu.
func (r *response) pace(bytes int, waitBegan time.Time) {
	if now := r.client.now(); r.isStriped || !r.pacer.isStarved(now, bytes, now.Sub(waitBegan)) {
		return
	}
	r.isStriped = true
	for range stripesFor(r.roundTrip) - 1 {
		r.addConnection(r.join)
	}
	go r.watchStripes()
	if r.resends {
		r.readers.Go(r.watchForHoles)
	}
}

// watchForHoles asks again for a frame that others overtook some time ago. It waits for
// less if nothing else is coming, since the frame is then not merely behind in a queue.
func (r *response) watchForHoles() {
	ticker := time.NewTicker(resendTick)
	defer ticker.Stop()
	var newest [resendTicks]uint64 // at each of the last ticks
	for tick, signs := 0, int64(0); ; tick++ {
		select {
		case <-ticker.C:
		case <-r.ctx.Done():
			return
		}
		before := signs
		signs = r.watchdog.signs.Load()
		r.mu.Lock()
		if signs == before && !r.watchdog.busy.Load() {
			r.askAgain(r.newest)
		} else if r.window[r.sequence%reorderFrames].Kind == 0 {
			r.askAgain(newest[tick%resendTicks])
		}
		newest[tick%resendTicks] = r.newest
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
