package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/body"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

const (
	typeV2         = "application/x-protobuf;proto=io.prometheus.write.v2.Request"
	samplesWritten = "X-Prometheus-Remote-Write-Samples-Written"
)

func (f *fixture) post(payload []byte, header ...string) promtest.Reply {
	f.t.Helper()
	return f.postTo(writeproto.Path, bytes.NewReader(payload), header...)
}

// writeBody returns a request, and the totals of its samples.
func writeBody(count, samples int) (payload []byte, totals series.Totals) {
	var encoder writeproto.Encoder
	for i := range count {
		s := promtest.Minutes(samples, i)
		encoder.Add(promtest.Key(i), s)
		totals.Add(promtest.Key(i).Hash(), int64(samples), s.Summarize().Sum)
	}
	return encoder.AppendBody(nil), totals
}

func TestWritesOfEveryShapeArriveWhole(t *testing.T) {
	shapes := [][2]int{{0, 0}, {1, 1}, {2000, 1}, {100, 1440}}
	if !long.Short() { // near the size limit
		shapes = append(shapes, [2]int{200_000, 1}, [2]int{1, 600_000})
	}
	for _, shape := range shapes {
		for _, lengthKnown := range []bool{true, false} {
			f := newFixture(t)
			var got series.Tally
			f.save = inBatches(func(ctx context.Context, batch []write.Series, _ int64) (write.Result, error) {
				for _, s := range batch {
					got.Add(s.Key, s.Len(), s.Summarize().Sum)
				}
				return saveNothing(ctx, batch, 0)
			})
			payload, want := writeBody(shape[0], shape[1])
			var reader io.Reader = bytes.NewReader(payload)
			if !lengthKnown {
				reader = io.MultiReader(reader)
			}
			r := f.postTo(writeproto.Path, reader)
			r.Expect(t, http.StatusNoContent, "")
			if got.Totals() != want || r.Header.Get(samplesWritten) != fmt.Sprint(want.Samples) {
				t.Errorf("%v: saved %+v and reported %s, want %+v", shape, got.Totals(), r.Header.Get(samplesWritten), want)
			}
		}
	}
}

func TestAWaitingRequestHoldsLittleAndCanBeReadAgain(t *testing.T) {
	var request prompb.WriteRequest
	for i := range 3000 {
		name := []string{"", "a", "b"}[i%3] // the first is refused
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{{Name: name, Value: fmt.Sprintf("%0100d", i)}}, Samples: make([]prompb.Sample, 1),
		})
	}
	payload := promtest.Pack(t, &request)
	for _, perWrite := range []int{5000, 1500} {
		f, writes := newIdleFixture(t), 0
		f.save = func(_ context.Context, _ wire.Kind, source write.Source, _ int64) (write.Result, error) {
			var first, again []string
			canReread := source.CanReread()
			source.Read(func(key series.Key, _ *chunk.Samples) bool {
				first = append(first, string(key))
				return len(first) < perWrite
			})
			source.Shrink(0, canReread)
			if writes++; canReread != (writes == 1) {
				t.Errorf("write %d can be read again: %v", writes, canReread)
			}
			if len(first) < perWrite && f.ledger.Reserved() > body.BlockSize(len(payload)+1) {
				t.Errorf("a body of %d bytes holds %d", len(payload), f.ledger.Reserved())
			}
			if canReread {
				err := source.Reread(func(key series.Key) { again = append(again, string(key)) })
				if err != nil || len(first) != min(2000, perWrite) || !slices.Equal(first, again) {
					t.Errorf("it gave %d keys, and then %d: %v", len(first), len(again), err)
				}
			}
			return write.Result{}, nil
		}
		if status := f.serve(payload); status != 400 || writes != 1+2000/perWrite {
			t.Errorf("got %d after %d writes", status, writes)
		}
	}
}

func TestAWaitingRequestKeepsNoMessageThatItHasGivenBack(t *testing.T) {
	f := newIdleFixture(t)
	f.save = func(_ context.Context, _ wire.Kind, source write.Source, _ int64) (write.Result, error) {
		m := source.(*message)
		content := weak.Make(&m.content.Bytes[0])
		source.Read(func(series.Key, *chunk.Samples) bool { return true })
		source.Shrink(0, false)
		if runtime.GC(); content.Value() != nil {
			t.Errorf("a message of %d bytes is live, and %d are reserved", m.contentBytes, f.ledger.Reserved())
		}
		return write.Result{}, nil
	}
	for _, count := range []int{2000, 150_000} { // pooled, and not
		payload, _ := writeBody(count, 1)
		if status := f.serve(payload); status != 204 {
			t.Errorf("got %d", status)
		}
	}
}

