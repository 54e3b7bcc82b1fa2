package status

import (
	"context"
	"errors"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// CheckParameter asks Path for a Checked, if it is true.
const CheckParameter = "check"

// Checked is the state of a cluster, and whether it saved a write just then. Nodes can all be
// ready while writes fail, as when disks are full or replicas cannot reach each other.
type Checked struct {
	*Cluster
	// WriteError names the shards that did not save an empty write, and one cause.
	WriteError string `json:"write_error,omitempty"`
}

// Check returns an error if a shard lacks its quorum, or takes no writes.
func (c *Checked) Check() error {
	if err := c.Cluster.Check(); err != nil || c.WriteError == "" {
		return err
	}
	return errors.New(printable(c.WriteError))
}

func (s *Service) check(ctx context.Context) *Checked {
	var (
		probe sync.WaitGroup
		c     Checked
	)
	probe.Go(func() {
		if err := s.cfg.ProbeWrites(ctx); err != nil {
			c.WriteError = fault.From(err).Message
		}
	})
	c.Cluster = s.Gather(ctx)
	probe.Wait()
	return &c
}
