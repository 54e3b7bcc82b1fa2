package feed

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A keyRecorder is an outlet that keeps the key of each record.
type keyRecorder struct {
	counter
	keys []string
}

func (r *keyRecorder) Send(frame *flow.Buffer, starved time.Duration) {
	for record, err := range stream.All(frame.Bytes) {
		if err == nil {
			r.keys = append(r.keys, string(record.Key()))
		}
	}
	r.counter.Send(frame, starved)
}

func TestSkippedKeysCanBeHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := []stream.Record{
			stream.AppendProgress(nil, series.Key("b")),
			stream.AppendGap(nil, 0, series.After(series.Key("b"), nil)),
			stream.AppendName(nil, series.Key("c")),
			stream.AppendProgress(nil, series.Key("d")),
			stream.AppendGap(nil, 1, series.After(series.Key("d"), nil)),
		}
		slow := sourceFunc(func() (record stream.Record, _ error) {
			if time.Sleep(2 * maxDelay); len(records) == 0 {
				return nil, io.EOF
			}
			record, records = records[0], records[1:]
			return record, nil
		})
		out := &keyRecorder{counter: counter{credit: flow.NewCredit(flow.Grant{Bytes: 1 << 20, Frame: PumpFloor})}}
		pump := NewPump(t.Context(), out, flow.NewAccount(flow.NewLedger(1<<30).Empty(flow.Large)), Parking{})
		req := stream.Request{After: series.After(series.Key("a"), nil)}
		pump.HideSkippedKeys(req.After)
		err := pump.Run(req, func(stream.Request) (stream.Source, error) { return slow, nil })
		if want := []string{"", "a", "c", "", "c"}; err != nil || !slices.Equal(out.keys, want) {
			t.Errorf("the records have the keys %q, and the error is %v; want %q", out.keys, err, want)
		}
	})
}
