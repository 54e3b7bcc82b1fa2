package fetch

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/series"
)

func everything() Query { return Query{Match: []string{"m"}, End: series.MaxTime} }

// drain reads an export to its end, and returns its trailer and the client's notices.
func drain(t *testing.T, config Config, query Query, changes ...func(*Client)) (trailer result.Trailer, notices []string, err error) {
	t.Helper()
	config.Notify = func(message string) { notices = append(notices, message) }
	client, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	// By this clock the client waits half of its time, so a large result gets stripes on a busy machine too.
	var ticks atomic.Int64
	client.now = func() time.Time { return time.UnixMicro(ticks.Add(1)) }
	for _, change := range changes {
		change(client)
	}
	stream := client.Open(query, nil, 0)
	defer stream.Close()
	var state result.State
	for {
		frame, err := stream.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return state.Trailer(), notices, nil
		}
		if err != nil {
			return result.Trailer{}, notices, err
		}
		if err := state.Add(frame.Bytes); err != nil {
			t.Fatal(err)
		}
		stream.Done(frame)
	}
}

func requireWhole(t *testing.T, data apitest.Data, urls ...string) (notices []string) {
	t.Helper()
	trailer, notices, err := drain(t, Config{Servers: urls}, everything())
	if err != nil || trailer.Totals != data.Totals() || trailer.Partial() {
		t.Fatalf("got %+v, %v; want %+v", trailer, err, data.Totals())
	}
	return notices
}

// A tap shows each write of a response to a function, which may change or withhold it.
type tap struct {
	http.ResponseWriter
	sent  int
	write func(sent int, p []byte) []byte
}

func (t *tap) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *tap) Write(p []byte) (int, error) {
	passed := t.write(t.sent, p)
	t.sent += len(p)
	if _, err := t.ResponseWriter.Write(passed); err != nil || len(passed) == len(p) {
		return len(p), err
	}
	_ = http.NewResponseController(t.ResponseWriter).Flush()
	conn, _, err := http.NewResponseController(t.ResponseWriter).Hijack()
	if err == nil {
		conn.Close()
	}
	return 0, io.ErrClosedPipe
}

func tapping(write func(r *http.Request, sent int, p []byte) []byte) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			next.ServeHTTP(&tap{ResponseWriter: w, write: func(sent int, p []byte) []byte { return write(r, sent, p) }}, r)
		})
	}
}

func cutAfter(limit int) func(http.Handler) http.Handler {
	return tapping(func(_ *http.Request, sent int, p []byte) []byte { return p[:min(len(p), max(0, limit-sent))] })
}

func TestCutResponsesJoinUp(t *testing.T) {
	data := apitest.Generate(20, 20_000) // so that most cuts fall inside a series
	spare := apitest.Serve(t, apitest.Options{Data: data, FrameBytes: 3000, Wrap: cutAfter(90_001)})
	first := apitest.Serve(t, apitest.Options{Data: data, FrameBytes: 1, Wrap: cutAfter(40_000)})
	if requireWhole(t, data, first.URL, spare.URL); first.Opened.Load() < 3 || spare.Opened.Load() < 3 {
		t.Errorf("the servers had %d and %d requests", first.Opened.Load(), spare.Opened.Load())
	}
	requireWhole(t, data, spare.URL)
}

func TestADamagedFrameIsFetchedAgain(t *testing.T) {
	data := apitest.Generate(100, 1440)
	var damaged atomic.Bool
	server := apitest.Serve(t, apitest.Options{Data: data, Wrap: tapping(func(_ *http.Request, sent int, p []byte) []byte {
		if sent > 100_000 && len(p) > 1000 && !damaged.Swap(true) {
			p[500] ^= 4
		}
		return p
	})})
	if notices := requireWhole(t, data, server.URL); len(notices) != 1 || !strings.Contains(notices[0], "CRC") {
		t.Errorf("the notices are %q", notices)
	}
}

func TestAFrozenServerIsLeft(t *testing.T) {
	data := apitest.Generate(100, 1440)
	spare := apitest.Serve(t, apitest.Options{Data: data})
	for _, limit := range []int{0, 100_000} {
		frozen := apitest.Serve(t, apitest.Options{Data: data, Wrap: tapping(func(r *http.Request, sent int, p []byte) []byte {
			if sent >= limit {
				<-r.Context().Done()
			}
			return p
		})})
		if notices := requireWhole(t, data, frozen.URL, spare.URL); len(notices) == 0 || !strings.Contains(notices[0], "silent") {
			t.Errorf("the notices are %q", notices)
		}
	}
}