func TestWriteRefusals(t *testing.T) {
	f := newFixture(t)
	good, _ := writeBody(1, 1)
	var framed bytes.Buffer
	framer := snappy.NewBufferedWriter(&framed)
	_, _ = framer.Write([]byte("text"))
	_ = framer.Close()
	noise := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	binary.PutUvarint(noise, 8<<20)

	f.post(good, "Content-Type", "application/json").Expect(t, 415, "application/json")
	f.post(good, "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v3.Request").Expect(t, 415, "v3")
	f.post(good, "Content-Encoding", "zstd").Expect(t, 415, "zstd")
	f.post(nil, "Content-Encoding", "Snappy").Expect(t, 400, "Snappy") // a coding has no case, so it is the body that is refused
	f.post(good, "Content-Type", typeV2).Expect(t, 400, "other remote write version")
	f.postTo(writeproto.Path+"?start=5", bytes.NewReader(good)).Expect(t, 400, "would ignore start")
	f.post(nil).Expect(t, 400, "Snappy")
	f.post(framed.Bytes()).Expect(t, 400, "Snappy's block format")
	f.post(good[:len(good)-3]).Expect(t, 400, "Snappy")
	f.post(snappy.Encode(nil, []byte{0x0A, 0x7F})).Expect(t, 400, "malformed")
	f.post(binary.AppendUvarint(nil, 1<<31)).Expect(t, 413, "decompressed body exceeds this server's limit of 11 MiB")
	f.post(noise).Expect(t, 413, "limit of 7.0 MiB")
	f.postTo(writeproto.Path, io.MultiReader(bytes.NewReader(noise))).Expect(t, 413, "limit of 7.0 MiB")
	f.post(promtest.Pack(t, &writev2.Request{Symbols: make([]string, 1e6)}), "Content-Type", typeV2).Expect(t, 413, "1000000 symbols")
}

func TestChunksAreSavedOrRefusedButNeverSkipped(t *testing.T) {
	f, saved := newFixture(t), 0
	f.save = inBatches(func(_ context.Context, batch []write.Series, _ int64) (write.Result, error) {
		for _, s := range batch {
			saved += s.Len()
		}
		return write.Result{}, nil
	})
	var encoder writeproto.Encoder
	for i := range writeproto.MaxChunks {
		encoder.AddChunk(promtest.Key(i), promtest.Minutes(20, i))
	}
	most := encoder.AppendBody(nil)
	encoder.AddChunk(promtest.Key(0), promtest.Minutes(20, 0))
	f.post(encoder.AppendBody(nil), "Content-Type", writeproto.ChunksType).Expect(t, 413, "4097 chunks")
	f.post(most).Expect(t, 400, "other remote write version")
	f.post(most, "Content-Type", writeproto.ChunksType).Expect(t, 204, "")
	if saved != 20*writeproto.MaxChunks {
		t.Errorf("%d samples were saved", saved)
	}
}

func TestValidPartsAreSaved(t *testing.T) {
	f := newFixture(t)
	f.save = inBatches(func(_ context.Context, batch []write.Series, _ int64) (write.Result, error) {
		return write.Result{Saved: len(batch) - 1, Refused: 1, Refusals: []write.Refusal{{Key: batch[0].Key, Reason: "a conflict"}}}, nil
	})
	var request prompb.WriteRequest
	for i := range 1000 {
		name := []string{"", "a"}[i%2]
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: []prompb.Label{{Name: name, Value: strconv.Itoa(i)}}, Samples: make([]prompb.Sample, 1)})
	}
	r := f.post(promtest.Pack(t, &request))
	r.Expect(t, 400, `series 1 {""="0"}: a label name is empty`)
	r.Expect(t, 400, "and 491 more")
	if got := r.Header.Get(samplesWritten); got != "499" {
		t.Errorf("%s samples are reported, want 499", got)
	}
	good, _ := writeBody(2, 1)
	f.post(good).Expect(t, 400, "a conflict")
}

func TestEveryFailureToSaveAsksForTheRequestAgain(t *testing.T) {
	payload, _ := writeBody(1, 1)
	for _, code := range []fault.Code{fault.MemoryBudget, fault.ShardUnavailable, fault.Internal, fault.BadRequest} {
		f := newFixture(t)
		f.save = inBatches(func(context.Context, []write.Series, int64) (write.Result, error) {
			return write.Result{}, fault.New(code, "the cause")
		})
		r := f.post(payload)
		if r.Expect(t, 503, "the cause"); r.Header.Get(samplesWritten) != "0" || (r.Header.Get("Retry-After") != "") != (code == fault.MemoryBudget) {
			t.Errorf("%s has the headers %v", code, r.Header)
		}
	}
}

