package transport

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/inflight"
)

// Probe asks the sender what it is waiting for, unless the last probe is unanswered.
func (in *Inbound) Probe() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.probe()
}

// probe reports whether it has sent one. It needs in.mu.
func (in *Inbound) probe() bool {
	heard, k := in.link.heard.Load(), kindProbe
	if !in.opened { // the sender does not know the stream yet, so any sign of life must do
		if k = kindPing; heard != in.heardThen {
			in.probedAt = time.Time{}
		}
	}
	if !in.probedAt.IsZero() {
		return false
	}
	in.probedAt, in.heardThen = time.Now(), heard
	in.link.expectAnswer()
	in.link.send(k, in.id, 0, 0)
	return true
}

// answerProbe tells the receiver what the stream waits for, and for how long bulk work should yield.
func (out *Outbound) answerProbe() {
	node, _ := out.waitsFor.Load().(string)
	h := header{kind: kindStatus, id: out.id, a: out.work.Load(), b: out.link.foregroundMillis()}
	out.link.outbox.put(message{header: h, prefix: node})
}

func (in *Inbound) receiveStatus(h header, waitsFor []byte) {
	in.mu.Lock()
	probedAt, sampling := in.probedAt, in.sampling
	in.probedAt, in.sampling, in.work, in.waitsFor = time.Time{}, false, h.a, string(waitsFor)
	in.mu.Unlock()
	if probedAt.IsZero() {
		return
	}
	roundTrip := time.Since(probedAt)
	in.link.observeRoundTrip(roundTrip)
	n := in.link.network
	if h.b > 0 { // counted from the probe, the time cannot grow as servers pass it round
		n.foreground.Extend(probedAt.Add(time.Duration(h.b) * time.Millisecond))
	}
	if sampling && in.limited.Load() != nil {
		shortest := time.Duration(in.link.roundTrip.Load())
		n.limiter.Observe(inflight.Sample{RoundTrip: roundTrip, Shortest: shortest, BesideForeground: n.foreground.Left() > 0})
	}
}

// Liveness is what is known about the sender of a stream that is quiet.
type Liveness struct {
	// Heard counts all messages from that node. It stands still if the node does.
	Heard uint64
	// Unanswered is how long ago a probe or a handshake began, if nothing has been heard since.
	Unanswered time.Duration
	// RoundTrip is the shortest one seen, or zero until the node has been reached.
	RoundTrip time.Duration
	// Work changes while the sender, or the node that it waits for, works with nothing to send.
	Work uint32
	// WaitsFor is the descendant that the sender last said it was waiting for.
	WaitsFor string
	// EndedAt is when the stream ended or broke, if it has.
	EndedAt time.Time
	// Broken is the failure of its link, if that ended it.
	Broken error
	// WasUnheard says that the sender has ended it, since nothing came from this node.
	WasUnheard bool
}

// Liveness returns the sender's signs of life.
func (in *Inbound) Liveness() Liveness {
	in.mu.Lock()
	defer in.mu.Unlock()
	p := Liveness{
		Heard: in.link.heard.Load(), RoundTrip: time.Duration(in.link.roundTrip.Load()),
		Work: in.work, WaitsFor: in.waitsFor, EndedAt: in.endedAt, Broken: in.linkErr,
		WasUnheard: fault.ReasonOf(in.outcome) == fault.CallerPaused,
	}
	if p.RoundTrip == 0 {
		p.Unanswered = time.Since(in.link.began)
	} else if !in.probedAt.IsZero() && p.Heard == in.heardThen {
		p.Unanswered = time.Since(in.probedAt)
	}
	return p
}
