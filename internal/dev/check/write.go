package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// present returns the slot that a series has come to. One series in three is born during the run.
func (c *checker) present(i int, s *record.Series) (slot int, born bool) {
	progress := min(time.Since(c.began).Seconds()/c.cfg.Duration.Seconds(), 1)
	return int(float64(len(s.Times)) * (1 + progress) / 2), i%3 != 2 || progress*100 > float64(i%97)
}

// scraper returns a client that sends what has become due in many series, as a Prometheus does.
func (c *checker) scraper() client {
	next := make([]int, len(c.plan.plain))
	return func(ctx context.Context, r *rand.Rand) {
		var parts []record.Part
		for n, first := r.IntN(500), r.IntN(len(next)); n >= 0; n-- {
			i := (first + n) % len(next)
			s := c.plan.plain[i]
			now, born := c.present(i, s)
			if slots := span(max(next[i], len(s.Times)/2), now, 1); born && len(slots) > 0 {
				parts, next[i] = append(parts, record.Part{Series: s, Slots: slots}), now
			}
		}
		c.write(ctx, r, "live", parts)
	}
}

// backfill sends old samples: with holes, out of order, and often sent before. Some are read back at once.
func (c *checker) backfill(ctx context.Context, r *rand.Rand) {
	i := r.IntN(len(c.plan.plain))
	if r.IntN(40) == 0 {
		i = r.IntN(3) // the long ones
	}
	s := c.plan.plain[i]
	now, born := c.present(i, s)
	if !born {
		return
	}
	first := r.IntN(now)
	slots := span(first, min(now, first+1+r.IntN(min(now/3+1, 50_000))), 1+r.IntN(3))
	if r.IntN(3) == 0 {
		slots = append(slots, slots[:r.IntN(len(slots))/4]...)
		r.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	}
	cut := r.IntN(len(slots)) // a series may have two entries in a request
	parts := []record.Part{{Series: s, Slots: slots[cut:]}, {Series: s, Slots: slots[:cut]}}
	if c.write(ctx, r, "backfill", parts[:1+min(cut, 1)]) && r.IntN(4) == 0 {
		c.readBack(ctx, r, s, slices.Min(slots), slices.Max(slots))
	}
}

// writeLate sends a sample in a query's range for many series, so that every range of keys is likely to change.
func (c *checker) writeLate(ctx context.Context, r *rand.Rand, q wire.Query) {
	var parts []record.Part
	for _, s := range c.plan.plain {
		first, _ := slices.BinarySearch(s.Times, q.Start)
		if end, _ := slices.BinarySearch(s.Times, min(q.End, c.now)); first < end && r.IntN(4) == 0 {
			parts = append(parts, record.Part{Series: s, Slots: []int{first + r.IntN(end-first)}})
		}
	}
	c.write(ctx, r, "late", parts)
}

// race sends rival values for the same slots at once, each beside a sample that has no rival.
func (c *checker) race(ctx context.Context, r *rand.Rand) {
	s := pick(r, c.plan.raced)
	first := r.IntN(len(s.Times))
	slots := span(first, min(first+pick(r, []int{1, 1, 1, 12}), len(s.Times)), 1)
	var writers sync.WaitGroup
	for _, rival := range r.Perm(s.Rivals)[:1+r.IntN(s.Rivals)] {
		bystander := pick(r, c.plan.plain[:2])
		parts := []record.Part{{Series: s, Rival: rival, Slots: slots}, {Series: bystander, Slots: []int{r.IntN(len(bystander.Times))}}}
		own := fork(r)
		writers.Go(func() { c.write(ctx, own, "race", parts) })
	}
	writers.Wait()
	if r.IntN(4) == 0 {
		c.readBack(ctx, r, s, first, slots[len(slots)-1])
	}
}

func span(first, end, stride int) []int {
	var slots []int
	for slot := first; slot < end; slot += stride {
		slots = append(slots, slot)
	}
	return slots
}

