package healing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

func TestEveryReplicaLearnsANightlyJobAndSoDoesASpare(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "0", "--spares", "1", "--heal-after", "2s")
	samples, first := e2e.Samples{}, time.Date(2026, 1, 4, 0, 0, 0, 0, time.UTC)
	for i := range 100 * 48 {
		samples[e2e.Point{Name: fmt.Sprint("meter", i%100), Time: first.Add(time.Duration(i/100) * time.Hour).UnixMilli()}] = float64(i)
	}
	c.Save(samples)
	c.Down() // which seals them
	c.Up()
	night := func() string {
		return c.Sluice("export", "--match", `{__name__=~"meter.7"}`, "--day", "2026-01-05", "--tz", "Europe/Oslo", "--name", "night").Succeeded().Stdout
	}
	awaitExcerpts := func(names ...string) {
		t.Helper()
		for _, name := range names {
			e2e.Eventually(t, func() error {
				if c.Metric(name, "sluice_excerpt_bytes") == 0 || c.Metric(name, "sluice_excerpts_due") > 0 {
					return fmt.Errorf("%s lacks excerpts:\n%s", name, c.Sluice("status").Stdout)
				}
				return nil
			})
		}
	}

	awaitMap(t, c, func(m status.Map) bool { return len(m.Placers) >= 4 })
	c.Stop("leaf-1")
	want := night()
	awaitExcerpts("storage-0-a", "storage-0-b", "storage-0-c", "storage-1-a", "storage-1-b", "storage-1-c")
	if text := c.Sluice("status").Stdout; !strings.Contains(text, "Europe/Oslo") || !strings.Contains(want, `"samples":216`) {
		t.Errorf("after the night\n%s\nthe status is\n%s", want, text)
	}

	c.Kill("storage-1-a")
	awaitVoters(t, c, 1, "spare-0", "storage-1-b", "storage-1-c")
	c.AwaitReady("spare-0")
	c.Stop("spare-0") // it has all from the log, and no file until it seals
	c.Start("spare-0")
	c.AwaitReady("spare-0")
	awaitExcerpts("spare-0")
	if got := night(); got != want {
		t.Errorf("the second night is\n%s\nand the first was\n%s", got, want)
	}
}