// The tree takes as long as it takes the client to hear ten heartbeats, before the first frame and after it.
func TestAnIdleServerSendsHeartbeats(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(100, 1440)
	beats := make(chan struct{}, 1000)
	server := apitest.Serve(t, apitest.Options{Data: data, OnFrame: func(_ context.Context, n int) error {
		for i := 0; i < 10 && (n == 0 || n == 2); i++ {
			<-beats
		}
		return nil
	}})
	frames := 0
	client, _ := New(Config{Servers: []string{server.URL}})
	values := everything().values()
	values.Set("format", "native")
	response, err := new(watchdog).send(t.Context(), client, server.URL, Form("/api/v1/export", values))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for err = native.ReadPreamble(response.Body); err == nil; {
		var frame native.Frame
		if frame, err = native.ReadFrame(response.Body); frame.Kind == native.Heartbeat {
			frames++
			beats <- struct{}{}
		}
	}
	if !errors.Is(err, io.EOF) || frames < 20 {
		t.Errorf("%d heartbeats ended with %v", frames, err)
	}
}

func TestAWatchdogCountsOnlySilentWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watchdog
		ctx, cancel := context.WithCancelCause(t.Context())
		go w.watch(ctx, spareSilence, cancel)
		for range 50 {
			time.Sleep(native.HeartbeatInterval)
			w.signs.Add(1)
		}
		w.busy.Store(true)
		time.Sleep(time.Minute + time.Millisecond)
		w.busy.Store(false)
		began := time.Now()
		if <-ctx.Done(); time.Since(began) < spareSilence*3/4 || time.Since(began) > 500*time.Millisecond {
			t.Errorf("it barked after %v of silence", time.Since(began))
		}
	})
}

// withoutOpinion makes a server that is away when it is asked which shards it reaches.
func withoutOpinion(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle(trailerPath, http.NotFoundHandler())
	return mux
}

// A shard goes missing, the root dies, and the shard is back for the next root.
func TestAGapOutlivesItsResponse(t *testing.T) {
	data := apitest.Generate(300, 1440)
	after := series.Cursor{Key: data[20].Key, Time: series.EndOfSeries}
	first := apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{7: after}, Wrap: cutAfter(300_000)})
	second := apitest.Serve(t, apitest.Options{Data: data, Wrap: withoutOpinion})
	query := everything()
	query.AllowPartial = true
	trailer, _, err := drain(t, Config{Servers: []string{first.URL, second.URL}}, query)
	want := result.Trailer{Totals: data.Without(7, after).Totals(), Missing: []result.MissingShard{{Shard: 7, After: after}}}
	if err != nil || string(trailer.Line()) != string(want.Line()) || second.Opened.Load() != 1 {
		t.Errorf("got %s, %v; want %s", trailer.Line(), err, want.Line())
	}
}

// The shard is whole in the first response, and gives nothing to the second.
func TestAGapAfterResumingNamesWhatCame(t *testing.T) {
	data := apitest.Generate(300, 1440)
	dies := func(next http.Handler) http.Handler { return withoutOpinion(cutAfter(300_000)(next)) }
	first := apitest.Serve(t, apitest.Options{Data: data, Wrap: dies})
	second := apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{7: {}}})
	query := everything()
	query.AllowPartial = true
	trailer, _, err := drain(t, Config{Servers: []string{first.URL, second.URL}}, query)
	if err != nil || len(trailer.Missing) != 1 || trailer.Missing[0].After.IsZero() || trailer.Totals != data.Without(7, trailer.Missing[0].After).Totals() {
		t.Errorf("got %s, %v", trailer.Line(), err)
	}
	if _, _, err := drain(t, Config{Servers: []string{second.URL}}, everything()); err == nil {
		t.Error("a partial result passed without being allowed")
	}
}

func TestAWrongTrailerFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		lie := result.Trailer{Totals: series.Totals{Series: 1, Samples: 1}}
		_, _ = w.Write(native.AppendFrame(native.Preamble(1), native.End, 0, lie.Line()))
	}))
	defer server.Close()
	if _, _, err := drain(t, Config{Servers: []string{server.URL}}, everything()); !fault.Is(err, fault.Internal) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherClusterCannotFinishAnExport(t *testing.T) {
	data := apitest.Generate(300, 1440)
	first := apitest.Serve(t, apitest.Options{Data: data, Wrap: cutAfter(300_000)})
	second := apitest.Serve(t, apitest.Options{Cluster: "other"})
	if _, _, err := drain(t, Config{Servers: []string{first.URL, second.URL}}, everything()); !fault.Is(err, fault.BadRequest) {
		t.Errorf("got %v", err)
	}
}