// write sends samples until they are answered for good, or gives up on them at random.
func (c *checker) write(ctx context.Context, r *rand.Rand, purpose string, parts []record.Part) (answered bool) {
	if len(parts) == 0 {
		return false
	}
	batch, samples, forbidden := c.record.Send(parts), 0, 0
	for i, s := range batch {
		samples += len(s.Samples)
		if r.IntN(10) == 0 { // the same series, spelt otherwise
			batch[i].Labels = append(slices.Clone(s.Labels), wire.Label{Name: "absent"})
			slices.Reverse(batch[i].Labels)
		}
	}
	if r.IntN(30) == 0 {
		batch, forbidden = append(batch, c.forbiddenSeries(r)), 1
	}
	old := 0
	if c.lab != nil && r.IntN(30) == 0 {
		batch, old = append(batch, c.expiredSeries(fmt.Sprint("g", r.IntN(groups)))), 1
		forbidden++
	}
	header, body := pick(r, []func([]wire.Series) (http.Header, []byte){wire.WriteV1, wire.WriteV2})(batch)
	for ctx.Err() == nil {
		server, began, sent := pick(r, c.servers), time.Now(), c.record.Now()
		// Most writers soon hang up, which leaves writes in doubt, and keeps the load going during a fault.
		attempt, hangUp := context.WithTimeout(ctx, pick(r, []time.Duration{time.Second / 4, time.Second / 2, time.Second / 2, 12 * time.Second}))
		answer := c.api.postWrite(attempt, server+"/api/v1/write", header, body)
		status, saved, text := answer.status, answer.saved, answer.text
		hangUp()
		c.history.Info("write", "purpose", purpose, "server", server, "sent", sent, "answered", c.record.Now(), "ms", time.Since(began).Milliseconds(),
			"series", len(batch), "samples", samples, "id", parts[0].Series.Labels.Get("id"), "rival", parts[0].Rival, "first", batch[0].Samples[0].Time,
			"status", status, "saved", saved, "text", text)
		c.tally.Count(fmt.Sprint("writes with status ", status), 1)
		if status == http.StatusNoContent || status == http.StatusBadRequest {
			c.tally.Require(record.Answered, (status == http.StatusNoContent) == (saved == samples+forbidden),
				"a write of %d samples at tick %d got %d with %d saved: %s", samples+forbidden, sent, status, saved, text)
			if old > 0 || answer.expired > 0 {
				c.tally.Require(record.Expires, answer.expired == old,
					"a write at tick %d had %d expired samples, and its answer counts %d: %s", sent, old, answer.expired, text)
			}
			c.record.Answer(parts, samples-saved)
			c.tally.Count(savedSamples, saved)
			return true
		}
		c.tally.Require(record.Answered, status == 0 || status == http.StatusServiceUnavailable, "a write at tick %d got %d: %s", sent, status, text)
		if r.IntN(3) == 0 {
			break
		}
		lab.Sleep(ctx, 50*time.Millisecond)
	}
	return false
}

// save writes all slots of some series, and does not give up.
func (c *checker) save(ctx context.Context, r *rand.Rand, series []*record.Series) error {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.Patience)
	defer cancel()
	for _, s := range series {
		for !c.write(ctx, r, "stand-in", []record.Part{{Series: s, Slots: span(0, len(s.Times), 1)}}) {
			if ctx.Err() != nil {
				return fmt.Errorf("saving %s: %w", s.Labels, ctx.Err())
			}
		}
	}
	return nil
}

// forbiddenSeries returns a series of one sample that must be refused. An export that shows it has invented it.
func (c *checker) forbiddenSeries(r *rand.Rand) wire.Series {
	const reservedNaN, year10000 = 0x7FF000C047E57ED0, 253402300800000
	labels, sample := map[string]string{"run": c.run, "forbidden": "yes"}, wire.Sample{Time: c.now}
	switch r.IntN(5) {
	case 0:
		labels["source"] = "synthetic"
	case 1:
		sample.Bits = reservedNaN
	case 2:
		sample.Time = year10000
	case 3:
		labels["long"] = strings.Repeat("x", 30<<10)
	default:
		for len(labels) <= 256 {
			labels[fmt.Sprint("wide", len(labels))] = "w"
		}
	}
	return wire.Series{Labels: wire.FromMap(labels), Samples: []wire.Sample{sample}}
}

// A request changes data.
type request struct {
	path   string
	header http.Header
	body   []byte
}

// A receipt is the answer to a write. Its status is 0 if none came.
type receipt struct {
	status, saved, expired, epoch int
	text, ticket                  string
	// lacksEpoch says that an attempt without one was refused, as it must be after an override.
	lacksEpoch bool
}
