package promql

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A counter rises by 1 each millisecond, and each step has a hundred runs of it in its range.
func TestALongRangeIsNotCopiedForEachRun(t *testing.T) {
	const runs, run, span = 400, 1000, 100_000
	env, points := unlimited(func() error { return nil }), 0
	w := &window{Grid: newGrid(calendar.Ticks{Start: 2 * span, Step: run}, runs*run-1), Function: "increase", Range: span}
	s := &slider{window: w, env: env, memory: env.hold("the range"), emit: func(c column) error {
		for _, v := range c.values {
			if points++; v < span-0.001 || v > span+0.001 {
				t.Errorf("the increase is %v", v)
			}
		}
		return nil
	}}
	s.chooseKernel()
	moved := 0
	for first := int64(0); first < runs*run; first += run {
		var samples chunk.Samples
		for at := first; at < first+run; at++ {
			samples.Append(at, float64(at))
		}
		before := s.held
		if err := s.add(series.Key("m"), samples); err != nil {
			t.Fatal(err)
		}
		if kept := s.held.Len() - run; kept > 0 && &s.held.Times[kept-1] != &before.Times[before.Len()-1] {
			moved += kept
		}
	}
	if err := s.endSeries(); err != nil || points != w.Grid.Steps || moved > 8*runs*run {
		t.Errorf("%d points of %d moved %d samples of %d: %v", points, w.Grid.Steps, moved, runs*run, err)
	}
}

// After each run, the test spoils the middle of what is held. Only a function that looked there again would notice.
func TestALongRangeIsNotSearchedAtEachStep(t *testing.T) {
	const runs, run, span = 300, 100, 10_000
	for function, want := range map[string]float64{"increase": 0, "min_over_time": 5, "max_over_time": 5} {
		env, points := unlimited(func() error { return nil }), 0
		w := &window{Grid: newGrid(calendar.Ticks{Start: run - 1, Step: run}, runs*run-1), Function: function, Range: span}
		s := &slider{window: w, env: env, memory: env.hold("the range"), emit: func(c column) error {
			points += len(slices.DeleteFunc(c.values, func(v float64) bool { return v != want }))
			return nil
		}}
		s.chooseKernel()
		for first := int64(0); first < runs*run; first += run {
			var samples chunk.Samples
			for at := first; at < first+run; at++ {
				samples.Append(at, 5)
			}
			if err := s.add(series.Key("m"), samples); err != nil {
				t.Fatal(err)
			}
			copy(s.held.Values[max(s.held.Len()-run/2, 0):], []float64{9, 1})
		}
		if err := s.endSeries(); err != nil || points != runs {
			t.Errorf("%s gave %d of %d points as %v: %v", function, points, runs, want, err)
		}
	}
}

// The step of the run's last sample is the first of the second column.
func TestOneSampleOfAnEvenRunIsLeftForTheNextColumn(t *testing.T) {
	env, points := unlimited(func() error { return nil }), []float64{}
	w := &window{Grid: newGrid(calendar.Ticks{Step: 10}, 10*blockSteps), Function: selectValue, Range: 5}
	s := &slider{window: w, env: env, memory: env.hold("the range"), emit: func(c column) error {
		points = append(points, c.values...)
		return nil
	}}
	s.chooseKernel()
	run := chunk.Samples{Times: []int64{10*blockSteps - 10, 10 * blockSteps}, Values: []float64{1, 2}}
	if err := s.add(series.Key("m"), run); err != nil {
		t.Fatal(err)
	}
	if err := s.endSeries(); err != nil || len(points) != blockSteps+1 || !slices.Equal(points[blockSteps-1:], run.Values) {
		t.Errorf("%d points end with %v: %v", len(points), points[max(len(points)-2, 0):], err)
	}
}
