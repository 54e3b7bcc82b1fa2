package timing

import "time"

// A Backoff gives the pauses between the tries of something that keeps failing. They double from Min up to Max.
type Backoff struct {
	Min, Max time.Duration
	last     time.Duration
}

// Next returns the pause before the next try.
func (b *Backoff) Next() time.Duration {
	b.last = min(max(2*b.last, b.Min), b.Max)
	return b.last
}

// Reset makes the next pause Min again.
func (b *Backoff) Reset() { b.last = 0 }
