package check

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A contest is a sample whose deciding vote is away or lost. The manual allows an error that names it, after a race.
type contest struct {
	series *record.Series
	slot   int
}

// contestIn returns the contest that a failure names in full, if rival values were indeed sent for that sample.
func (c *checker) contestIn(failure *wire.Failure) *contest {
	if failure == nil {
		return nil
	}
	named := regexp.MustCompile(`\bid="(\d+)".*"\} at (-?\d+)\b`).FindStringSubmatch(failure.Message)
	if named == nil {
		return nil
	}
	i := slices.IndexFunc(c.plan.raced, func(s *record.Series) bool { return s.Labels.Get("id") == named[1] })
	time, err := strconv.ParseInt(named[2], 10, 64)
	if i < 0 || err != nil {
		return nil
	}
	s := c.plan.raced[i]
	if slot, found := slices.BinarySearch(s.Times, time); found && s.Raced(slot) {
		return &contest{s, slot}
	}
	return nil
}

// settle plays the operator, who chooses a value that no answer has ruled out. No write may be awaiting its answer.
func (c *checker) settle(ctx context.Context, server string, k *contest) {
	var labels wire.Selector
	for _, label := range k.series.Labels {
		labels = append(labels, wire.Is(label.Name, label.Value))
	}
	for _, rival := range k.series.Eligible(k.slot) {
		parts := []record.Part{{Series: k.series, Rival: rival, Slots: []int{k.slot}}}
		sample := c.record.Send(parts)[0].Samples[0]
		value := fmt.Sprint(math.Float64frombits(sample.Bits))
		if sample.Bits == wire.Stale {
			value = "stale"
		}
		output, err := c.command(ctx, "settle", "--server", server, "--series", labels.String(), fmt.Sprint("--timestamp=", sample.Time), "--value="+value).CombinedOutput()
		c.history.Info("settle", "series", k.series.Labels, "timestamp", sample.Time, "value", value, "output", string(output), "error", err)
		if err == nil {
			c.record.Answer(parts, 0)
			c.tally.Count("samples settled", 1)
			return
		}
	}
}
