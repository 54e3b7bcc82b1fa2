package fetch

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
)

// A blackHole is a connection that loses all packets from some frame on. Its socket still has room for a few frames.
type blackHole struct {
	http.ResponseWriter
	request    *http.Request
	opens      func(sent int) bool
	isOpen     bool
	sent, room int
}

func (b *blackHole) Unwrap() http.ResponseWriter { return b.ResponseWriter }

func (b *blackHole) Write(p []byte) (int, error) {
	isPayload := len(p) > 100
	b.isOpen = b.isOpen || isPayload && b.opens(b.sent)
	b.sent += len(p)
	if !b.isOpen {
		return b.ResponseWriter.Write(p)
	}
	if isPayload {
		b.room--
	}
	if b.room < 0 {
		<-b.request.Context().Done()
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

// forgettingFrames makes a server that no longer has any frame that it is asked for again.
func forgettingFrames(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), "resend=", "resend=99999", 1)))
		next.ServeHTTP(w, r)
	})
}

// exportInBubble requires all of data from a server with slow connections. On a real clock,
// a busy machine can make a stripe join too late, or a sound connection seem stuck.
func exportInBubble(t *testing.T, data apitest.Data, wrap func(http.Handler) http.Handler) (queries int64, notices []string) {
	synctest.Test(t, func(t *testing.T) {
		slowly := tapping(func(_ *http.Request, _ int, p []byte) []byte {
			time.Sleep(200 * time.Microsecond)
			return p
		})
		pipes := apitest.NewPipes()
		server := apitest.Serve(t, apitest.Options{Data: data, Listener: pipes, Wrap: func(next http.Handler) http.Handler {
			return slowly(wrap(next))
		}})
		trailer, said, err := drain(t, Config{Servers: []string{server.URL}}, everything(), func(c *Client) {
			c.transport.DialContext = pipes.Dial
		})
		if err != nil || trailer.Totals != data.Totals() || trailer.Partial() {
			t.Fatalf("got %+v, %v; want %+v", trailer, err, data.Totals())
		}
		queries, notices = server.Opened.Load(), said
	})
	return queries, notices
}

func TestStripes(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(7000, 1440)
	isStripe := func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/stripe") }

	t.Run("share one query", func(t *testing.T) {
		var striped atomic.Int64
		queries, _ := exportInBubble(t, data, tapping(func(r *http.Request, _ int, p []byte) []byte {
			if isStripe(r) {
				striped.Add(int64(len(p)))
				time.Sleep(rand.N(2 * time.Millisecond)) // so that frames overtake each other
			}
			return p
		}))
		if striped.Load() < 1<<20 || queries != 1 {
			t.Errorf("%d bytes came on stripes, of %d queries", striped.Load(), queries)
		}
	})
	t.Run("retired", func(t *testing.T) {
		// The tree holds back all but the first frame until the stripes have joined and been retired.
		var joined, left sync.WaitGroup
		joined.Add(3)
		left.Add(3)
		server := apitest.Serve(t, apitest.Options{Data: data[:1000], OnFrame: func(_ context.Context, n int) error {
			switch n {
			case 0:
				time.Sleep(2 * native.HeartbeatInterval) // so that the headers come first, as on a busy machine
			case 1:
				joined.Wait()
			}
			return nil
		}})
		client, _ := New(Config{Servers: []string{server.URL}})
		r, err := openResponse(t.Context(), client.newAttempts(0), Query{}, everything().values())
		if err != nil {
			t.Fatal(err)
		}
		defer r.close()
		frame, err := r.next() // an export can be joined from then on
		if err != nil {
			t.Fatal(err)
		}
		var stripes []io.Reader
		for range 3 {
			answer, err := client.send(r.ctx, server.URL, Form("/api/v1/export/stripe", url.Values{"id": {r.stripeID}}))
			if err != nil {
				t.Fatal(err)
			}
			defer answer.Body.Close()
			stripes = append(stripes, answer.Body)
		}
		retire := Form(stripePath, url.Values{"id": {r.stripeID}, "keep": {"1"}})
		if answer, err := client.send(r.ctx, server.URL, retire); err != nil || answer.Body.Close() != nil {
			t.Fatal(err)
		}
		var carried atomic.Int64
		for _, stripe := range stripes {
			r.mu.Lock()
			r.addConnection(func() {
				defer left.Done()
				body, _ := io.ReadAll(stripe)
				carried.Add(int64(len(body)))
				r.read(bytes.NewReader(body))
			})
			r.mu.Unlock()
			joined.Done()
		}
		var state result.State
		for ; err == nil && frame.Kind == native.Records; frame, err = r.next() {
			if err := state.Add(frame.Records.Bytes); err != nil {
				t.Fatal(err)
			}
		}
		// Each stripe may have been waiting for one more frame.
		if left.Wait(); err != nil || state.Trailer().Totals != data[:1000].Totals() || carried.Load() > 3*80_000 {
			t.Errorf("got %+v, %v; retired stripes carried %d bytes", state.Trailer(), err, carried.Load())
		}
	})
	t.Run("refused", func(t *testing.T) {
		var refused atomic.Bool
		queries, _ := exportInBubble(t, data, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if isStripe(r) {
					refused.Store(true)
					r.Body = io.NopCloser(strings.NewReader("id=guess"))
				}
				next.ServeHTTP(w, r)
			})
		})
		if !refused.Load() || queries != 1 {
			t.Errorf("refused: %v; %d queries", refused.Load(), queries)
		}
	})
	// The connection takes three more frames, which go nowhere, and then blocks for good.
	for name, stuck := range map[string]func(*http.Request) bool{
		"a stuck stripe's frames are sent again": isStripe,
		"and those of the first connection":      func(r *http.Request) bool { return !isStripe(r) },
	} {
		t.Run(name, func(t *testing.T) {
			var joined, struck atomic.Bool
			queries, notices := exportInBubble(t, data, func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					next.ServeHTTP(&blackHole{ResponseWriter: w, request: r, room: 3, opens: func(sent int) bool {
						if isStripe(r) && sent > 200_000 {
							joined.Store(true)
						}
						return stuck(r) && joined.Load() && sent > 200_000 && !struck.Swap(true)
					}}, r)
				})
			})
			if !struck.Load() || queries != 1 {
				t.Errorf("struck: %v; %d queries; %q", struck.Load(), queries, notices)
			}
		})
	}
	for name, hang := range map[string]bool{"cut": false, "silent": true} {
		t.Run(name, func(t *testing.T) {
			var struck atomic.Bool
			strike := tapping(func(r *http.Request, sent int, p []byte) []byte {
				if !isStripe(r) || sent < 200_000 || struck.Swap(true) {
					return p
				}
				if hang {
					<-r.Context().Done()
				}
				return nil
			})
			queries, notices := exportInBubble(t, data, func(next http.Handler) http.Handler { return strike(forgettingFrames(next)) })
			if !struck.Load() || queries < 2 || hang && !strings.Contains(notices[0], "stuck") {
				t.Errorf("struck: %v; %d queries; %q", struck.Load(), queries, notices)
			}
		})
	}
}

