package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The floors of the generated mix, for a sample. journal/the-roofline-of-the-night.md derives them.
const (
	storageFloorNanoseconds = 2.4
	workerFloorNanoseconds  = 4
	linkFloorBytes          = 1.6
)

// readEvery is the time between two readings of a machine, and so the precision of the phases' ends.
const readEvery = 250 * time.Millisecond

// A Roofline times one export on machines that each run a Watch, and sets each stage beside its floor.
type Roofline struct {
	// Command is the `sluice export` to run.
	Command []string
	// Want is the trailer that it must end with.
	Want series.Totals
	// Machines are the URLs of the watches.
	Machines []string
	// LinkRate is the bytes a second that Links has moved between all machines together, or zero.
	LinkRate float64
	// Timeline, if set, gets a row of CSV for each reading of each machine.
	Timeline io.Writer
}

// Run runs the export once.
func (r Roofline) Run(ctx context.Context) (Figures, error) {
	readings := make([][]Reading, len(r.Machines))
	if err := r.readAll(ctx, readings); err != nil {
		return nil, err
	}
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for i := range r.Machines {
		watchers.Go(func() {
			for timing.Sleep(watching, time.Until(time.Now().Add(readEvery).Round(readEvery))) {
				_ = r.read(watching, readings, i) // a machine may be lost on purpose
			}
		})
	}
	run, err := runExport(exec.CommandContext(ctx, r.Command[0], r.Command[1:]...))
	stop()
	watchers.Wait()
	if err != nil {
		return nil, err
	}
	_ = r.readAll(ctx, readings) // likewise
	if err := checkTrailer(run.trailer, r.Want); err != nil {
		return nil, err
	}
	if r.Timeline != nil {
		err = r.writeTimeline(readings)
	}
	return r.figures(run, readings), err
}

func (r Roofline) readAll(ctx context.Context, readings [][]Reading) error {
	errs := make([]error, len(r.Machines))
	var all sync.WaitGroup
	for i := range r.Machines {
		all.Go(func() { errs[i] = r.read(ctx, readings, i) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// read appends to the readings of one machine.
func (r Roofline) read(ctx context.Context, readings [][]Reading, machine int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.Machines[machine], nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reading Reading
	if err := json.NewDecoder(response.Body).Decode(&reading); err != nil {
		return fmt.Errorf("%s: %s: %w", r.Machines[machine], response.Status, err)
	}
	readings[machine] = append(readings[machine], reading)
	return nil
}

// A watchedRun is an export, and what all machines used meanwhile.
type watchedRun struct {
	exportRun
	used Reading
}

func (w watchedRun) perSample(seconds float64) float64 {
	return seconds * 1e9 / float64(w.trailer.Samples)
}

// figures returns those that mean the same on one machine and on many.
func (w watchedRun) figures() (f Figures) {
	storage, workers := w.perSample(w.used.Stages[storageStage]), w.perSample(w.used.Stages[workerStage]+w.used.Stages[rootStage])
	f.add("million_samples", float64(w.trailer.Samples)/1e6)
	f.add("storage_read_mb", w.used.DiskRead/1e6)
	f.add("storage_sent_mb", w.used.StorageSent/1e6)
	f.add("storage_ns_per_sample", storage)
	f.add("storage_to_floor_ratio", storage/storageFloorNanoseconds)
	f.add("workers_ns_per_sample", workers)
	f.add("workers_to_floor_ratio", workers/workerFloorNanoseconds)
	f.add("roots_ns_per_sample", w.perSample(w.used.Stages[rootStage]))
	f.add("client_ns_per_sample", w.perSample(w.cpu.Seconds()))
	f.add("cores_idle_percent", 100*w.used.Idle/(w.used.Idle+w.used.Busy))
	f.add("wall_seconds", w.wall.Seconds())
	return f
}

func (r Roofline) figures(export exportRun, readings [][]Reading) (f Figures) {
	run := watchedRun{exportRun: export}
	var received []float64
	for _, machine := range readings {
		used := machine[len(machine)-1].since(machine[0])
		run.used, received = run.used.plus(used, 1), append(received, used.Received)
	}
	all, samples := run.used, float64(run.trailer.Samples)

	f.add("began_unix_seconds", float64(run.began.UnixMilli())/1e3)
	f.add("disk_reads", all.DiskReads)
	f.add("sink_ns_per_sample", run.perSample(all.Stages[sinkStage]))
	f.add("outside_sluice_ns_per_sample", run.perSample(all.Busy-all.inSluice()))
	f.add("links_gb", all.Received/1e9)
	f.add("links_to_floor_ratio", all.Received/samples/linkFloorBytes)
	f.add("busiest_link_gb", slices.Max(received)/1e9)
	f.add("first_series_seconds", run.Stats.FirstSeriesSeconds)
	f.add("cores_floor_seconds", run.wall.Seconds()*all.Busy/(all.Idle+all.Busy))
	f.add("links_floor_seconds", samples*linkFloorBytes/r.LinkRate)
	for _, p := range phases {
		f.addAll(p.name+"_", p.figures(readings))
	}
	return append(f, run.figures()...)
}

// writeTimeline counts each machine's seconds from its first reading, so their clocks need not agree.
func (r Roofline) writeTimeline(readings [][]Reading) error {
	out := bufio.NewWriter(r.Timeline)
	fmt.Fprintln(out, "machine,second,received_mb,sent_mb,disk_read_mb,storage_cores,query_cores,busy_cores,idle_cores")
	for i, machine := range readings {
		for n := 1; n < len(machine); n++ {
			seconds := machine[n].At.Sub(machine[n-1].At).Seconds()
			rate := Reading{}.plus(machine[n].since(machine[n-1]), 1/seconds)
			fmt.Fprintf(out, "%s,%.2f,%.0f,%.0f,%.0f,%.2f,%.2f,%.2f,%.2f\n",
				r.Machines[i], machine[n].At.Sub(machine[0].At).Seconds(), rate.Received/1e6, rate.Sent/1e6,
				rate.DiskRead/1e6, rate.Stages[storageStage], rate.Stages[workerStage]+rate.Stages[rootStage], rate.Busy, rate.Idle)
		}
	}
	return out.Flush()
}
