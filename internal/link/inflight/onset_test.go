package inflight

import "testing"

// A bound that has grown while nothing else went on must not be spent on the first writes.
func TestAnExportYieldsFromItsFirstNewsOfWrites(t *testing.T) {
	simulate(t, "10 Gbit/s", func(t *testing.T, w *world) {
		hosts, limiter := newHosts(9, 10*gigabit, near), NewLimiter()
		w.task(limiter, hosts)
		w.run(settle)
		w.writing = true
		w.run(20 * ms) // for the next probe, and for what was granted before it
		delays := w.watch(hosts[0].in.backlog)
		w.run(20 * ms)
		if _, worst := delays(); worst > ms {
			t.Errorf("the queue grows to %v", worst)
		}
	})
}
