package bench

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"
)

// PromQL times range queries over a stored day, read as JSON, on Sluice and on
// VictoriaMetrics with its cache off, if that is on PATH.
type PromQL struct {
	systems []*system
	body    bytes.Buffer // kept, so that no run pays for its growth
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
func (p *PromQL) Run(ctx context.Context, r *Rig) (f Figures, err error) {
	if r.data.source != storedSource {
		return nil, errors.New("the queries are timed on stored data; give --stored-series")
	}
	if p.systems == nil {
		if p.systems, err = r.systems(ctx, victoriaMetrics()); err != nil {
			return nil, err
		}
		if _, err := p.Run(ctx, r); err != nil {
			return nil, err
		}
	}
	logRatios := 0.0
	for _, q := range rangeQueries {
		wall, cpu, err := p.time(ctx, p.systems[0], q, r.data)
		if err != nil {
			return nil, err
		}
		f.add(q.name+"_ms", milliseconds(wall))
		f.add(q.name+"_cpu_seconds", cpu)
		for _, peer := range p.systems[1:] {
			theirWall, _, err := p.time(ctx, peer, q, r.data)
			if err != nil {
				return nil, err
			}
			ratio := theirWall.Seconds() / wall.Seconds()
			f.add(q.name+"_"+peer.name+"_ms", milliseconds(theirWall))
			f.add(q.name+"_speed_ratio", ratio)
			logRatios += math.Log(ratio)
		}
	}
	if len(p.systems) > 1 {
		f.add("geometric_mean_speed_ratio", math.Exp(logRatios/float64(len(rangeQueries))))
	}
	return f, nil
}

// time asks a query from one step after midnight to the next midnight, and checks the answer.
func (p *PromQL) time(ctx context.Context, s *system, q rangeQuery, data *dataset) (wall time.Duration, cpu float64, err error) {
	step, examiner, before := q.minutes*minute, newExaminer(s), s.cpuSeconds()
	wall, err = examiner.ask(ctx, question{
		text: q.text, start: data.start + step, end: data.end + 1, step: step, devices: data.allDevices(), isUncached: true, dialect: 0.1,
	}, &p.body)
	if cpu = s.cpuSeconds() - before; err == nil {
		_, err = examiner.check(ctx, data)
	}
	return wall, cpu, err
}
