package inflight

import (
	"fmt"
	"testing"
)

// Writes and small queries stand in the queue of the link that a task fills.

func TestBesideWritesTheQueueIsShort(t *testing.T) {
	for _, link := range links {
		simulate(t, link.name, func(t *testing.T, w *world) {
			hosts := newHosts(9, link.rate, link.roundTrip)
			w.task(NewLimiter(), hosts)
			w.run(settle)
			w.hasWrites = true
			w.run(settle)
			w.require(t, &hosts[0].in, link.besideWrites)
		})
	}
}

// The task must shorten the queue, and not leave the link idle.
func TestWritesOnAFullLinkCostAResultLittle(t *testing.T) {
	for rate, want := range map[float64]aim{100 * megabit: {0.9, 32 * ms}, gigabit: {0.95, 12 * ms}} { // on the first, a frame takes 10 ms
		simulate(t, fmt.Sprint(rate/megabit, " Mbit/s"), func(t *testing.T, w *world) {
			hosts := newHosts(9, rate, near)
			w.hasWrites = true
			w.task(NewLimiter(), hosts)
			w.run(2 * settle)
			w.require(t, &hosts[0].in, want)
		})
	}
}
