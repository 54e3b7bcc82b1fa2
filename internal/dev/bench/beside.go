package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// timeBeside times live writes and small queries, first alone and then beside one cold night after another.
func (n *Night) timeBeside(ctx context.Context, r *Rig) (f Figures, _ error) {
	data, from := n.source(r).dataset(), n.next
	s, err := newSenders(n.Traffic, data, r.access, r.Log)
	if err != nil {
		return nil, err
	}
	defer s.close()
	first, err := s.send(ctx, from, from+1, 0) // timed apart, since the leaders may have to look up every series
	if err != nil {
		return nil, err
	}
	f.add("first_minute_seconds", first.wall.Seconds())

	var (
		asker   errgroup.Group
		queries *sending
	)
	asking, stopAsking := context.WithCancel(ctx)
	asker.Go(func() (err error) {
		queries, err = Asking{Clients: 1, Pause: queryPause}.forDevices(asking, r.client, data.during(n.Fill.wholeFrom(), n.Fill.Until), nil)
		return err
	})
	stopSending := s.keepSending(ctx, from+1, cmp.Or(n.Rate, s.realRate()))
	usual, nights, err := n.repeatNights(ctx, r)
	stopAsking()
	writes, writeErr := stopSending()
	saved, begun := s.progress()
	n.next = begun
	if err := errors.Join(err, writeErr, asker.Wait()); err != nil {
		return nil, err
	}

	f.addSpread("usual_write", writes.waitsDuring(usual))
	f.addSpread("write", writes.waitsDuring(nights...))
	f.add("rate_kept_percent", 100*writes.rateKept())
	f.add("requests_sent_again", float64(s.retried.Load()))
	f.addSpread("usual_query", queries.waitsDuring(usual))
	f.addSpread("query", queries.waitsDuring(nights...))
	var lengths []time.Duration
	for _, night := range nights {
		lengths = append(lengths, night.length)
	}
	f.add("nights", float64(len(nights)))
	f.add("slowest_seconds", slices.Max(lengths).Seconds())
	f.add("wall_seconds", quantile(lengths, 0.5).Seconds())
	return f, r.readBack(ctx, data.during(from, saved))
}

// repeatNights lets a span pass, and then fills another with nights.
func (n *Night) repeatNights(ctx context.Context, r *Rig) (usual interval, nights []interval, _ error) {
	usual = interval{time.Now(), n.Span}
	timing.Sleep(ctx, n.Span)
	for spent := time.Duration(0); spent < n.Span; {
		run, err := n.timeCold(ctx, r, n.raw)
		if err != nil {
			return usual, nil, err
		}
		nights, spent = append(nights, interval{run.began, run.wall}), spent+run.wall
	}
	return usual, nights, nil
}
