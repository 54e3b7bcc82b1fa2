package driver

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// twoRoots relay tasks that take a second. But the one named cut.invalid reaches no worker, and says so after its dialTime.
type twoRoots struct{ dialTime time.Duration }

func (f twoRoots) RoundTrip(r *http.Request) (*http.Response, error) {
	takes, answer := task.PollWait, []byte("{}")
	if r.URL.Host == "cut.invalid" {
		takes, answer = f.dialTime, result.ErrorLine(fault.New(fault.Unavailable, "unreachable"))
	} else if r.URL.Path == task.RunPath {
		takes = time.Second
	}
	body, out := io.Pipe()
	go func() {
		for end := time.Now().Add(takes); time.Now().Before(end) && timing.Sleep(r.Context(), task.PollWait); {
			_, _ = io.WriteString(out, " ") // a heartbeat
		}
		if r.Context().Err() == nil {
			_, _ = out.Write(answer)
		}
		out.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestTasksKeepAwayFromARootThatDoesNotReachTheirWorkers(t *testing.T) {
	for _, dialTime := range []time.Duration{time.Second / 2, 10 * time.Second} {
		t.Run(fmt.Sprint(dialTime), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, err := fetch.New(fetch.Config{Servers: []string{"http://cut.invalid", "http://sound.invalid"}})
				if err != nil {
					t.Fatal(err)
				}
				client.Simulate(twoRoots{dialTime})
				p := &Pool{Client: client, Tasks: 2, Notify: func(string) {}, Workers: []task.Worker{{Name: "a", Cores: 1}, {Name: "b", Cores: 1}}}
				p.Start(t.Context())
				defer p.Close(t.Context())
				var orders sync.WaitGroup
				began := time.Now()
				for range 100 {
					orders.Go(func() {
						if _, err := p.Do(t.Context(), Order{Day: task.Day{Action: task.Check}}); err != nil {
							t.Error(err)
						}
					})
				}
				if orders.Wait(); time.Since(began) > 58*time.Second {
					t.Errorf("50 s of work took %v on the simulated clock", time.Since(began))
				}
			})
		})
	}
}
