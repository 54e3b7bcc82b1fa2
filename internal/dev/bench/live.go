package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// liveSource begins the label "source" of live series, and brings their labels to about 150 bytes.
	liveSource = "control-room-prometheus-"
	loneWrites = 50
	lonePause  = 100 * time.Millisecond
	// A storage node that uses less than quietCores has finished its merges.
	quietCores    = 0.1
	mergePatience = 30 * time.Minute
)

// Live times Prometheus-like senders through the roots, and reads back all that they wrote.
type Live struct {
	Traffic
	// Night goes on to export a scattered 2% from a cold disk, while the next day's writes arrive at their
	// real rate: once at midnight, and again when the storage nodes have been quiet for QuietFor.
	Night    bool
	QuietFor time.Duration
	// Crash kills a replica while the writes go on, and times its return.
	Crash bool
}

// Run writes the benchmark's minutes once. Each run has series of its own.
func (l Live) Run(ctx context.Context, r *Rig) (Figures, error) {
	cfg := r.topology.Synthetic
	cfg.Series = l.Series
	data := newDataset(cfg, liveSource+rand.Text()[:4], r.Data.Day, r.Data.Minutes).withChurn(l.Churn)
	s, err := newSenders(l.Traffic, data, r.access, r.Log)
	if err != nil {
		return nil, err
	}
	defer s.close()

	var f Figures
	atStart := r.storageUse()
	first, err := s.send(ctx, 0, 1, 0) // timed apart, since every series is new
	if err != nil {
		return nil, err
	}
	f.add("first_minute_million_series_per_second", float64(first.samples)/1e6/first.wall.Seconds())
	rest, err := l.timeWrites(ctx, r, s, &f)
	if err != nil {
		return nil, err
	}
	if l.Night {
		if err := l.timeNight(ctx, r, s, &f); err != nil {
			return nil, err
		}
		f.addStorageUse("with_merges_", atStart, r.storageUse(), first.samples+rest.samples)
	}
	if l.Crash {
		if err := timeCrash(ctx, r, s, &f); err != nil {
			return nil, err
		}
	}
	if err := r.readBack(ctx, data); err != nil {
		return nil, err
	}
	if err := timeLoneWrites(ctx, r, data, &f); err != nil {
		return nil, err
	}
	f.addSending(rest)
	return f, nil
}

func (l Live) timeWrites(ctx context.Context, r *Rig, s *senders, f *Figures) (*sending, error) {
	s.retried.Store(0)
	meter, before := r.startMeter(ctx), r.storageUse()
	clientBefore, _ := processCPU(os.Getpid()) // zero where there is no /proc, like the nodes'
	record, err := s.sendTimed(ctx, 1, r.Data.Minutes, l.Traffic)
	clientAfter, _ := processCPU(os.Getpid())
	used, after := meter.stop(), r.storageUse()
	if err != nil {
		return nil, err
	}
	f.addCPU(used, clientAfter-clientBefore, record.samples)
	f.add("cpu_nodes_ns_per_sample", used.totalCPU()*1e9/float64(record.samples))
	f.addStorageUse("", before, after, record.samples)
	f.addMemory(used)
	f.add("requests_sent_again", float64(s.retried.Load()))
	return record, nil
}

// realRate returns the samples a second of series that report once a minute.
func (s *senders) realRate() float64 { return float64(s.series) / time.Minute.Seconds() }

func (l Live) timeNight(ctx context.Context, r *Rig, s *senders, f *Figures) (err error) {
	midnight := time.Now()
	stop := s.keepSending(ctx, r.Data.Minutes, s.realRate())
	defer func() {
		_, sendErr := stop()
		err = errors.Join(err, sendErr)
	}()

	night := *r
	night.data, night.expected = s.data, nil
	night.Match = []string{fmt.Sprintf(`{source=%q,plan="p07"}`, s.data.source)}
	if err := timeColdExport(ctx, &night, "midnight_", f); err != nil {
		return err
	}
	if err := r.awaitQuiet(ctx, l.QuietFor); err != nil {
		return err
	}
	f.add("merged_after_seconds", (time.Since(midnight) - l.QuietFor).Seconds())
	return timeColdExport(ctx, &night, "merged_", f)
}

