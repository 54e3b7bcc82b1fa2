package refill

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A source lends at full speed for a stint, and then rests for up to maxRests times as long.
	stint, maxRests = 50 * time.Millisecond, 19
	// scanWeight is how many bytes a copy gives up for one that a large scan has read. So it does not wait until
	// the scans have shown that they want the whole disk or link, which they could not while it has half.
	scanWeight = 4
)

// A yielder makes copies give way to the large scans of their source, in proportion to what those read.
// So a night gets nearly all of the machine, and a slow reader costs a copy next to nothing. Any goroutine may use it.
type yielder struct {
	// scanned counts bytes since the last stint has ended.
	scanned atomic.Int64

	mu sync.Mutex
	// lent counts the bytes of the stint that begins at from.
	lent int64
	from time.Time
}

// restBefore returns how long to wait before lending so many bytes.
func (y *yielder) restBefore(now time.Time, bytes int) time.Duration {
	y.mu.Lock()
	defer y.mu.Unlock()
	if now.Sub(y.from) >= stint {
		rests := min(scanWeight*float64(y.scanned.Swap(0))/float64(max(y.lent, 1)), maxRests)
		y.from, y.lent = now.Add(time.Duration(rests*float64(stint))), 0
	}
	y.lent += int64(bytes)
	return y.from.Sub(now)
}
