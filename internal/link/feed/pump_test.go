package feed

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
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

func (c *counter) Credit() *flow.Credit      { return c.credit }
func (*counter) Worked()                     {}
func (*counter) Need(int)                    {}
func (*counter) WaitsFor(string)             {}
func (*counter) SparseTail(time.Duration)    {}
func (*counter) Sparse(time.Duration)        {}
func (*counter) Overridden(stream.Overrides) {}
func (*counter) Unconfirmed([]int)           {}

func (c *counter) Send(frame *flow.Buffer, _ time.Duration) {
	c.frames++
	c.credit.Sent(frame)
	frame.Release()
}

type sourceFunc func() (stream.Record, error)

func (f sourceFunc) Next() (stream.Record, error) { return f() }
func (sourceFunc) Close()                         {}

// A source that finds its pump not started may pass a refusal on, so no data must precede that.
func TestAPumpHasStartedIfAFailureWouldFollowData(t *testing.T) {
	for records := range 2 {
		floor, err := flow.NewLedger(1<<20).Reserve(flow.Large, PumpFloor)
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

// A reader that slows down would otherwise keep the windows of its fast days for minutes.
func TestWindowsThatAreTooLargeForTheReaderAreParked(t *testing.T) {
	for windows, wantOpens := range map[int]int{2 << 20: 1, 100 << 20: 2} {
		synctest.Test(t, func(t *testing.T) {
			account := flow.NewAccount(flow.NewLedger(1 << 30).Empty(flow.Large))
			frame := flow.Grant{Bytes: PumpFloor, Frame: PumpFloor}
			out := &counter{credit: flow.NewCredit(frame)}
			ctx, leave := context.WithCancel(t.Context())
			opens, n := 0, 0
			source := sourceFunc(func() (stream.Record, error) {
				n++
				return stream.AppendName(nil, fmt.Appendf(nil, "%01000d", n)), nil
			})
			account.Borrow(windows)
			go func() {
				_ = NewPump(ctx, out, account, Parking{Review: 5 * time.Second}).Run(stream.Request{},
					func(stream.Request) (stream.Source, error) {
						opens++
						return source, nil
					})
			}()
			for range 7 * 32 { // 1 MiB a second, past one review
				time.Sleep(time.Second / 32)
				out.credit.Add(frame)
			}
			leave()
			synctest.Wait()
			if opens != wantOpens {
				t.Errorf("a source with %d bytes of windows was opened %d times", windows, opens)
			}
		})
	}
}
