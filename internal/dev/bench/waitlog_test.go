package bench

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Two senders write a request every 100 ms. One of them has a request that fails, and takes 2 s.
func TestTheLogsOfSeveralProcessesAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var texts [2]bytes.Buffer
		began := time.Now()
		logs := []*waitLog{startWaitLog(t.Context(), &texts[0]), startWaitLog(t.Context(), &texts[1])}
		for i := range 39 {
			time.Sleep(100 * time.Millisecond)
			for _, log := range logs {
				log.answered(time.Now().Add(-time.Millisecond), 5)
			}
			if i == 34 {
				logs[1].failed()
				logs[1].answered(time.Now().Add(-2*time.Second), 5)
			}
		}
		if err := errors.Join(logs[0].close(), logs[1].close()); err != nil {
			t.Fatal(err)
		}
		for second, want := range map[int64]string{1: "100 0 1 2007 2007", 2: "100 0 1 1 1", 3: "105 1 1 1 1"} {
			figures, err := SumWaits(strings.NewReader(texts[0].String()+texts[1].String()), began.Unix()+second, began.Unix()+second+1)
			var got []string
			for _, f := range figures {
				got = append(got, format(f.Value))
			}
			if strings.Join(got, " ") != want || err != nil {
				t.Errorf("second %d has %v, %v", second, figures, err)
			}
		}
	})
}

func TestARampReachesTheRate(t *testing.T) {
	plan := newSchedule(nil, 0, 0, time.Second)
	plan.ramp = 8 * time.Second
	for minute, want := range map[int64]time.Duration{1: 4 * time.Second, 4: 8 * time.Second, 5: 9 * time.Second} {
		if got := plan.due(&group{}, minute).Sub(plan.began); got != want {
			t.Errorf("minute %d is due after %v, not %v", minute, got, want)
		}
	}
}

func TestAHistogramsPercentilesAreWithinOnePercent(t *testing.T) {
	h := make(histogram)
	for i := range 1000 {
		h[stepOf(time.Duration(i+1)*time.Millisecond)]++
	}
	for _, q := range []float64{0.5, 0.99, 1} {
		if got := h.quantile(q); math.Abs(got/(1000*q)-1) > 0.01 {
			t.Errorf("quantile %v is %v", q, got)
		}
	}
}