// script serves one export whose first connection carries what play sends.
func script(t *testing.T, play func(send func(kind native.Kind, sequence uint64))) *response {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(native.Preamble(1))
		play(func(kind native.Kind, sequence uint64) {
			_, _ = w.Write(native.AppendFrame(nil, kind, sequence, nil))
			_ = http.NewResponseController(w).Flush()
		})
	}))
	t.Cleanup(server.Close)
	client, _ := New(Config{Servers: []string{server.URL}})
	r, err := openResponse(t.Context(), client.newAttempts(0), Query{}, everything().values())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.close)
	return r
}

// A heartbeat can fire between the numbering of a frame and its write, on the same connection.
func TestAHeartbeatMayPrecedeTheFrameBeforeIt(t *testing.T) {
	r := script(t, func(send func(native.Kind, uint64)) {
		send(native.Heartbeat, 1)
		send(native.Records, 0)
	})
	if frame, err := r.next(); err != nil || frame.Kind != native.Records {
		t.Errorf("got %+v, %v", frame, err)
	}
}

func TestHeartbeatsBeyondAMissingFrameAreNoSignOfLife(t *testing.T) {
	r := script(t, func(send func(native.Kind, uint64)) {
		send(native.Heartbeat, 0)
		for range 100 {
			send(native.Heartbeat, 1)
		}
	})
	if r.readers.Wait(); r.watchdog.signs.Load() != 2 || !r.overtaken() { // the connection, and the first heartbeat
		t.Errorf("%d signs of life", r.watchdog.signs.Load())
	}
}

// The server stops altogether with its frames out of order, for longer than a stuck stripe is given.
func TestAPausedServerIsNoStuckStripe(t *testing.T) {
	var requests atomic.Int64
	pinged, awake := make(chan struct{}), make(chan struct{})
	r := script(t, func(send func(native.Kind, uint64)) {
		if requests.Add(1) > 1 {
			close(pinged)
			<-t.Context().Done()
			return
		}
		send(native.Records, 1)
		<-awake
		send(native.Records, 0)
	})
	go r.watchStripes()
	go func() {
		select {
		case <-pinged:
			time.Sleep(3 * stuckGrace)
		case <-r.ctx.Done():
		}
		close(awake)
	}()
	if frame, err := r.next(); err != nil || frame.Sequence != 0 {
		t.Errorf("got %+v, %v", frame, err)
	}
}

// The tree fails only once the client has had a heartbeat, and with it the status 200.
func TestAFailureAfterHeartbeatsKeepsItsCode(t *testing.T) {
	written := make(chan struct{}, 1000)
	server := apitest.Serve(t, apitest.Options{
		Wrap: tapping(func(_ *http.Request, sent int, p []byte) []byte {
			if sent == 0 {
				written <- struct{}{}
			}
			return p
		}),
		OnFrame: func(context.Context, int) error {
			<-written
			return fault.New(fault.ShardUnavailable, "no quorum")
		},
	})
	config := Config{Servers: []string{server.URL}}
	stepped := everything()
	stepped.Step, stepped.End = 1000, 1000 // which fails while it is opened
	for _, query := range []Query{everything(), stepped} {
		if _, _, err := drain(t, config, query); !fault.Is(err, fault.ShardUnavailable) {
			t.Errorf("the export got %v", err)
		}
	}
	client, _ := New(config)
	if _, err := client.Survey(t.Context(), everything(), 1); !fault.Is(err, fault.ShardUnavailable) {
		t.Errorf("the survey got %v", err)
	}
}
