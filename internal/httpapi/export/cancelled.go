package export

import (
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// maxCancellations is how many are remembered. Only a query that ran counts.
const maxCancellations = 1024

// Cancellations remembers the queries that operators cancelled last, on any server.
//
// A client that is not reading cannot be sent the error, and later finds only a cut
// connection. It then asks some server for the rest, and names the query that it continues.
// The zero value is ready, and a nil one remembers nothing.
type Cancellations struct {
	recalling sync.WaitGroup

	mu  sync.Mutex
	ids []string
}

// Add notes that the query with that id is cancelled.
func (c *Cancellations) Add(id string) {
	const longestID = 64
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(id) <= longestID && !slices.Contains(c.ids, id) {
		c.ids = append(c.ids[max(len(c.ids)+1-maxCancellations, 0):], strings.Clone(id))
	}
}

// IDs lists the cancelled queries.
func (c *Cancellations) IDs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.ids)
}

// Recall adds, in the background, the ids that ask returns. It is for a server that starts, and comes before any Check.
func (c *Cancellations) Recall(ask func() []string) {
	c.recalling.Go(func() {
		for _, id := range ask() {
			c.Add(id)
		}
	})
}

// Check fails if the query with that id was cancelled.
func (c *Cancellations) Check(id string) error {
	if c == nil || id == "" {
		return nil
	}
	c.recalling.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.ids, id) {
		return fault.New(fault.Cancelled, "an operator cancelled the query")
	}
	return nil
}
