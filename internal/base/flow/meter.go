package flow

import "time"

// A Meter tells a fast stream from a slow one, by timing it in laps of a fixed number of bytes.
type Meter struct {
	Began time.Time // of this lap
	bytes int
}

// Add counts bytes. If they complete a lap of the given size, it returns how long that took, and begins the next.
func (m *Meter) Add(now time.Time, bytes, lapBytes int) (took time.Duration, complete bool) {
	m.bytes += bytes
	if m.bytes < lapBytes {
		return 0, false
	}
	took = now.Sub(m.Began)
	*m = Meter{Began: now}
	return took, true
}