func TestSymbolsExpandWithinTheReservation(t *testing.T) {
	const count = 4000 // of 30 KB each: twice the whole budget
	request := writev2.Request{Symbols: []string{"", "a", strings.Repeat("x", 30000), "id"}}
	for i := range count {
		request.Symbols = append(request.Symbols, strconv.Itoa(i))
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, uint32(4 + i)}, Samples: make([]writev2.Sample, 1)})
	}
	f := newFixture(t)
	f.save = inBatches(func(ctx context.Context, batch []write.Series, _ int64) (write.Result, error) {
		if held, reserved := int64(len(batch)*30000), f.ledger.Reserved(); held > reserved {
			t.Errorf("a batch holds %d bytes, and %d are reserved", held, reserved)
		}
		return saveNothing(ctx, batch, 0)
	})
	r := f.post(promtest.Pack(t, &request), "Content-Type", typeV2)
	if r.Expect(t, 204, ""); r.Header.Get(samplesWritten) != strconv.Itoa(count) {
		t.Errorf("headers: %v", r.Header)
	}
}

// serve runs a write without a socket.
func (f *fixture) serve(payload []byte) int {
	recorder := httptest.NewRecorder()
	f.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, writeproto.Path, bytes.NewReader(payload)))
	return recorder.Code
}

func TestAFullLedgerGives503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		payload, _ := writeBody(2000, 1)
		others, _ := f.ledger.Reserve(flow.Saving, f.ledger.Limit(flow.Saving)-100<<10)
		if status := f.serve(payload); status != 503 {
			t.Errorf("got %d", status)
		}
		time.AfterFunc(body.MemoryWait/2, others.Release)
		if status := f.serve(payload); status != 204 {
			t.Errorf("got %d after the memory was freed", status)
		}
	})
}

func (f *fixture) fillWithReaders() *flow.Reservation {
	return f.ledger.Charge(flow.Large, f.ledger.Limit(flow.Large))
}

func TestBodiesThatWereReadAheadKeepNoWriteOutOfAFullServer(t *testing.T) {
	payload, _ := writeBody(3000, 10)
	if body.BlockSize(len(payload)) <= body.SmallBytes {
		t.Fatalf("a body of %d bytes needs no memory of its own", len(payload))
	}
	for _, writers := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			defer f.fillWithReaders().Release()
			f.writeTogether(writers, payload)
		})
	}
}

func TestAWriteOffersNoSecondReadThatAFullServerWouldRefuse(t *testing.T) {
	f := newIdleFixture(t)
	defer f.fillWithReaders().Release()
	f.save = func(_ context.Context, _ wire.Kind, source write.Source, _ int64) (write.Result, error) {
		canReread := source.CanReread()
		source.Read(func(series.Key, *chunk.Samples) bool { return true })
		if source.Shrink(0, canReread); !canReread {
			return write.Result{}, nil
		}
		return write.Result{}, source.Reread(func(series.Key) {})
	}
	payload, _ := writeBody(7000, 10)
	if status := f.serve(payload); status != 204 {
		t.Errorf("got %d", status)
	}
}

func TestLargeBodiesLeaveRoomForTheirWritesOnAFullServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		defer f.fillWithReaders().Release()
		payload, _ := writeBody(7000, 10)
		f.writeTogether(8, payload)
	})
}

func TestWritesThatCannotFitHoldUpNoOtherAndGoOnWhenAFullServerEmpties(t *testing.T) {
	huge, _ := writeBody(20_000, 10)
	ordinary, _ := writeBody(3000, 10)
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		readers := f.fillWithReaders()
		var senders sync.WaitGroup
		senders.Go(func() { f.writeTogether(12, huge) })
		synctest.Wait()
		began := time.Now()
		if f.writeTogether(1, ordinary); time.Since(began) > time.Second {
			t.Errorf("an ordinary write took %v", time.Since(began))
		}
		readers.Release()
		senders.Wait()
	})
}

