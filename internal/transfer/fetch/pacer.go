package fetch

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/format/native"
)

const (
	// A result is large and fast once largeBytes have come within fastTime.
	largeBytes = 8 << 20
	fastTime   = 4 * time.Second
)

// stripesFor returns how many connections fill a path with the given round trip, which is zero if unknown.
// More would overflow it, and the lost packets would stall the stream.
func stripesFor(roundTrip time.Duration) int {
	switch {
	case roundTrip > 0 && roundTrip < socket.NearRoundTrip: // only one core's speed has to be covered
		return 4
	case roundTrip < 10*time.Millisecond: // networks deal connections to paths by hash, so four may all share one
		return 8
	default:
		return native.MaxStripes
	}
}

// A pacer tells when a response is worth more than one connection.
type pacer struct {
	meter  flow.Meter
	waited time.Duration // in this lap
}

// isStarved notes a frame for which the client has waited, and reports whether
// it could read a large result much faster.
func (p *pacer) isStarved(now time.Time, bytes int, waited time.Duration) bool {
	p.waited += waited
	took, complete := p.meter.Add(now, bytes, largeBytes)
	if !complete {
		return false
	}
	waited, p.waited = p.waited, 0
	return took < fastTime && waited > took/3
}
