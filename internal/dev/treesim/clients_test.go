package treesim

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/query"
)

func TestFiftySlowExportsDoNotDelayASmallQuery(t *testing.T) {
	long.Only(t)
	s := plain(4000, 4, 4, 2, 1)
	s.rate = 125e6
	scenario(t, "1 MB/s each", s, func(t *testing.T, c *cluster) {
		small := everything()
		small.Through = keyOf(9, "")
		slowest := func() (longest time.Duration) {
			for range 20 {
				began := time.Now()
				c.mustRead(small, nil)
				longest = max(longest, time.Since(began))
				time.Sleep(37 * time.Millisecond)
			}
			return longest
		}
		c.mustRead(small, nil) // dials the links
		idle := slowest()

		ctx, leave := context.WithCancel(t.Context())
		var exports sync.WaitGroup
		for range 50 {
			result, err := c.process("root-0").engine.Open(ctx, everything(), query.Client{})
			if err != nil {
				t.Fatal(err)
			}
			exports.Go(func() {
				defer result.Close()
				frame, err := result.Next(ctx)
				for ; err == nil; frame, err = result.Next(ctx) {
					time.Sleep(time.Duration(len(frame.Bytes)) * time.Microsecond)
					result.Done(frame)
				}
				if ctx.Err() == nil {
					t.Errorf("an export ended early: %v", err)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		busy := slowest()
		leave()
		exports.Wait()
		if t.Logf("%v beside the exports, %v without", busy, idle); busy > max(2*idle, idle+10*time.Millisecond) {
			t.Error("the small query was held up")
		}
	})
}

func TestWorkEndsWithItsClient(t *testing.T) {
	scan := plain(4000, 4, 4, 2, 1)
	scan.work = func(string) time.Duration { return 10 * time.Millisecond }
	scenario(t, "in a scan that matches nothing", scan, func(t *testing.T, c *cluster) {
		ctx, leave := context.WithTimeout(t.Context(), 2*time.Second)
		defer leave()
		req := everything()
		req.Selectors = []selector.Selector{{{Name: "n", Value: "absent"}}}
		if _, err := c.read(ctx, req, nil); err == nil {
			t.Fatal("the scan ended before its client left")
		}
		time.Sleep(900 * time.Millisecond)
		c.requireIdle()
	})

	full := plain(2000, 2, 2, 1)
	full.ledgers = map[string]int64{"root-0": 5 << 20}
	scenario(t, "while queued", full, func(t *testing.T, c *cluster) {
		var admitted []*query.Result
		for {
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			patience := time.AfterFunc(2*time.Second, leave)
			result, err := c.process("root-0").engine.Open(ctx, everything(), query.Client{})
			if patience.Stop(); err == nil {
				admitted = append(admitted, result)
				continue
			}
			if queries := c.process("root-0").engine.Queries(); !errors.Is(err, context.Canceled) || len(queries) != len(admitted) {
				t.Errorf("the queued query ended with %v, and left %d beside the %d admitted", err, len(queries), len(admitted))
			}
			break
		}
		for _, result := range admitted {
			result.Close()
		}
		time.Sleep(900 * time.Millisecond)
		c.requireIdle()
	})
}
