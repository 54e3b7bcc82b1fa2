package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Devices times a dashboard's query: the last hour of one device's stored series. It does so for one client
// alone, and then for many. A few devices get most of the queries.
type Devices struct {
	// Endpoint is "export" or "query_range".
	Endpoint string
	Clients  int
	Duration time.Duration
}

// A device is what a query for it must give.
type device struct {
	request fetch.Request
	want    series.Totals
	// checked holds the hashes of the answers that were decoded and found right. Decoding
	// each again would take the benchmark more CPU than the cluster needs to make it.
	checked sync.Map
}

// Run measures once.
func (d Devices) Run(ctx context.Context, r *Rig) (Figures, error) {
	if r.Data.StoredSeries == 0 {
		return nil, errors.New("there are no devices to ask for; give --stored-series")
	}
	devices := d.list(r.data, r.data.size, r.random)
	// The first queries open the links, as only those after a start have to.
	if _, err := d.ask(ctx, r, devices, d.Clients, d.Duration/2); err != nil {
		return nil, err
	}
	var f Figures
	alone, err := d.ask(ctx, r, devices, 1, d.Duration)
	if err != nil {
		return nil, err
	}
	f.addSpread("alone", alone)

	before, began := r.cpuSeconds(), time.Now()
	crowded, err := d.ask(ctx, r, devices, d.Clients, d.Duration)
	wall, after := time.Since(began), r.cpuSeconds()
	if err != nil {
		return nil, err
	}
	f.addSpread("crowded", crowded)
	f.addQueryCPU(before, after, len(crowded))
	f.add("queries_per_second", float64(len(crowded))/wall.Seconds())
	return f, nil
}

// list returns up to so many devices, without the huge one, in a random order.
func (d Devices) list(data *dataset, most int64, random *rand.Rand) (devices []*device) {
	start, end := max(data.start, data.end+1-60*minute), data.end
	byName, c := make(map[string]*device), data.cursor()
	for n := range data.fleet.Keys(0, min(most, data.fleet.Devices()), data.source) {
		key := c.key(n)
		name := string(key.Get("device"))
		if name == hugeDevice {
			continue
		}
		if byName[name] == nil {
			byName[name] = &device{request: d.request(fmt.Sprintf("{device=%q}", name), start, end)}
			devices = append(devices, byName[name])
		}
		samples := c.samples(n, start, end)
		if d.Endpoint == "query_range" {
			samples = atEachMinute(chunk.Samples{}, c.samples(n, max(data.start, start-promql.DefaultLookback), end), start, end)
		}
		if samples.Len() > 0 {
			byName[name].want.Add(key.Hash(), int64(samples.Len()), samples.Summarize().Sum)
		}
	}
	random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	return devices
}

func (d Devices) request(match string, start, end int64) fetch.Request {
	if d.Endpoint == "export" {
		return exportRequest(fetch.Query{Match: []string{match}, Start: start, End: end}, "ndjson")
	}
	form := url.Values{"query": {match}, "start": {moment(start)}, "end": {moment(end)}, "step": {"60"}}
	return fetch.Form("/api/v1/query_range", form)
}

// ask has some clients send one query after another for a time, and returns how long each took.
func (d Devices) ask(ctx context.Context, r *Rig, devices []*device, clients int, duration time.Duration) ([]time.Duration, error) {
	group, ctx := errgroup.WithContext(ctx)
	times, deadline := make([][]time.Duration, clients), time.Now().Add(duration)
	for i := range clients {
		// The most wanted device of 50,000 gets a seventh of the queries, and the first hundred over half.
		popular := rand.NewZipf(rand.New(rand.NewPCG(r.random.Uint64(), 0)), 1.1, 1, uint64(len(devices)-1))
		client, err := fetch.New(r.access)
		if err != nil {
			return nil, err
		}
		defer client.Close()
		group.Go(func() error {
			var answer bytes.Buffer
			for len(times[i]) == 0 || time.Now().Before(deadline) {
				asked, began := devices[popular.Uint64()], time.Now()
				if err := readAnswer(ctx, client, asked.request, &answer); err != nil {
					return err
				}
				times[i] = append(times[i], time.Since(began))
				if err := d.check(asked, answer.Bytes()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(times...), err
}

// Asking says how many clients query one device after another, and how long each pauses in between.
type Asking struct {
	Clients int
	Pause   time.Duration
}

// forDevices queries the end of data until ctx ends. It checks every answer.
func (a Asking) forDevices(ctx context.Context, client *fetch.Client, data *dataset, log io.Writer) (*sending, error) {
	const devicesForEachClient = 100
	d := Devices{Endpoint: "export"}
	devices := d.list(data, int64(devicesForEachClient*a.Clients), rand.New(rand.NewPCG(data.config.Seed, 0)))
	record, waits := &sending{began: time.Now()}, startWaitLog(ctx, log)
	clients, ctx := errgroup.WithContext(ctx)
	for first := range a.Clients {
		clients.Go(func() error {
			var answer bytes.Buffer
			for i := first; timing.Sleep(ctx, a.Pause); i += a.Clients {
				device, began := devices[i%len(devices)], time.Now()
				if err := readAnswer(context.WithoutCancel(ctx), client, device.request, &answer); err != nil {
					waits.failed()
					return err
				}
				record.add(began, began, 0, 0)
				waits.answered(began, 1)
				if err := d.check(device, answer.Bytes()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return record, errors.Join(clients.Wait(), waits.close())
}

func readAnswer(ctx context.Context, client *fetch.Client, request fetch.Request, into *bytes.Buffer) error {
	response, err := client.Do(ctx, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	into.Reset()
	_, err = into.ReadFrom(response.Body)
	return err
}

func (d Devices) check(asked *device, answer []byte) error {
	hash := xxhash.Sum64(answer)
	if _, isChecked := asked.checked.Load(hash); isChecked {
		return nil
	}
	var tally series.Tally
	var err error
	if d.Endpoint == "query_range" {
		tally, err = tallyMatrix(answer)
	} else if tally, err = tallyResponse(bytes.NewReader(answer), "ndjson"); errors.Is(err, io.EOF) {
		err = nil
	}
	if err == nil {
		err = check(string(asked.request.Body), tally.Totals(), asked.want)
	}
	if err == nil {
		asked.checked.Store(hash, nil)
	}
	return err
}

// tallyMatrix adds up the answer to a range query.
func tallyMatrix(text []byte) (tally series.Tally, err error) {
	var answer struct {
		Data struct {
			Result []struct {
				Metric series.Key
				Values [][2]json.Number
			}
		}
	}
	if err := json.Unmarshal(text, &answer); err != nil {
		return tally, err
	}
	for _, s := range answer.Data.Result {
		var points chunk.Samples
		for _, point := range s.Values {
			// A mistake in either shows in the checksum.
			seconds, _ := point[0].Int64()
			value, _ := strconv.ParseFloat(string(point[1]), 64)
			points.Append(seconds*1000, value)
		}
		tally.Add(s.Metric, points.Len(), points.Summarize().Sum)
	}
	return tally, nil
}
