package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// A discardingStore accepts every part.
type discardingStore struct{ onPart func() }

func (s discardingStore) RoundTrip(*http.Request) (*http.Response, error) {
	s.onPart()
	answer := httptest.NewRecorder()
	answer.Header().Set("ETag", `"1"`)
	return answer.Result(), nil
}

// runTask stands in for a driver that signs each part with url. It returns the memory that the task reserved.
func runTask(t *testing.T, options apitest.Options, work task.Task, url string, store discardingStore) (reserved int64, _ error) {
	tree := apitest.New(options)
	w := &Worker{ExportTo: []string{"http://127.0.0.1:1/lake/"}, Ledger: tree.Ledger, Cores: 4}
	w.Transport = func() (http.RoundTripper, error) { return store, nil }
	ctx, cancel := context.WithCancel(t.Context())
	var polling sync.WaitGroup
	defer polling.Wait()
	defer cancel()
	polling.Go(func() {
		for poll := (task.Poll{ID: "1"}); ctx.Err() == nil; {
			status := w.Poll(ctx, poll)
			poll.ListBytes += len(status.List)
			poll.Signed = map[int32]string{}
			for _, part := range status.Unsigned {
				poll.Signed[part.Number] = url
			}
		}
	})
	work.ID, work.List = "1", true
	_, err := w.Run(ctx, work, nil, func(ctx context.Context, bytes int64, _ func()) (Source, error) {
		reserved = bytes
		return tree.Open(ctx, stream.Query{Request: stream.Request{End: series.MaxTime}}, query.Client{Overhead: bytes})
	})
	if tree.Held() != 0 {
		t.Errorf("the task has left %d queries and frames", tree.Held())
	}
	return reserved, err
}

func TestARefusalSaysWhetherOtherWorkIsInTheWay(t *testing.T) {
	for holder, want := range map[flow.Pool]fault.Reason{flow.Forms: fault.TooSmall, flow.Large: "", flow.Saving: ""} {
		w := &Worker{Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Cores: 1}
		w.Ledger.Charge(holder, 12<<20)
		_, err := w.Run(t.Context(), task.Task{ID: "1"}, nil, func(_ context.Context, bytes int64, _ func()) (Source, error) {
			_, err := w.Ledger.Reserve(flow.Large, bytes)
			return nil, err
		})
		if !fault.Is(err, fault.MemoryBudget) || fault.From(err).Reason != want {
			t.Errorf("beside pool %d: got %v, want the reason %q", holder, err, want)
		}
	}
}

// The root's check of a job's address is only a courtesy, since a driver can sign any other.
func TestAWorkerChecksEachSignedAddress(t *testing.T) {
	var sent atomic.Int64
	options, store := apitest.Options{Data: apitest.Generate(3, 10)}, discardingStore{func() { sent.Add(1) }}
	_, err := runTask(t, options, task.Task{}, "http://127.0.0.1:1/lake/../pond/part?X-Amz-Signature=secret", store)
	if err == nil || !strings.Contains(err.Error(), "export_to") || strings.Contains(err.Error(), "secret") || sent.Load() != 0 {
		t.Errorf("%d parts were sent, and the error is %v", sent.Load(), err)
	}
	if _, err := runTask(t, options, task.Task{}, "http://127.0.0.1:1/lake/part", store); err != nil || sent.Load() != 1 {
		t.Errorf("%d parts were sent, and the error is %v", sent.Load(), err)
	}
}

func TestASlowStoreGetsFewerBytes(t *testing.T) {
	if long.Short() {
		t.Skip("encodes 170 million samples")
	}
	random, data := rand.New(rand.NewPCG(1, 2)), make(apitest.Data, 60_000)
	for i := range data {
		data[i].Key = apitest.Key("__name__", "m", "serial", fmt.Sprintf("%07d", i))
		if i >= 1000 {
			data[i].Samples = data[i%1000].Samples
			continue
		}
		level := random.IntN(30_000)
		for minute := range int64(1440) {
			level += random.IntN(7) - 3
			data[i].Append(minute*60_000, float64(level)/100)
		}
	}
	var parts [2]atomic.Int64
	for i, delay := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			store := discardingStore{func() {
				time.Sleep(delay)
				parts[i].Add(1)
			}}
			if _, err := runTask(t, apitest.Options{Data: data, Memory: 2 << 30}, task.Task{}, "http://127.0.0.1:1/lake/part", store); err != nil {
				t.Fatal(err)
			}
		})
	}
	if fast, slow := parts[0].Load(), parts[1].Load(); slow > fast*7/8 {
		t.Errorf("a slow store gets %d parts, and a fast one %d", slow, fast)
	}
}