// writeTogether sends body so many times at once, and requires that all are saved.
func (f *fixture) writeTogether(writers int, payload []byte) {
	var senders sync.WaitGroup
	for i := range writers {
		request := httptest.NewRequestWithContext(f.ledger.Arrive(f.t.Context(), "host"), http.MethodPost, writeproto.Path, bytes.NewReader(payload))
		// All begin together, so that each has read its body when it queues for the rest.
		request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(payload[:2*body.FirstBytes]), pause(time.Millisecond), bytes.NewReader(payload[2*body.FirstBytes:])))
		senders.Go(func() {
			recorder := httptest.NewRecorder()
			if f.mux.ServeHTTP(recorder, request); recorder.Code != 204 {
				f.t.Errorf("write %d of %d got %d: %s", i, writers, recorder.Code, recorder.Body)
			}
		})
	}
	senders.Wait()
}

// A pause is an empty reader that takes its time.
type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}

func TestOverloadLeavesRoomToFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		// This coordinator has no memory for a request but what is prepaid.
		full := flow.NewLedger(f.ledger.Size())
		full.Charge(flow.Large, full.Free(flow.Large))
		full.Charge(flow.Saving, full.Free(flow.Saving))
		coordinator := write.New(write.Config{
			Topology: topology.Hold(topology.New(topology.Shape{Shards: 8, Tiers: []int{1}})), Ledger: full,
			Network: idleLeaders{delay: time.Millisecond},
		})
		defer coordinator.Close()
		var promised atomic.Int64
		f.save = func(ctx context.Context, kind wire.Kind, source write.Source, prepaid int64) (write.Result, error) {
			promised.Add(prepaid)
			time.Sleep(time.Millisecond) // until all have come that will
			if promised, reserved := promised.Load(), f.ledger.Reserved(); promised > reserved {
				t.Errorf("writes were told of %d bytes, and %d are reserved", promised, reserved)
			}
			time.Sleep(9 * time.Millisecond)
			promised.Add(-prepaid)
			result, err := coordinator.Save(ctx, kind, source, prepaid)
			if err != nil || result.Saved != 4000 {
				t.Errorf("%d bytes were enough to save %d series: %v", prepaid, result.Saved, err)
			}
			return result, err
		}
		payload, _ := writeBody(4000, 1)
		var senders sync.WaitGroup
		statuses := make([]int, 500)
		if long.Short() {
			statuses = statuses[:120]
		}
		for i := range statuses {
			senders.Go(func() { statuses[i] = f.serve(payload) })
		}
		senders.Wait()
		if i := slices.IndexFunc(statuses, func(status int) bool { return status != 204 }); i >= 0 {
			t.Errorf("request %d got %d", i, statuses[i])
		}
	})
}

// Far more large writes than the queue has places, each of which is refused many times.
func TestLargeWritesAreSavedInOrderAndSmallOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, saveTime = 40, time.Second
		f := newIdleFixture(t)
		var saved []int64
		var mu sync.Mutex
		f.save = inBatches(func(ctx context.Context, batch []write.Series, _ int64) (write.Result, error) {
			if first := batch[0].Times[0]; first < writers {
				mu.Lock()
				saved = append(saved, first)
				mu.Unlock()
				time.Sleep(saveTime)
			}
			return saveNothing(ctx, batch, 0)
		})
		var senders sync.WaitGroup
		for i := range int64(writers) {
			payload := promtest.Pack(t, &prompb.WriteRequest{
				Timeseries: []prompb.TimeSeries{{Labels: []prompb.Label{{Name: "a", Value: "b"}}, Samples: []prompb.Sample{{Timestamp: i}}}},
				Metadata:   []prompb.MetricMetadata{{Help: strings.Repeat("x", 9<<20)}},
			})
			senders.Go(func() {
				for status := 0; status != 204; {
					began := time.Now()
					request := httptest.NewRequestWithContext(f.ledger.Arrive(t.Context(), "host"), http.MethodPost, writeproto.Path, bytes.NewReader(payload))
					recorder := httptest.NewRecorder()
					f.mux.ServeHTTP(recorder, request)
					if status = recorder.Code; time.Since(began) > body.MemoryWait+saveTime || status != 204 && recorder.Header().Get("Retry-After") == "" {
						t.Errorf("a %d took %v, with %v", status, time.Since(began), recorder.Header())
					}
					time.Sleep(time.Duration(writers-i) * 997 * time.Microsecond) // the latest try hardest
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		small, _ := writeBody(2000, 1)
		for range 10 {
			if began := time.Now(); f.serve(small) != 204 || time.Since(began) > 0 {
				t.Error("an ordinary write was held up")
			}
			time.Sleep(saveTime)
		}
		if senders.Wait(); len(saved) != writers || !slices.IsSorted(saved) {
			t.Errorf("saved in the order %v", saved)
		}
	})
}

// Bodies of ordinary size are reserved whole once they have begun, so enough of them can hold up their like.
func TestStalledOrdinaryBodiesHoldUpOnlyTheirLike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newIdleFixture(t)
		small, _ := writeBody(2000, 1)
		readAhead, _ := writeBody(20_000, 1)
		stalled, end := io.Pipe()
		var senders sync.WaitGroup
		for range 2 * f.ledger.Limit(flow.Bodies) / int64(len(readAhead)) {
			request := httptest.NewRequest(http.MethodPost, writeproto.Path, io.MultiReader(bytes.NewReader(readAhead[:2*body.FirstBytes]), stalled))
			request.ContentLength = int64(len(readAhead))
			senders.Go(func() { f.mux.ServeHTTP(httptest.NewRecorder(), request) })
		}
		synctest.Wait()
		if reserved := f.ledger.Reserved(); reserved == 0 || reserved > f.ledger.Limit(flow.Bodies) {
			t.Errorf("they hold %d bytes, and their quota is %d", reserved, f.ledger.Limit(flow.Bodies))
		}
		if start := time.Now(); f.serve(small) != 204 || time.Since(start) > 0 {
			t.Error("a small write was held up")
		}
		end.CloseWithError(os.ErrDeadlineExceeded)
		if senders.Wait(); f.serve(readAhead) != 204 {
			t.Error("their like is still held up once they are dropped")
		}
	})
}

