package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
)

func TestAQueuedWriteIsSentAgainLongerThanOneThatFailed(t *testing.T) {
	for retryAfter, want := range map[string]time.Duration{"": DefaultRetryFor, "1": budgetPatience} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{config: Config{Servers: []string{"a"}, RetryFor: DefaultRetryFor, Notify: func(string) {}}}
			c.answered.Store(true)
			header := http.Header{writeproto.WrittenHeader: {"0"}, "Retry-After": {retryAfter}}
			refusal := &StatusError{fault.New(fault.Unavailable, "send again"), http.StatusServiceUnavailable, header, true}
			began, attempts := time.Now(), c.newAttempts(0)
			for err := error(nil); err == nil; {
				err = attempts.failed(t.Context(), refusal)
			}
			if took := time.Since(began); took < want || took > want+2*budgetPause {
				t.Errorf("with Retry-After %q, it gave up after %v", retryAfter, took)
			}
		})
	}
}

func TestARequestGivesUpBesideAFullServerAndADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{config: Config{Servers: []string{"full", "dead"}, RetryFor: DefaultRetryFor, Notify: func(string) {}}}
		c.answered.Store(true)
		answers := map[string]error{"full": fault.New(fault.MemoryBudget, "full"), "dead": fault.New(fault.Unavailable, "dead")}
		began, attempts := time.Now(), c.newAttempts(0)
		for err := error(nil); err == nil && time.Since(began) < 2*budgetPatience; {
			err = attempts.failed(t.Context(), answers[attempts.server()])
		}
		if took := time.Since(began); took < budgetPatience || took > budgetPatience+2*DefaultRetryFor {
			t.Errorf("it went on for %v", took)
		}
	})
}

// A restarter is servers that each take work to answer, and are down in the given spans of seconds.
type restarter struct {
	began time.Time
	work  time.Duration
	down  map[string][][2]int
}

func (s restarter) isDown(host string) bool {
	second := int(time.Since(s.began).Seconds())
	return slices.ContainsFunc(s.down[host], func(span [2]int) bool { return span[0] <= second && second < span[1] })
}

// hold calls beat until the work is done, and fails if the server goes down first.
func (s restarter) hold(r *http.Request, beat func()) error {
	for began := time.Now(); !s.isDown(r.URL.Host); time.Sleep(native.HeartbeatInterval) {
		if time.Since(began) >= s.work {
			return nil
		}
		beat()
	}
	return io.ErrUnexpectedEOF
}

func (s restarter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == pingPath {
		s.work = 0
	}
	if r.Header.Get(native.HeartbeatHeader) == "" || s.isDown(r.URL.Host) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, s.hold(r, func() {})
	}
	var first, beat, last []byte
	if r.URL.Path == "/api/v1/export" {
		var empty result.State
		first, beat = native.Preamble(native.Version), native.AppendFrame(nil, native.Heartbeat, 0, nil)
		last = native.AppendFrame(nil, native.End, 0, empty.Trailer().Line())
	} else {
		beat, last = []byte(" "), []byte("{}")
	}
	body, w := io.Pipe()
	go func() {
		_, _ = w.Write(first)
		err := s.hold(r, func() { _, _ = w.Write(beat) })
		if err == nil {
			_, _ = w.Write(last)
		}
		w.CloseWithError(err)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestARequestGivesUpOnlyWhenNoServerHasAnsweredForItsPatience(t *testing.T) {
	const forever = 1 << 20
	requests := map[string]func(context.Context, *Client) error{
		"export": func(ctx context.Context, c *Client) error {
			if _, err := c.Open(everything(), nil, 0).Next(ctx); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		},
		"survey": func(ctx context.Context, c *Client) error {
			_, err := c.Survey(ctx, everything(), 1)
			return err
		},
		"plain": func(ctx context.Context, c *Client) error {
			response, err := c.Do(ctx, Form("/", nil))
			if err == nil {
				response.Body.Close()
			}
			return err
		},
	}
	var crashes [][2]int
	for second := 10; second < 1000; second += 11 {
		crashes = append(crashes, [2]int{second, second + 1})
	}
	for name, c := range map[string]struct {
		down            map[string][][2]int
		needsHeartbeats bool
		givesUpAt       time.Duration
	}{
		"a rolling restart":            {down: map[string][][2]int{"a": {{1, 16}}, "b": {{40, 55}}}},
		"two restarts of the only one": {down: map[string][][2]int{"a": {{1, 25}, {35, 60}}}, needsHeartbeats: true},
		"all leave": {
			down: map[string][][2]int{"a": {{1, forever}}, "b": {{1, forever}}}, givesUpAt: time.Second + DefaultRetryFor,
		},
		"the request breaks its server": {
			down: map[string][][2]int{"a": crashes}, needsHeartbeats: true, givesUpAt: (8*11 - 1 + 33) * time.Second,
		},
	} {
		for kind, request := range requests {
			if kind == "plain" && c.needsHeartbeats {
				continue
			}
			t.Run(name+", "+kind, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					client, err := New(Config{Servers: []string{"http://a", "http://b"}[:len(c.down)]})
					if err != nil {
						t.Fatal(err)
					}
					began := time.Now()
					client.Simulate(restarter{began, 50 * time.Second, c.down})
					client.answered.Store(true)
					err = request(t.Context(), client)
					took := time.Since(began)
					if (err != nil) != (c.givesUpAt > 0) || err != nil && (took < c.givesUpAt || took > c.givesUpAt+2*time.Second) {
						t.Errorf("after %v: %v", took, err)
					}
				})
			})
		}
	}
}