func TestARefusalForMemoryIsWaitedOut(t *testing.T) {
	data := apitest.Generate(10, 10)
	var full *flow.Reservation
	var once sync.Once
	server := apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			next.ServeHTTP(w, r)
			once.Do(full.Release)
		})
	}})
	full, _ = server.Ledger.Reserve(flow.Large, server.Ledger.Limit(flow.Large))
	if notices := requireWhole(t, data, server.URL); len(notices) != 1 || !strings.Contains(notices[0], "memory_budget") {
		t.Errorf("the notices are %q", notices)
	}
}

func TestFailuresThatAreFinal(t *testing.T) {
	elsewhere := apitest.Serve(t, apitest.Options{})
	for code, handler := range map[fault.Code]http.HandlerFunc{
		fault.BadRequest: func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, elsewhere.URL+r.URL.Path, http.StatusTemporaryRedirect)
		},
		fault.ShardUnavailable: func(w http.ResponseWriter, _ *http.Request) {
			respond.Error(w, fault.New(fault.ShardUnavailable, "no quorum"))
		},
		fault.MemoryBudget: func(w http.ResponseWriter, _ *http.Request) {
			_, err := flow.NewLedger(100).Reserve(flow.Large, 1000)
			respond.Error(w, err)
		},
		fault.Unavailable: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
	} {
		server := httptest.NewServer(handler)
		_, _, err := drain(t, Config{Servers: []string{server.URL}, RetryFor: 100 * time.Millisecond}, everything())
		if server.Close(); !fault.Is(err, code) || elsewhere.Opened.Load() != 0 {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestTLSAndToken(t *testing.T) {
	server := apitest.Serve(t, apitest.Options{TLS: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer secret" {
				w.WriteHeader(http.StatusUnauthorized)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SLUICE_TOKEN", "secret")
	t.Setenv("SLUICE_CA_FILE", "")
	servers := []string{server.URL}
	if _, _, err := drain(t, Config{Servers: servers, CAFile: ca}, everything()); err != nil {
		t.Error(err)
	}
	for _, config := range []Config{{Servers: servers}, {Servers: servers, CAFile: ca, Token: "wrong"}} {
		if _, notices, err := drain(t, config, everything()); !fault.Is(err, fault.Unauthorized) || len(notices) > 0 {
			t.Errorf("got %v after %q", err, notices)
		}
	}
}

// Midnight passes during an export, and retention deletes the first hundred minutes of the data.
func TestOnlyAnExportFromTheBeginningFollowsTheCutoff(t *testing.T) {
	data, cutoff := apitest.Generate(300, 1440), apitest.Start+100*60_000
	for start, follows := range map[int64]bool{series.MinTime: true, 0: true, apitest.Start: false} {
		var starts []string
		server := apitest.Serve(t, apitest.Options{
			Data: data,
			Wrap: func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == result.CutoffPath {
						_, _ = io.WriteString(w, "{}")
						return
					}
					starts = append(starts, r.FormValue("start"))
					r.URL.RawQuery = r.PostForm.Encode() // since the body has now been read
					next.ServeHTTP(w, r)
				})
			},
			OnFrame: func(_ context.Context, n int) error {
				if n == 2 && len(starts) == 1 {
					return fault.Expired(cutoff)
				}
				return nil
			},
		})
		query := everything()
		query.Start = start
		trailer, notices, err := drain(t, Config{Servers: []string{server.URL}}, query)
		switch {
		case !follows && !fault.Is(err, fault.BadRequest):
			t.Errorf("from %d: got %v", start, err)
		case follows && (err != nil || trailer.Series != 300 || starts[1] != seconds(cutoff) || len(notices) != 1):
			t.Errorf("from %d: got %+v, %v, after the starts %q and the notices %q", start, trailer, err, starts, notices)
		}
	}
}

func TestAWriteThatNoRootConfirmsHasFailed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<h1>Please log in</h1>")
	}))
	defer server.Close()
	client, _ := New(Config{Servers: []string{server.URL}})
	if err := client.Write(t.Context(), nil); !fault.Is(err, fault.BadRequest) {
		t.Errorf("got %v", err)
	}
}
