package bench

import (
	"context"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A remote write request has 2,000 series of one minute, as Prometheus sends them, or 20 of a day.
const (
	requestSeries  = 2000
	requestSamples = 20 * dayMinutes
)

// A load is some minutes of a dataset, as remote write requests.
type load struct {
	data       *dataset
	start, end int64
	// minutes is how much of a series goes into one request: 1 is live traffic, and a day is backfill.
	minutes int64
	// writers is the number of connections. Each has series of its own, and sends them in time order.
	writers int
	// part, of parts, is the share of the series that this process sends. Zero parts means all.
	part, parts int
}

// encode passes each request's body to send, from a goroutine for each writer.
func (l load) encode(ctx context.Context, send func(ctx context.Context, writer int, body []byte) error) error {
	block, span := min(requestSeries, requestSamples/l.minutes), l.minutes*minute
	return l.eachWriter(ctx, func(ctx context.Context, writer int) error {
		var encoder writeproto.Encoder
		c, parts := l.data.cursor(), int64(max(l.parts, 1))
		turn, turns := int64(writer)*parts+int64(l.part), int64(l.writers)*parts
		for from := l.start; from <= l.end; from += span {
			for first := turn * block; first < l.data.size; first += turns * block {
				encoder.Reset()
				for n := first; n < min(first+block, l.data.size); n++ {
					if samples := c.samples(n, from, min(from+span-1, l.end)); samples.Len() > 0 {
						encoder.Add(c.key(n), samples)
					}
				}
				if encoder.Samples() == 0 {
					continue
				}
				if err := send(ctx, writer, encoder.AppendBody(nil)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (l load) eachWriter(ctx context.Context, do func(ctx context.Context, writer int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for writer := range l.writers {
		group.Go(func() error { return do(ctx, writer) })
	}
	return group.Wait()
}

// send encodes the load as it goes, and writes it through the clients.
func (l load) send(ctx context.Context, clients []*fetch.Client) error {
	return l.encode(ctx, func(ctx context.Context, writer int, body []byte) error {
		return clients[writer%len(clients)].Write(ctx, body)
	})
}

// prepare encodes the whole load in memory, and returns a function that only has to send it.
func (l load) prepare(ctx context.Context, clients []*fetch.Client) (send func(context.Context) error, err error) {
	bodies := make([][][]byte, l.writers)
	err = l.encode(ctx, func(ctx context.Context, writer int, body []byte) error {
		bodies[writer] = append(bodies[writer], body)
		return ctx.Err()
	})
	return func(ctx context.Context) error {
		return l.eachWriter(ctx, func(ctx context.Context, writer int) error {
			for _, body := range bodies[writer] {
				if err := clients[writer%len(clients)].Write(ctx, body); err != nil {
					return err
				}
			}
			return nil
		})
	}, err
}
