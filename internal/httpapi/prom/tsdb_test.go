package prom

import (
	"context"
	"errors"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestCancelledStatisticsEndWithinAFrame(t *testing.T) {
	f := newIdleFixture(t)
	var frame []byte
	for i := range 100 {
		frame = stream.AppendName(frame, keyOf(i))
	}
	f.records = append(f.records, frame)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	visits := 0
	err := nameReader{ctx: ctx, open: f.openScripted}.Series(func(series.Key) error { visits++; cancel(); return nil })
	if visits != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("it ends after %d series, with %v", visits, err)
	}
}
