package inflight

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestWritesComeFirstBesideManyExportingServers(t *testing.T) {
	knownbug.Expect(t, "writes take up to 6 times as long", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it runs for seconds, and one event at a time")
		}
		simulate(t, "64", func(t *testing.T, w *world) {
			if _, slowdown := w.shareCores(64); slowdown > 6 {
				t.Errorf("writes are slower than is known: %.2f times", slowdown)
			} else if slowdown > 1.75 {
				t.Errorf("writes take up to 6 times as long: %.2f", slowdown)
			}
		})
	})
}
