package growing_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const (
	meters = 100
	// The first editedSeconds are saved before the growth, and then edited. The writer adds the later ones.
	editedSeconds = 100
	newYear       = 1767225600000
)

// samplesOf returns those of all meters, for some seconds.
func samplesOf(from, to int64) e2e.Samples {
	samples := e2e.Samples{}
	for second := from; second < to; second++ {
		for meter := range meters {
			samples[e2e.Point{Name: fmt.Sprint("m", meter), Time: newYear + second*1000}] = float64(rand.IntN(1e6))
		}
	}
	return samples
}

// users write, delete and export without a pause. They repeat a change until it is confirmed.
type users struct {
	t       *testing.T
	c       *e2e.Cluster
	stop    context.CancelFunc
	running sync.WaitGroup

	// Each of these belongs to one user, until finish.
	written, edited e2e.Samples
	longestWrite    time.Duration
	exports         int
	failedExports   []string
}

func startUsers(t *testing.T, c *e2e.Cluster) *users {
	ctx, stop := context.WithCancel(t.Context())
	u := &users{t: t, c: c, stop: stop, written: e2e.Samples{}, edited: samplesOf(0, editedSeconds)}
	c.Save(u.edited)
	t.Cleanup(u.running.Wait)
	for _, act := range []func(turn int64){u.write, u.deleteAndExport} {
		u.running.Go(func() {
			for turn := int64(0); ctx.Err() == nil; turn++ {
				act(turn)
			}
		})
	}
	return u
}

func (u *users) insist(try func() bool) {
	for !try() && u.t.Context().Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
}

func (u *users) write(turn int64) {
	samples, began := samplesOf(editedSeconds+turn, editedSeconds+turn+1), time.Now()
	header, body := samples.RemoteWrite()
	u.insist(func() bool {
		request, _ := http.NewRequestWithContext(u.t.Context(), http.MethodPost, u.c.URL+"/api/v1/write", bytes.NewReader(body))
		request.Header = header
		response, err := u.c.HTTP.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if response.StatusCode/100 == 4 {
			u.t.Errorf("a sender would drop a write that gets %s", response.Status)
		}
		return response.StatusCode < http.StatusInternalServerError
	})
	maps.Copy(u.written, samples)
	u.longestWrite = max(u.longestWrite, time.Since(began))
	time.Sleep(2 * time.Millisecond)
}

func (u *users) deleteAndExport(turn int64) {
	moment := func(second int64) string {
		return time.UnixMilli(newYear + second*1000 - 500).UTC().Format(time.RFC3339Nano)
	}
	meter, second := fmt.Sprint("m", turn%meters), turn/meters%editedSeconds
	u.insist(func() bool {
		return e2e.Command(u.t, "delete", "--server", u.c.URL, "--match", meter, "--start", moment(second), "--end", moment(second+1), "--yes").Run() == nil
	})
	delete(u.edited, e2e.Point{Name: meter, Time: newYear + second*1000})

	var complaint bytes.Buffer
	export := e2e.Command(u.t, "export", "--server", u.c.URL, "--match", `{__name__=~"m.+"}`, "--format", "ndjson",
		"--start", moment(0), "--end", moment(editedSeconds))
	export.Stderr = &complaint
	text, err := export.Output()
	if err != nil {
		u.failedExports = append(u.failedExports, complaint.String())
		return
	}
	shown, err := e2e.ParseSamples(string(text))
	if u.exports++; err != nil || shown.Diff(u.edited) != nil {
		u.t.Errorf("a complete export is wrong: %v, %v", err, shown.Diff(u.edited))
	}
}

// finish stops them, and requires that the cluster has exactly what they were told.
func (u *users) finish() {
	u.stop()
	u.running.Wait()
	u.t.Logf("%d writes took up to %v; %d exports were checked, and %d failed", len(u.written)/meters, u.longestWrite, u.exports, len(u.failedExports))
	u.c.RequireHolds(0, u.written.With(u.edited))
}
