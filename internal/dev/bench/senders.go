package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// senderPatience is how long a sender tries one request. Prometheus never gives up, but a benchmark must end.
	senderPatience = 5 * time.Minute
	// These are the defaults of Prometheus.
	minBackoff, maxBackoff = 30 * time.Millisecond, 5 * time.Second
)

// Traffic describes live writes as a fleet of Prometheus servers sends them.
type Traffic struct {
	Series int64
	// Senders is the number of connections. Each has one request under way at a time.
	Senders int
	// Churn is the share of the series that begin in a day, and also the share that end.
	Churn float64
	// Rate, unless it is zero, is the samples that are due a second. A wait then counts from when its request was due.
	Rate float64
	// Ramp is the time in which the rate rises from zero.
	Ramp time.Duration
	// WaitLog, if set, gets each second's counts and histogram of waits as they come.
	WaitLog io.Writer
	// Timeline, if set, gets a row of CSV for each second.
	Timeline io.Writer
	// Part, of Parts, is the share of the series that this process sends.
	Part, Parts int
}

// A group is the series that travel together in a request, minute after minute. As from a
// queue of Prometheus, their next minute leaves only when the last one has been saved.
type group struct {
	first, end int64 // places in the scatter
	minute     int64 // the next to send
	owed       int64 // the minutes that are due, and not saved
	// phase is how far into each minute the group is due, as a share.
	phase float64
}

// senders sends a dataset's series a minute at a time. They keep nothing for each series.
type senders struct {
	data    *dataset
	traffic Traffic
	order   scatter
	groups  []*group
	series  int64
	clients []*fetch.Client
	log     *slog.Logger
	// Only as many requests are encoded at once as there are cores, so that their buffers stay in the caches.
	encoders chan *requestEncoder
	retried  atomic.Int64
	waits    *waitLog // of the current send
}

type requestEncoder struct {
	writeproto.Encoder
	cursor       *cursor
	labels, body []byte
}

func newSenders(traffic Traffic, data *dataset, access fetch.Config, log *slog.Logger) (*senders, error) {
	s := &senders{
		data: data, traffic: traffic, order: newScatter(data.size), log: log,
		encoders: make(chan *requestEncoder, runtime.GOMAXPROCS(0)),
	}
	for range cap(s.encoders) {
		s.encoders <- &requestEncoder{cursor: data.cursor()}
	}
	s.formGroups(traffic)

	access.RetryFor = time.Nanosecond // write does that, in Prometheus's way
	access.Notify = s.noteRetry       // still called for a Retry-After, which Prometheus heeds too
	servers := access.Servers
	for sender := range traffic.Senders {
		access.Servers = []string{servers[pickServer(sender, traffic.Senders, len(servers))]}
		client, err := fetch.New(access)
		if err != nil {
			return nil, err
		}
		s.clients = append(s.clients, client)
	}
	return s, nil
}

// pickServer shares senders out unevenly: of n servers, server i has the weight n+i.
func pickServer(sender, senders, servers int) int {
	place := sender * (servers * (3*servers - 1) / 2) / senders
	server := 0
	for ; place >= servers+server; server++ {
		place -= servers + server
	}
	return server
}

// formGroups deals out the series, scattered over the order of keys. One group in five
// is smaller than a full request, like those that Prometheus sends at its deadline.
func (s *senders) formGroups(traffic Traffic) {
	size, parts := s.data.size, int64(max(traffic.Parts, 1))
	first, end := size*int64(traffic.Part)/parts, size*int64(traffic.Part+1)/parts
	s.series = end - first

	random := rand.New(rand.NewPCG(s.data.config.Seed, uint64(traffic.Part)))
	for place := first; place < end; {
		count := int64(requestSeries)
		if random.IntN(5) == 0 {
			count = 1 + random.Int64N(requestSeries)
		}
		g := &group{first: place, end: min(place+count, end), phase: float64(place-first) / float64(s.series)}
		s.groups, place = append(s.groups, g), g.end
	}
}

func (s *senders) close() { closeAll(s.clients) }

// send writes the minutes from one up to, but without, another, at rate samples a second or, for zero, at once.
func (s *senders) send(ctx context.Context, from, to int64, rate float64) (*sending, error) {
	return s.follow(ctx, s.plan(from, to, rate))
}