func TestATaskHoldsNoMoreThanItReserves(t *testing.T) {
	if long.Short() {
		t.Skip("the race detector's memory would count")
	}
	random := rand.New(rand.NewPCG(1, 2))
	text := func(length int) string { // which needs six bytes a letter in JSON, and does not compress
		letters := make([]byte, length)
		for i := range letters {
			letters[i] = byte(14 + random.IntN(14))
		}
		return string(letters)
	}
	generate := func(count, samples, textBytes int, step int64) (data apitest.Data) {
		for i := range count {
			s := apitest.Series{Key: apitest.Key("__name__", "m", "serial", fmt.Sprintf("%07d", i), "text", text(textBytes))}
			for j := range samples {
				s.Append(int64(j)*step+random.Int64N(step), random.NormFloat64())
			}
			data = append(data, s)
		}
		return data
	}
	for name, data := range map[string]apitest.Data{
		"noise at uneven times":  generate(4, 400_000, 5, 50_000),
		"a sample in each piece": generate(2, 70_000, 200, 1<<28),
		"short series":           generate(50_000, 1, 5, 1),
		"the longest labels":     generate(100, 2, series.MaxLabelBytes-100, 1),
	} {
		for _, budget := range []int64{64 << 20, 256 << 20, 1 << 30} {
			requireFits(t, name, data, task.Task{LabelColumns: []string{"serial", "text"}}, budget)
		}
	}
}

func requireFits(t *testing.T, name string, data apitest.Data, work task.Task, budget int64) {
	var before, peak atomic.Int64
	measure := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	look := func() { peak.Store(max(peak.Load(), measure()-before.Load())) }
	store := discardingStore{look}
	before.Store(measure())
	options := apitest.Options{Data: data, Memory: flow.Capacity(budget)}
	options.OnFrame = func(_ context.Context, n int) error {
		if n%50 == 20 {
			look()
		}
		return nil
	}
	reserved, err := runTask(t, options, work, "http://127.0.0.1:1/lake/part", store)
	t.Logf("%s, %d MiB: %d of %d KiB", name, budget>>20, peak.Load()>>10, reserved>>10)
	if err != nil || peak.Load() < s3.MinPartBytes || peak.Load() > reserved {
		t.Errorf("%s: the task held %d bytes, and reserved %d; %v", name, peak.Load(), reserved, err)
	}
}

func manyColumns(nameBytes int) (names []string) {
	for i := range table.MaxLabelColumns {
		names = append(names, fmt.Sprintf("c%0*d", nameBytes-1, i))
	}
	return names
}

func TestAWorkerChecksTheShapeOfItsFile(t *testing.T) {
	for _, work := range []task.Task{
		{Layout: table.Layout{GroupRows: 1}}, {Layout: table.Layout{GroupRows: -1}}, {Layout: table.Layout{GroupRows: 1 << 62}},
		{LabelColumns: manyColumns(1000)},
	} {
		_, err := runTask(t, apitest.Options{Data: apitest.Generate(3, 10)}, work, "http://127.0.0.1:1/lake/part", discardingStore{func() {}})
		if !fault.Is(err, fault.BadRequest) {
			t.Errorf("%+v with %d columns: got %v", work.Layout, len(work.LabelColumns), err)
		}
	}
}

func TestTheWidestTaskHoldsNoMoreThanItReserves(t *testing.T) {
	if long.Short() {
		t.Skip("the race detector's memory would count")
	}
	work := task.Task{LabelColumns: manyColumns(128), Layout: table.Layout{GroupRows: 4000}}
	for _, budget := range []int64{128 << 20, 1 << 30} {
		requireFits(t, "short series", apitest.Generate(30_000, 1), work, budget)
		requireFits(t, "a row group for each series", apitest.Generate(500, 4000), work, budget)
	}
}
