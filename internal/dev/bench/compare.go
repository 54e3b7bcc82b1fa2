package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Compare times the export of the same stored day from Sluice and from each peer that is on PATH.
//
// It leans towards the peers. They hold one copy, with no memory cap, and their
// samples are only counted, while Sluice's client decodes and verifies each one.
type Compare struct {
	// Format is none, for each system's fastest binary format, or ndjson or csv.
	Format string
	// Parallel is the number of requests that each export is split into.
	Parallel int

	peers []exportingPeer
}

type exportingPeer struct {
	name string
	peerFormat
	client *fetch.Client
}

// Run exports once from each system. The first run starts and loads the peers.
func (c *Compare) Run(ctx context.Context, r *Rig) (Figures, error) {
	if c.peers == nil {
		if err := c.startPeers(ctx, r); err != nil {
			return nil, err
		}
	}
	run, err := Export{Format: c.Format, Parallel: c.Parallel, Discard: true}.execute(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := r.checkExport(ctx, run.trailer); err != nil {
		return nil, err
	}
	var f Figures
	samples := run.trailer.Samples
	f.add("samples", float64(samples))
	f.add("sluice_million_samples_per_second", float64(samples)/1e6/run.wall.Seconds())
	if err := c.addPlainHTTP(ctx, &f, r, run.trailer.Totals); err != nil {
		return nil, err
	}
	for _, p := range c.peers {
		began := time.Now()
		got, err := c.read(ctx, p, r.data)
		wall := time.Since(began)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
		if got != samples {
			return nil, fmt.Errorf("%s returned %d samples of %d", p.name, got, samples)
		}
		f.add(p.name+"_million_samples_per_second", float64(samples)/1e6/wall.Seconds())
		f.add("sluice_to_"+p.name+"_ratio", wall.Seconds()/run.wall.Seconds())
	}
	return f, nil
}

// addPlainHTTP times Sluice's answer to one request from an outside client, which is read as a peer's is.
func (c *Compare) addPlainHTTP(ctx context.Context, f *Figures, r *Rig, want series.Totals) error {
	var name string
	var request fetch.Request
	var count func(io.Reader) (int64, error)
	switch c.Format {
	case "none":
		name, request, count = "sluice_remote_read", remoteRead(r.data, ""), countChunkFrames
	case "ndjson":
		name, request = "sluice_http", exportRequest(fetch.Query{Match: r.Match, Start: r.data.start, End: r.data.end}, "ndjson")
		count = func(body io.Reader) (int64, error) { return countOwnLines(body, want) }
	default:
		return nil
	}
	began := time.Now()
	response, err := r.client.Do(ctx, request)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer response.Body.Close()
	got, err := count(response.Body)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if got != want.Samples {
		return fmt.Errorf("%w: %s returned %d samples of %d", errWrongAnswer, name, got, want.Samples)
	}
	f.add(name+"_million_samples_per_second", float64(got)/1e6/time.Since(began).Seconds())
	return nil
}

// countOwnLines counts the timestamps in Sluice's ndjson, and checks its trailer.
func countOwnLines(body io.Reader, want series.Totals) (int64, error) {
	var trailer result.Trailer
	samples, err := countMessages(body, bufio.ScanLines, func(line []byte) (_ int64, err error) {
		_, rest, isSeries := bytes.Cut(line, []byte(`,"timestamps":[`))
		if !isSeries {
			trailer, err = result.ParseEnding(line)
			return 0, err
		}
		times, _, _ := bytes.Cut(rest, []byte("]"))
		return 1 + int64(bytes.Count(times, []byte(","))), nil
	})
	return samples, cmp.Or(err, check("the trailer", trailer.Totals, want))
}

// read counts a peer's samples. Parallel requests share out the values of the label "plan".
func (c *Compare) read(ctx context.Context, p exportingPeer, data *dataset) (int64, error) {
	plans := []string{""}
	if c.Parallel > 1 {
		plans = make([]string, min(c.Parallel, planCount))
		for i := range planCount {
			part := &plans[i%len(plans)]
			*part = strings.TrimPrefix(fmt.Sprintf("%s|p%02d", *part, i), "|")
		}
	}
	var total atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, plan := range plans {
		group.Go(func() error {
			response, err := p.client.Do(ctx, p.request(data, plan))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			samples, err := p.count(response.Body)
			total.Add(samples)
			return err
		})
	}
	err := group.Wait()
	return total.Load(), err
}

const planCount = 50

func (c *Compare) startPeers(ctx context.Context, r *Rig) error {
	if r.data.source != storedSource {
		return errors.New("the comparison is on stored data; give --stored-series")
	}
	for _, p := range []peer{victoriaMetrics(), prometheus()} {
		format, ok := p.formats[c.Format]
		if !ok {
			continue
		}
		systems, err := r.systems(ctx, p)
		if err != nil {
			return err
		}
		for _, s := range systems[1:] {
			client, err := fetch.New(s.reads)
			if err != nil {
				return err
			}
			c.peers = append(c.peers, exportingPeer{p.name, format, client})
		}
	}
	if c.peers == nil {
		return fmt.Errorf("no peer with the format %q is on PATH; Debian packages victoria-metrics and prometheus", c.Format)
	}
	return nil
}
