package worker

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// challenges are a task's open questions whether its driver still waits. A poll alone does not tell, since it may have been
// held up on its way, just like the task. One that echoes a random text was sent after that text was drawn.
type challenges struct {
	mu   sync.Mutex
	open []challenge // oldest first
}

type challenge struct {
	text   string
	echoed chan struct{}
}

// AwaitDriver returns nil once the driver of a task has shown that it still waited at the time of the call.
func (w *Worker) AwaitDriver(ctx context.Context, id string) error {
	found, ok := w.tasks.Load(id)
	if !ok {
		return fault.New(fault.Unavailable, "the task has ended")
	}
	running := found.(*runningTask)
	echoed := running.challenges.draw()
	flow.Signal(running.news)
	select {
	case <-echoed:
		return nil
	case <-ctx.Done():
		return fault.New(fault.Unavailable, "the task's driver does not answer")
	}
}

func (c *challenges) draw() (echoed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	drawn := challenge{rand.Text(), make(chan struct{})}
	c.open = append(c.open, drawn)
	return drawn.echoed
}

// newest returns the text for the driver to echo, or "".
func (c *challenges) newest() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) == 0 {
		return ""
	}
	return c.open[len(c.open)-1].text
}

// accept answers the challenge that has a text, and all earlier ones.
func (c *challenges) accept(echo string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := slices.IndexFunc(c.open, func(open challenge) bool { return open.text == echo }) + 1
	for _, open := range c.open[:answered] {
		close(open.echoed)
	}
	c.open = slices.Delete(c.open, 0, answered)
}
