package feed

import (
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A counter is an outlet that counts its frames.
type counter struct {
	credit *flow.Credit
	frames int
}

func (c *counter) Credit() *flow.Credit { return c.credit }
func (*counter) Need(int)               {}
func (*counter) WaitsFor(string)        {}

func (c *counter) Send(frame *flow.Buffer, _ time.Duration) {
	c.frames++
	frame.Release()
}

type sourceFunc func() (stream.Record, error)

func (f sourceFunc) Next() (stream.Record, error) { return f() }
func (sourceFunc) Close()                         {}

// A source that finds its pump not started may pass a refusal on, so no data must precede that.
func TestAPumpHasStartedIfAFailureWouldFollowData(t *testing.T) {
	for records := range 2 {
		floor, err := flow.NewLedger(1<<20).Reserve(flow.Pinned, PumpFloor)
		if err != nil {
			t.Fatal(err)
		}
		out := &counter{credit: flow.NewCredit(flow.Grant{Bytes: PumpFloor, Frame: PumpFloor})}
		pump := NewPump(t.Context(), out, flow.NewAccount(floor), Parking{})
		left, started, refusal := records, false, errors.New("refused")
		source := sourceFunc(func() (stream.Record, error) {
			if left--; left >= 0 {
				return stream.AppendName(nil, series.Key("a")), nil
			}
			started = pump.Started()
			return nil, refusal
		})
		err = pump.Run(stream.Request{}, func(stream.Request) (stream.Source, error) { return source, nil })
		if !errors.Is(err, refusal) || out.frames != records || started != (records > 0) {
			t.Errorf("after %d records: started is %v, %d frames were sent, and the error is %v", records, started, out.frames, err)
		}
	}
}