// A pipeListener lets a real http.Server run on a fake clock.
type pipeListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l pipeListener) Close() error { close(l.accepted); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestUnfinishedBodiesHoldUpNoOthersAndAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, listener := newIdleFixture(t), pipeListener{accepted: make(chan net.Conn)}
		web := &http.Server{Handler: f.mux}
		go func() { _ = web.Serve(listener) }()
		defer web.Close()
		start := make([]byte, 6<<20)
		binary.PutUvarint(start, 9<<20)
		begin := func(sent int) net.Conn {
			near, far := net.Pipe()
			listener.accepted <- far
			go func() { _, _ = io.Copy(io.Discard, near) }()
			go fmt.Fprintf(near, "POST %s HTTP/1.1\r\nHost: sluice\r\nContent-Length: 7000000\r\n\r\n%s", writeproto.Path, start[:sent])
			t.Cleanup(func() { near.Close() })
			return near
		}
		for range 500 {
			begin(100)
		}
		synctest.Wait()
		if reserved := f.ledger.Reserved(); reserved != 0 {
			t.Errorf("500 stalled bodies hold %d bytes", reserved)
		}
		for range 5 {
			begin(6 << 20)
		}
		synctest.Wait()
		small, _ := writeBody(2000, 1)
		readAhead, _ := writeBody(20_000, 1)
		if len(readAhead) <= body.SmallBytes {
			t.Fatalf("a body of %d bytes needs no memory to arrive", len(readAhead))
		}
		if start := time.Now(); f.serve(small) != 204 || f.serve(readAhead) != 204 || time.Since(start) > 0 {
			t.Error("an ordinary write was held up")
		}
		if free := f.ledger.Free(flow.Large); free < f.ledger.Limit(flow.Large)/5 {
			t.Errorf("stalled large bodies leave %d bytes to queries", free)
		}

		time.Sleep(body.MaxSilence + time.Second)
		if reserved := f.ledger.Reserved(); reserved != 0 {
			t.Errorf("%d bytes are reserved after the silence", reserved)
		}

		trickle := begin(2 * body.FirstBytes)
		synctest.Wait()
		turn := f.ledger.Reserved()
		for range params.BodyLimit/time.Second - 1 {
			time.Sleep(time.Second)
			_, _ = trickle.Write([]byte{0})
		}
		if reserved := f.ledger.Reserved(); reserved == 0 || reserved != turn {
			t.Errorf("a trickling body began with %d bytes, and has %d just before the time limit", turn, reserved)
		}
		time.Sleep(2 * time.Second)
		if reserved := f.ledger.Reserved(); reserved != 0 {
			t.Errorf("%d bytes are reserved after the time limit", reserved)
		}
	})
}

func FuzzWriteBody(f *testing.F) {
	payload, _ := writeBody(3, 3)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if status := newIdleFixture(t).serve(payload); status != 204 && status != 400 && status != 413 {
			t.Errorf("got %d", status)
		}
	})
}
