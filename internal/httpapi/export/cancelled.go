package export

import (
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// Cancellations remembers the queries that operators cancelled last, on any server.
//
// A client that is not reading cannot be sent the error, and later finds only a cut
// connection. It then asks some server for the rest, and names the query that it continues.
// The zero value is ready, and a nil one remembers nothing.
type Cancellations struct {
	mu   sync.Mutex
	ids  [1024]string
	next int
}

// Add notes that the query with that id is cancelled.
func (c *Cancellations) Add(id string) {
	const longestID = 64
	if len(id) > longestID {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ids[c.next] = strings.Clone(id)
	c.next = (c.next + 1) % len(c.ids)
}

// Check fails if the query with that id was cancelled.
func (c *Cancellations) Check(id string) error {
	if c == nil || id == "" {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.ids[:], id) {
		return fault.New(fault.Cancelled, "an operator cancelled the query")
	}
	return nil
}
