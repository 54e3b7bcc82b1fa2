package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"os/exec"
	"strconv"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// PromQL times range queries over a stored day, read as JSON, on Sluice and on
// VictoriaMetrics with its cache off, if that is on PATH.
type PromQL struct {
	peer     *fetch.Client
	expected map[string]series.Totals // by the query's name
	body     bytes.Buffer             // kept, so that no run pays for its growth
}

type rangeQuery struct {
	name, text string
	minutes    int64 // the step
}

var rangeQueries = []rangeQuery{
	{"few", `sum by (region) (rate(grid_energy_watthours_total[5m]))`, 1},
	{"many", `sum by (feeder) (avg_over_time(grid_current_amperes[1h]))`, 60},
	{"each", `max_over_time(grid_voltage_volts[15m])`, 15},
	{"topk", `topk(10, avg_over_time(grid_current_amperes[15m]))`, 15},
	// Each series has a plan of its own, so that label does not match.
	{"ratio", `grid_reactive_power_kilovars / ignoring (plan) grid_active_power_kilowatts`, 5},
	{"all", `sum by (__name__, region) ({__name__=~"grid_.+"})`, 1},
}

// Run asks each system each query once. The first run loads the peer, and warms both.
func (p *PromQL) Run(ctx context.Context, r *Rig) (Figures, error) {
	if p.expected == nil {
		if err := p.prepare(ctx, r); err != nil {
			return nil, err
		}
		if _, err := p.Run(ctx, r); err != nil {
			return nil, err
		}
	}
	var f Figures
	logRatios := 0.0
	for _, q := range rangeQueries {
		meter := r.startMeter(ctx)
		got, wall, err := q.ask(ctx, r.client, r.data, &p.body)
		used := meter.stop()
		if err == nil {
			err = check(q.text, got, p.expected[q.name])
		}
		if err != nil {
			return nil, err
		}
		f.add(q.name+"_ms", milliseconds(wall))
		f.add(q.name+"_cpu_seconds", used.totalCPU())
		if p.peer == nil {
			continue
		}
		// Its language differs in the last digits, and at the ends of a series.
		theirs, theirWall, err := q.ask(ctx, p.peer, r.data, &p.body)
		if err == nil && math.Abs(float64(theirs.Samples-got.Samples)) > float64(got.Samples)/50 {
			err = fmt.Errorf("%d points, where Sluice has %d", theirs.Samples, got.Samples)
		}
		if err != nil {
			return nil, fmt.Errorf("victoria-metrics, %s: %w", q.text, err)
		}
		ratio := theirWall.Seconds() / wall.Seconds()
		f.add(q.name+"_victoria_metrics_ms", milliseconds(theirWall))
		f.add(q.name+"_speed_ratio", ratio)
		logRatios += math.Log(ratio)
	}
	if p.peer != nil {
		f.add("geometric_mean_speed_ratio", math.Exp(logRatios/float64(len(rangeQueries))))
	}
	return f, nil
}

func (p *PromQL) prepare(ctx context.Context, r *Rig) (err error) {
	if r.data.source != storedSource {
		return errors.New("the queries are timed on stored data; give --stored-series")
	}
	p.expected = make(map[string]series.Totals)
	for _, q := range rangeQueries {
		if p.expected[q.name], err = r.data.queryTotals(ctx, q.request(r.data)); err != nil {
			return err
		}
	}
	peer := victoriaMetrics()
	if _, missing := exec.LookPath(peer.program); missing != nil {
		r.Log.Warn("left out, as it is not on PATH", "peer", peer.program)
	} else {
		p.peer, err = r.startPeer(ctx, peer)
	}
	return err
}

// request runs from one step after midnight to the next midnight.
func (q rangeQuery) request(data *dataset) stream.Request {
	step := q.minutes * minute
	return stream.Request{Query: q.text, Start: data.start + step, End: data.end + 1, Step: step}
}

// ask returns the time to the last byte, and then parses the answer.
func (q rangeQuery) ask(ctx context.Context, client *fetch.Client, data *dataset,
	body *bytes.Buffer) (series.Totals, time.Duration, error) {
	req := q.request(data)
	request := fetch.Form("/api/v1/query_range", url.Values{
		"query": {q.text}, "start": {moment(req.Start)}, "end": {moment(req.End)},
		"step": {fmt.Sprint(req.Step / 1000)}, "nocache": {"1"},
	})
	body.Reset()
	began := time.Now()
	response, err := client.Do(ctx, request)
	if err != nil {
		return series.Totals{}, 0, err
	}
	defer response.Body.Close()
	if _, err := body.ReadFrom(response.Body); err != nil {
		return series.Totals{}, 0, err
	}
	wall := time.Since(began)
	totals, err := matrixTotals(body.Bytes())
	return totals, wall, err
}

func matrixTotals(body []byte) (series.Totals, error) {
	var answer struct {
		Status, Error string
		Data          struct {
			Result []struct {
				Metric series.Key
				Values [][2]json.RawMessage
			}
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Status != "success" {
		return series.Totals{}, errors.Join(err, fmt.Errorf("status %q: %s", answer.Status, answer.Error))
	}
	var tally series.Tally
	for _, s := range answer.Data.Result {
		for _, point := range s.Values {
			seconds, timeErr := strconv.ParseFloat(string(point[0]), 64)
			value, valueErr := strconv.ParseFloat(string(point[1][1:len(point[1])-1]), 64)
			if err := errors.Join(timeErr, valueErr); err != nil {
				return series.Totals{}, err
			}
			tally.Add(s.Metric, 1, series.Term(int64(math.Round(seconds*1000)), series.Bits(value)))
		}
	}
	return tally.Totals(), nil
}

// queryTotals evaluates a query on d in this process.
func (d *dataset) queryTotals(ctx context.Context, req stream.Request) (series.Totals, error) {
	return promql.Totals(ctx, req, func(raw stream.Request) stream.Source {
		filter, _ := selector.Compile(raw.Selectors) // the parser has compiled them before
		return &datasetScan{cursor: d.cursor(), req: raw, filter: filter}
	})
}

// A datasetScan yields the written samples of the series that a request selects. It ignores the request's cursor.
type datasetScan struct {
	*cursor
	req     stream.Request
	filter  selector.Filter
	next    int64
	rest    chunk.Samples
	encoder chunk.Encoder
}

func (s *datasetScan) Next() (stream.Record, error) {
	for ; s.rest.Len() == 0; s.next++ {
		if s.next == s.size {
			return nil, io.EOF
		}
		if s.filter.Matches(s.key(s.next)) {
			s.rest = s.samples(s.next, max(s.req.Start, s.start), min(s.req.End, s.end))
		}
	}
	var run chunk.Samples
	run, s.rest = s.rest.Cut()
	return stream.AppendPiece(nil, s.keyBuffer, run.Summarize(), s.encoder.Append(nil, run)), nil
}

func (*datasetScan) Close() {}
