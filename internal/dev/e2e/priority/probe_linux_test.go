package priority_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A probe sends a workload to a cluster that runs on one core, and times it on that core's own clock, which is the CPU
// time of all the nodes. So whatever an export takes counts, and the time of other programs does not.
//
// The probe is a process of its own on that same core. A client on another core would count its own delays: while it
// waits to be scheduled, the clock stands still in an idle cluster, but runs on beside an export.
type probe struct {
	URL      string
	PIDs     []int
	Workload workload
}

// A workload is one kind of foreground request.
type workload struct {
	// Samples is the size of each write. If it is zero, the requests are instant queries of Series series.
	Samples, Series int
	// IsCrowd has many clients keep the core full. Otherwise one client sends a request at a time, and rests in between.
	IsCrowd bool
}

// A window is what one run of a workload has measured.
type window struct {
	// For a crowd, both are the core's time for each answer.
	Median, Mean time.Duration
}

const (
	// probeVariable holds a probe as JSON, and makes the test binary run it in place of the tests.
	probeVariable = "SLUICE_TEST_PROBE"

	leastLoneRequests, loneRest = 21, 5 * time.Millisecond
	crowdClients                = 96
)

func TestMain(m *testing.M) {
	if config := os.Getenv(probeVariable); config == "" {
		_ = os.Setenv("TMPDIR", "/dev/shm") // while writes waited for a disk, an export could rightly have the core
		e2e.Main(m)
	} else if err := serveProbe(config); !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// startProbe returns a function that begins a window of some length, and one that waits for its result.
func (c *oneCore) startProbe(w workload) (begin func(time.Duration), await func() window) {
	p := probe{URL: c.URL, Workload: w}
	for _, n := range c.State().Nodes {
		p.PIDs = append(p.PIDs, n.PID)
	}
	config, err := json.Marshal(p)
	cmd := c.pinned(os.Args[0])
	cmd.Env, cmd.Stderr = append(cmd.Environ(), probeVariable+"="+string(config)), os.Stderr
	orders, inErr := cmd.StdinPipe()
	results, outErr := cmd.StdoutPipe()
	if err := errors.Join(err, inErr, outErr); err != nil {
		c.t.Fatal(err)
	}
	c.start(cmd)
	decoder := json.NewDecoder(results)
	begin = func(length time.Duration) { _ = json.NewEncoder(orders).Encode(length) } // await reports a probe that has ended
	return begin, func() (measured window) {
		if err := decoder.Decode(&measured); err != nil {
			c.t.Fatalf("the probe has failed: %v", err)
		}
		return measured
	}
}

// serveProbe measures a window for each length on its standard input, and prints it.
func serveProbe(config string) error {
	var p probe
	if err := json.Unmarshal([]byte(config), &p); err != nil {
		return err
	}
	send, measure := p.sender(), p.measureLone
	if p.Workload.IsCrowd {
		measure = p.measureCrowd
	}
	for orders := json.NewDecoder(os.Stdin); ; {
		var length time.Duration
		if err := orders.Decode(&length); err != nil {
			return err
		}
		measured, err := measure(send, length)
		if err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(measured)); err != nil {
			return err
		}
	}
}

// now reads the core's clock.
func (p probe) now() (total time.Duration) {
	for _, pid := range p.PIDs {
		var used unix.Timespec
		if err := unix.ClockGettime(int32(^pid<<3|2), &used); err != nil { // the id that clock_getcpuclockid(3) gives
			panic(fmt.Sprintf("the node with the process id %d has ended: %v", pid, err))
		}
		total += time.Duration(used.Nano())
	}
	return total
}

func (p probe) measureLone(send func() error, length time.Duration) (window, error) {
	var (
		waits []time.Duration
		total time.Duration
	)
	// The rests count as they would on a free core, so that a window has as many requests on a busy machine.
	for len(waits) < leastLoneRequests || total+time.Duration(len(waits))*loneRest < length {
		time.Sleep(loneRest)
		began := p.now()
		if err := send(); err != nil {
			return window{}, err
		}
		wait := p.now() - began
		waits, total = append(waits, wait), total+wait
	}
	return window{Median: median(waits), Mean: total / time.Duration(len(waits))}, nil
}

func (p probe) measureCrowd(send func() error, length time.Duration) (window, error) {
	var (
		answers atomic.Int64
		clients errgroup.Group
	)
	began := p.now()
	for range crowdClients {
		clients.Go(func() error {
			for p.now()-began < length {
				if err := send(); err == nil {
					answers.Add(1)
				} else if !errors.Is(err, errRefused) {
					return err
				}
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil || answers.Load() == 0 {
		return window{}, fmt.Errorf("after %d answers: %w", answers.Load(), errors.Join(err, errRefused))
	}
	each := (p.now() - began) / time.Duration(answers.Load())
	return window{Median: each, Mean: each}, nil
}

var errRefused = errors.New("the cluster refused a request")

// sender returns a function that makes one request of the workload. It is safe for concurrent use.
func (p probe) sender() func() error {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: crowdClients}}
	// Every write has the same samples. They are saved once, and compared every time.
	header, body := readings(time.Now().UnixMilli(), p.Workload.Samples).RemoteWrite()
	var queries atomic.Int64
	return func() error {
		r, _ := http.NewRequest(http.MethodPost, p.URL+"/api/v1/write", bytes.NewReader(body)) // the URL is sound
		if r.Header = header.Clone(); p.Workload.Samples == 0 {
			// No two queries have the same time, so none is answered from the root's memory.
			n := queries.Add(1)
			query := fmt.Sprintf(`%s/api/v1/query?query=count({__name__=~"volts.*"})&time=%d.%03d`, p.URL, n/1000, n%1000)
			r, _ = http.NewRequest(http.MethodGet, query, nil)
		}
		response, err := client.Do(r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode >= http.StatusMultipleChoices {
			err = fmt.Errorf("%w: %s: %s", errRefused, response.Status, answer)
		}
		return err
	}
}

func readings(time int64, count int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range count {
		samples[e2e.Point{Name: fmt.Sprint("volts", i), Time: time}] = 1
	}
	return samples
}

func median[T time.Duration | float64](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
