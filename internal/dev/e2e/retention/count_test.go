package retention_test

import (
	"errors"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Only the first of two shards gets a retention, by so large a step that it hides its samples and keeps them.
func TestADeletionCountsWhatRetentionOnlyHides(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	saved := e2e.Samples{}
	for name := range strings.FieldsSeq("a b c d e f g h i j") {
		for n := range 20 {
			saved[e2e.Point{Name: name, Time: daysAgo(n + 1)}] = 1
		}
	}
	c.Save(saved)
	setRetention(t, c, "3d")
	restart(c, replicas...)
	e2e.Eventually(t, func() error {
		if earliestStart(t, c) == nil {
			return errors.New("there is no cutoff")
		}
		return nil
	})
	for want, period := range map[string][]string{
		"200 samples of 10 series": {"--all-time"}, "10 samples of 10 series": {"--day", date(daysAgo(10))},
	} {
		said := c.Sluice("delete", append(period, "--match", "*", "--dry-run")...).Succeeded().Stdout
		if !strings.HasPrefix(said, want) {
			t.Errorf("with %v, delete says %q, want %q", period, said, want)
		}
	}
}
