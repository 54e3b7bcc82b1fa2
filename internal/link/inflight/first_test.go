package inflight

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// These tests hold the promise that writes and small queries come before large exports.

func TestWritesComeFirstBesideManyExportingServers(t *testing.T) {
	skipIfShort(t)
	knownbug.Expect(t, "writes take up to 6 times as long", func(t *testing.T) {
		simulate(t, "64", func(t *testing.T, w *world) {
			c := w.startWrites(2./3, ms)
			c.probe = ms
			c.export(64)
			if _, slowdown := c.measure(t); slowdown > 6 {
				t.Errorf("writes are slower than is known: %.2f times", slowdown)
			} else if slowdown > 1.75 {
				t.Errorf("writes take up to 6 times as long: %.2f", slowdown)
			}
		})
	})
}

// Small queries have two thirds of the cores. They make no calls, so nothing says that they are late.
func TestSmallQueriesComeBeforeAnExport(t *testing.T) {
	skipIfShort(t)
	knownbug.Expect(t, "small queries take", func(t *testing.T) {
		simulate(t, "8 servers", func(t *testing.T, w *world) {
			c := w.startCluster(2./3, 10*ms)
			c.export(8)
			if _, slowdown := c.measure(t); slowdown > 1.75 {
				t.Errorf("small queries take %.2f times as long", slowdown)
			}
		})
	})
}

func TestWritesComeFirstFromAnExportsStart(t *testing.T) {
	skipIfShort(t)
	knownbug.Expect(t, "in the first seconds", func(t *testing.T) {
		simulate(t, "8 servers", func(t *testing.T, w *world) {
			c := w.startWrites(2./3, 10*ms)
			callTime := func() time.Duration { return c.delay(c.service) }
			alone, delays := callTime(), w.watch(callTime)
			c.export(8)
			w.run(settle)
			if mean, _ := delays(); mean > alone*7/4 {
				t.Errorf("in the first seconds, calls take %v in place of %v", mean, alone)
			}
		})
	})
}

func TestBesideWritesTheQueueIsShort(t *testing.T) {
	skipIfShort(t)
	knownbug.Expect(t, "the queue grows", func(t *testing.T) {
		for _, link := range links {
			simulate(t, link.name, func(t *testing.T, w *world) {
				hosts := newHosts(9, link.rate, link.roundTrip)
				w.task(NewLimiter(), hosts)
				w.run(settle)
				w.call(2*ms, func() time.Duration { return ms + link.roundTrip + hosts[0].in.backlog() })
				w.run(settle)
				w.require(t, &hosts[0].in, link.besideWrites)
			})
		}
	})
}