func (s *senders) plan(from, to int64, rate float64) *schedule {
	var period time.Duration
	if rate > 0 {
		period = time.Duration(float64(s.series) / rate * float64(time.Second))
	}
	plan := newSchedule(s.groups, from, to, period)
	plan.ramp = s.traffic.Ramp
	return plan
}

func (s *senders) follow(ctx context.Context, plan *schedule) (*sending, error) {
	record := &sending{began: plan.began, fixedRate: plan.period > 0}
	s.waits = startWaitLog(ctx, s.traffic.WaitLog)
	running, ctx := errgroup.WithContext(ctx)
	go record.logProgress(ctx, s.log)
	running.Go(func() error {
		plan.run(ctx)
		return nil
	})
	for _, client := range s.clients {
		running.Go(func() error {
			for {
				g, err := plan.next(ctx)
				if g == nil {
					return err
				}
				if err := s.sendMinute(ctx, client, g, plan.due(g, g.minute), record); err != nil {
					return err
				}
				plan.saved(g)
			}
		})
	}
	err := running.Wait()
	record.wall = time.Since(record.began)
	return record, errors.Join(err, s.waits.close())
}

// sendTimed is send for the minutes that a scenario measures.
func (s *senders) sendTimed(ctx context.Context, from, to int64, traffic Traffic) (*sending, error) {
	record, err := s.send(ctx, from, to, traffic.Rate)
	if err == nil && traffic.Timeline != nil {
		err = record.writeTimeline(traffic.Timeline)
	}
	return record, err
}

func (s *senders) sendMinute(ctx context.Context, client *fetch.Client, g *group, due time.Time, record *sending) error {
	body, samples := s.encode(g)
	if samples == 0 {
		return nil
	}
	left := time.Now()
	if !record.fixedRate {
		due = left
	}
	if err := s.write(ctx, client, body); err != nil {
		return fmt.Errorf("writing minute %d: %w", g.minute, err)
	}
	record.add(due, left, samples, len(body))
	s.waits.answered(due, samples)
	return nil
}

// write sends a request until it is saved, or refused for good.
func (s *senders) write(ctx context.Context, client *fetch.Client, body []byte) error {
	began := time.Now()
	request := fetch.Request{Method: http.MethodPost, Path: writeproto.Path, Header: http.Header{}, Body: body}
	writeproto.SetHeaders(request.Header)
	for pause := minBackoff; ; pause = min(2*pause, maxBackoff) {
		response, err := client.Do(ctx, request) // unlike client.Write, Prometheus does not wait to be asked for the body
		if err == nil {
			return response.Body.Close()
		}
		if !fault.Is(err, fault.Unavailable) || time.Since(began) > senderPatience {
			return err
		}
		s.noteRetry(err.Error())
		timing.Sleep(ctx, pause)
	}
}

func (s *senders) noteRetry(cause string) {
	s.waits.failed()
	if count := s.retried.Add(1); count&(count-1) == 0 {
		s.log.Warn("a request is sent again", "so_far", count, "cause", cause)
	}
}

func (s *senders) encode(g *group) (body []byte, samples int) {
	e := <-s.encoders
	defer func() { s.encoders <- e }()
	e.Reset()
	start := s.data.start + g.minute*minute
	for place := g.first; place < g.end; place++ {
		number := s.order.numberAt(place)
		if samples := e.cursor.samples(number, start, start+minute-1); samples.Len() > 0 {
			e.labels = e.cursor.appendLabels(e.labels[:0], number)
			e.AddEncoded(e.labels, samples)
		}
	}
	e.body = e.AppendBody(e.body[:0])
	return slices.Clone(e.body), e.Samples()
}

// keepSending sends from a minute on, at rate samples a second. Its result stops that, once all that was due is saved.
func (s *senders) keepSending(ctx context.Context, from int64, rate float64) (stop func() (*sending, error)) {
	var (
		plan    = s.plan(from, math.MaxInt64, rate)
		running errgroup.Group
		record  *sending
	)
	running.Go(func() (err error) {
		record, err = s.follow(ctx, plan)
		return err
	})
	return func() (*sending, error) {
		close(plan.stop)
		err := running.Wait()
		return record, err
	}
}

// progress returns the minutes before which all series are saved, and from which none is.
func (s *senders) progress() (saved, begun int64) {
	byMinute := func(a, b *group) int { return cmp.Compare(a.minute, b.minute) }
	return slices.MinFunc(s.groups, byMinute).minute, slices.MaxFunc(s.groups, byMinute).minute
}