func timeColdExport(ctx context.Context, r *Rig, prefix string, f *Figures) error {
	if err := r.evictDisks(ctx); err != nil {
		return err
	}
	before := r.storageUse()
	run, err := Export{Format: "none"}.execute(ctx, r)
	if err != nil {
		return err
	}
	var mostRead float64
	for i, after := range r.storageUse() {
		mostRead = max(mostRead, after.read-before[i].read)
	}
	f.add(prefix+"export_seconds", run.wall.Seconds())
	f.add(prefix+"export_mb", run.Stats.WireBytes/1e6)
	f.add(prefix+"export_busiest_replica_read_mb", mostRead/1e6)
	return r.checkExport(ctx, run.trailer)
}

// awaitQuiet returns once no storage node has been busy for a span.
func (r *Rig) awaitQuiet(ctx context.Context, span time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, mergePatience)
	defer cancel()
	for before := r.storageUse(); timing.Sleep(ctx, span); {
		after, busiest := r.storageUse(), 0.0
		for i := range after {
			busiest = max(busiest, after[i].cpu-before[i].cpu)
		}
		if busiest < quietCores*span.Seconds() {
			return nil
		}
		before = after
	}
	return fmt.Errorf("the storage nodes stay busy: %w", ctx.Err())
}

// timeCrash kills a replica of the first shard, and starts it again at once.
func timeCrash(ctx context.Context, r *Rig, s *senders, f *Figures) (err error) {
	stop := s.keepSending(ctx, r.Data.Minutes, s.realRate())
	defer func() {
		_, sendErr := stop()
		err = errors.Join(err, sendErr)
	}()
	name := r.topology.Replicas(0)[0].Name
	if err := cluster.Signal(r.Dir, name, syscall.SIGKILL); err != nil {
		return err
	}
	for live := true; live && cluster.Running(r.Dir, name); {
		live = timing.Sleep(ctx, 10*time.Millisecond)
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	if _, err := cluster.Start(ctx, r.Dir, r.Program, name, r.warn); err != nil {
		return err
	}
	if r.state, err = cluster.ReadState(r.Dir); err != nil {
		return err
	}
	alone := *r.state
	alone.Nodes = []cluster.Node{*r.state.Node(name)}
	err = alone.AwaitReady(ctx, r.Dir)
	f.add("ready_after_crash_seconds", time.Since(began).Seconds())
	return err
}

// timeLoneWrites sends single samples of new series to the idle cluster, and checks them.
func timeLoneWrites(ctx context.Context, r *Rig, of *dataset, f *Figures) error {
	cfg := of.config
	cfg.Series = loneWrites
	data := newDataset(cfg, of.source+"-lone", r.Data.Day, 1)
	var waits []time.Duration
	for c, number := data.cursor(), int64(0); number < data.size && timing.Sleep(ctx, lonePause); number++ {
		var encoder writeproto.Encoder
		encoder.Add(c.key(number), c.samples(number, data.start, data.end))
		began := time.Now()
		if err := r.client.Write(ctx, encoder.AppendBody(nil)); err != nil {
			return err
		}
		waits = append(waits, time.Since(began))
	}
	f.addSpread("lone_write", waits)
	return r.readBack(ctx, data)
}

// A nodeUse is a process's CPU seconds and disk bytes so far.
type nodeUse struct{ cpu, read, written float64 }

// storageUse returns each storage node's use, which is zero where there is no /proc.
func (r *Rig) storageUse() []nodeUse {
	nodes := r.state.WithRole(topology.Storage)
	uses := make([]nodeUse, len(nodes))
	for i, n := range nodes {
		uses[i].cpu, _ = processCPU(n.PID)
		if proc, err := procfs.NewProc(n.PID); err == nil {
			io, _ := proc.IO()
			uses[i].read, uses[i].written = float64(io.ReadBytes), float64(io.WriteBytes)
		}
	}
	return uses
}

// addStorageUse adds what a replica spent on each of its shard's samples, on average and at most.
func (f *Figures) addStorageUse(prefix string, before, after []nodeUse, samples int64) {
	each := float64(samples) * topology.Replicas / float64(len(after))
	cpu, written := make([]float64, len(after)), make([]float64, len(after))
	var totalCPU, totalWritten float64
	for i := range after {
		cpu[i], written[i] = after[i].cpu-before[i].cpu, after[i].written-before[i].written
		totalCPU, totalWritten = totalCPU+cpu[i], totalWritten+written[i]
	}
	f.add(prefix+"replica_cpu_ns_per_sample", totalCPU/float64(len(after))*1e9/each)
	f.add(prefix+"busiest_replica_cpu_ns_per_sample", slices.Max(cpu)*1e9/each)
	f.add(prefix+"replica_disk_bytes_per_sample", totalWritten/float64(len(after))/each)
	f.add(prefix+"busiest_replica_disk_bytes_per_sample", slices.Max(written)/each)
}
