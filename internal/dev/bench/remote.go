package bench

import (
	"context"
	"log/slog"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Remote is live traffic for a cluster that runs elsewhere. Its series and samples follow from its
// fields alone, so senders on several machines, and the reference, need not talk to each other.
type Remote struct {
	Traffic
	Generator topology.Synthetic
	Data      Data
	// From and To bound the minutes to send or to total, without To. They may lie beyond Data.Minutes.
	From, To int64
}

func (r Remote) dataset() *dataset {
	cfg := r.Generator
	cfg.Series = r.Series
	return newDataset(cfg, liveSource+"main", r.Data.Day, r.Data.Minutes).withChurn(r.Churn)
}

// Send writes this process's part of the minutes. The token and the authority come from the environment.
func (r Remote) Send(ctx context.Context, servers []string, log *slog.Logger) (Figures, error) {
	s, err := newSenders(r.Traffic, r.dataset(), fetch.Config{Servers: servers}, log)
	if err != nil {
		return nil, err
	}
	defer s.close()
	before, _ := processCPU(os.Getpid()) // zero where there is no /proc
	record, err := s.sendTimed(ctx, r.From, r.To, r.Traffic)
	if err != nil {
		return nil, err
	}
	after, _ := processCPU(os.Getpid())

	var f Figures
	f.add("cpu_client_ns_per_sample", (after-before)*1e9/float64(record.samples))
	f.add("requests_sent_again", float64(s.retried.Load()))
	f.addSending(record)
	return f, nil
}

// Totals returns what an export of the minutes must give once all parts are sent. No match means every series.
func (r Remote) Totals(ctx context.Context, match []string, stepped bool) (series.Totals, error) {
	data := r.dataset().during(r.From, r.To)
	if len(match) == 0 {
		match = data.all()
	}
	if stepped {
		return data.steppedTotals(ctx, match)
	}
	return data.totals(ctx, match)
}

// Backfill is Send for so many minutes of a few series at a time, which takes a fraction of the time.
func (r Remote) Backfill(ctx context.Context, servers []string, stride int64) (Figures, error) {
	clients := make([]*fetch.Client, r.Senders)
	for i := range clients {
		client, err := fetch.New(fetch.Config{Servers: []string{servers[i%len(servers)]}, RetryFor: senderPatience})
		if err != nil {
			return nil, err
		}
		defer client.Close()
		clients[i] = client
	}
	data, began := r.dataset().during(r.From, r.To), time.Now()
	days := load{
		data: data, start: data.start, end: data.end, minutes: stride,
		writers: r.Senders, part: r.Part, parts: r.Parts,
	}
	err := days.send(ctx, clients)
	var f Figures
	f.add("wall_seconds", time.Since(began).Seconds())
	return f, err
}

// Check exports the minutes, and fails unless the cluster holds exactly what all parts have sent. No match means every series.
func (r Remote) Check(ctx context.Context, servers, match []string) (Figures, error) {
	client, err := fetch.New(fetch.Config{Servers: servers})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	data := r.dataset().during(r.From, r.To)
	if len(match) == 0 {
		match = data.all()
	}
	query := fetch.Query{Match: match, Start: data.start, End: data.end}
	got, err := export.Run(ctx, export.Job{Client: client, Query: query, Format: "none"})
	if err != nil {
		return nil, err
	}
	want, err := data.totals(ctx, query.Match)
	if err != nil {
		return nil, err
	}
	var f Figures
	f.add("series", float64(want.Series))
	f.add("samples", float64(want.Samples))
	return f, check("the export of what was written", got.Totals, want)
}

// Ask queries the last hour of one device after another, until ctx ends. It checks every answer.
func (r Remote) Ask(ctx context.Context, servers []string, asking Asking) (f Figures, err error) {
	client, err := fetch.New(fetch.Config{Servers: servers})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	record, err := asking.forDevices(ctx, client, r.dataset().during(r.From, r.To), r.WaitLog)
	if err != nil {
		return nil, err
	}
	f.add("queries", float64(len(record.requests)))
	f.add("queries_per_second", float64(len(record.requests))/time.Since(record.began).Seconds())
	f.addSpread("query", timesOf(record.requests, sentRequest.wait))
	return f, nil
}
