package memory_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	memoryCap = 64 << 20
	// Every query asks for this day, in seconds.
	dayStart, dayEnd = 1798934400, 1799020799
)

// A rig is a cluster whose every node is capped. Its methods return errors, so that loads can run side by side.
type rig struct {
	*e2e.Cluster
	t     *testing.T
	peaks func() e2e.Peaks
	// generated is the trailer of all generated series.
	generated string
	// shared says that other loads run too, so a query may be told to come again.
	shared bool
	// waits belongs to one load.
	waits *waits
}

// waits is how long a load's requests took to be answered with success, refusals included.
type waits struct {
	mu       sync.Mutex
	times    []time.Duration
	refusals int
}

func (w *waits) add(waited time.Duration, refusals int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.times, w.refusals = append(w.times, waited), w.refusals+refusals
}

func (w *waits) String() string {
	if len(w.times) == 0 {
		return "no request succeeded"
	}
	return fmt.Sprintf("%d requests, %d refusals; waits: %s", len(w.times), w.refusals, w.quantiles())
}

func (w *waits) quantiles() string {
	slices.Sort(w.times)
	at := func(percent int) time.Duration { return w.times[(len(w.times)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("median %v, 99%% %v, longest %v", at(50), at(99), at(100))
}

// run puts a load on the cluster, and logs its longest wait.
func (r *rig) run(name string, load load) {
	own := *r
	own.waits = new(waits)
	began := time.Now()
	if err := load(r.t.Context(), &own); err != nil {
		r.t.Errorf("%s: %v", name, err)
	}
	r.t.Logf("%s: %.0f s, %v", name, time.Since(began).Seconds(), own.waits)
}

func newRig(t *testing.T) *rig {
	data := []string{"--synthetic-series", fmt.Sprint(sized(10_000, 90_000)), "--synthetic-values", "noise"}
	c := e2e.Up(t, append(data, "--shards", "2", "--leaves", "2", "--mids", "1",
		"--memory", fmt.Sprint(memoryCap), "--storage-memory", fmt.Sprint(memoryCap))...)
	reference := append([]string{"reference", "--match", generated, "--start", fmt.Sprint(dayStart), "--end", fmt.Sprint(dayEnd)}, data...)
	return &rig{Cluster: c, t: t, waits: new(waits), peaks: c.WatchMemory(), generated: e2e.Run(t, reference...).Succeeded().Stdout}
}

// report logs the peaks since the last report, and checks them against the cap.
func (r *rig) report(what string) e2e.Peaks {
	peaks := r.peaks()
	var text []string
	for _, role := range []topology.Role{topology.Root, topology.Mid, topology.Leaf, topology.Storage} {
		peak := peaks[role]
		text = append(text, fmt.Sprintf("%s %d (%d in the kernel)", role, peak.Held()>>20, (peak.Kernel+peak.Socket)>>20))
		if peak.Held() > memoryCap {
			r.t.Errorf("%s: a %s passed its cap with %+v", what, role, peak)
		}
	}
	for _, name := range []string{"root-0", "mid-0", "leaf-0", "leaf-1"} { // the ledger alone must keep these loads in bounds
		if shed := r.Metric(name, "sluice_memory_shed_total"); shed > 0 {
			r.t.Errorf("%s: %s came so close to its cap that it shed %v requests", what, name, shed)
		}
	}
	r.t.Logf("%s: peak MiB: %s", what, strings.Join(text, ", "))
	return peaks
}

// A family is the series of one metric. Their values do not compress.
type family struct {
	name            string
	series, samples int
	// padding is the length of a label that is different in each series.
	padding int
}

// id sorts as n does.
func id(n int) string { return fmt.Sprintf("%07d", n) }

func (f family) key(n int) series.Key {
	var padding []byte
	for x := uint64(n); len(padding) < f.padding; {
		x = series.Mix(x + 1)
		padding = fmt.Appendf(padding, "%016x", x)
	}
	key, err := series.KeyFromMap(map[string]string{"__name__": f.name, "id": id(n), "padding": string(padding[:f.padding])})
	if err != nil {
		panic(err)
	}
	return key
}

// run returns the samples of series n from one index up to another.
func (f family) run(n, from, to int) (s chunk.Samples) {
	for i := from; i < to; i++ {
		s.Append(dayStart*1000+int64(i), float64(series.Mix(uint64(n)<<32+uint64(i))>>11)/(1<<53))
	}
	return s
}

// trailer returns the last line of an export of the picked series. Nil picks all.
func (f family) trailer(picks func(id string) bool) string {
	var tally series.Tally
	for n := range f.series {
		if picks != nil && !picks(id(n)) {
			continue
		}
		key := f.key(n)
		for from := 0; from < f.samples; from += chunk.MaxSamples {
			run := f.run(n, from, min(from+chunk.MaxSamples, f.samples))
			tally.Add(key, run.Len(), run.Summarize().Sum)
		}
	}
	return string(result.Trailer{Totals: tally.Totals()}.Line())
}

// write saves f, in requests that decompress to about requestBytes, so many at a time.
func (r *rig) write(ctx context.Context, f family, requestBytes, writers int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	var encoder writeproto.Encoder
	flush := func() {
		body := encoder.AppendBody(nil)
		encoder.Reset()
		group.Go(func() error { return r.save(ctx, body) })
	}
	for n := 0; n < f.series && ctx.Err() == nil; n++ {
		key := f.key(n)
		for from := 0; from < f.samples; from += chunk.MaxSamples {
			if encoder.Add(key, f.run(n, from, min(from+chunk.MaxSamples, f.samples))); encoder.Size() >= requestBytes {
				flush()
			}
		}
	}
	if encoder.Size() > 0 {
		flush()
	}
	return group.Wait()
}

func (r *rig) save(ctx context.Context, body []byte) error {
	response, err := r.post(ctx, writeproto.Path, "application/x-protobuf", body, http.StatusServiceUnavailable)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// post returns a response of success. It asks again while the status is comeAgain, for a limited time.
func (r *rig) post(ctx context.Context, path, contentType string, body []byte, comeAgain int) (*http.Response, error) {
	for began, refusals := time.Now(), 0; ; refusals++ {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Content-Type", contentType)
		request.Header.Set("Accept-Encoding", "identity")
		response, err := r.HTTP.Do(request)
		if err != nil || response.StatusCode/100 == 2 {
			r.waits.add(time.Since(began), refusals)
			return response, err
		}
		text, _ := io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode != comeAgain || time.Since(began) > e2e.Patience {
			return nil, fmt.Errorf("%s: %s: %.500s", path, response.Status, text)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// open starts an export as a plain HTTP client does, which would not hide a cut by resuming.
func (r *rig) open(ctx context.Context, format, match string) (io.ReadCloser, error) {
	form := url.Values{"match[]": {match}, "start": {fmt.Sprint(dayStart)}, "end": {fmt.Sprint(dayEnd)}, "format": {format}}
	comeAgain := 0
	if r.shared {
		comeAgain = http.StatusTooManyRequests
	}
	response, err := r.post(ctx, "/api/v1/export", "application/x-www-form-urlencoded", []byte(form.Encode()), comeAgain)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// export requires the trailer in both formats, and returns the longer time to the first byte.
func (r *rig) export(ctx context.Context, match, want string) (firstByte time.Duration, _ error) {
	for _, format := range []string{"native", "ndjson"} {
		began := time.Now()
		body, err := r.open(ctx, format, match)
		if err == nil {
			firstByte = max(firstByte, time.Since(began)) // the status is held back until there is data
			err = readToTrailer(body, want)
		}
		if err != nil {
			return 0, fmt.Errorf("%.60s as %s: %w", match, format, err)
		}
	}
	return firstByte, nil
}

// readToTrailer reads and closes an export. Both formats end with the trailer's text.
func readToTrailer(body io.ReadCloser, want string) error {
	defer body.Close()
	const kept = 1024
	reader := bufio.NewReaderSize(body, 256<<10)
	for {
		switch block, err := reader.Peek(reader.Size()); {
		case err == nil:
			_, _ = reader.Discard(len(block) - kept) // they are in the buffer
		case err == io.EOF && bytes.Contains(block, []byte(strings.TrimSpace(want))):
			return nil
		default:
			return fmt.Errorf("%w after %q, want %s", err, block[max(0, len(block)-300):], want)
		}
	}
}
