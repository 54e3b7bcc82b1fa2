package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/sink"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

// A FaultKind is something that can go wrong with a node.
type FaultKind string

// The kinds of fault.
const (
	// Kill is SIGKILL, and a restart after the hold.
	Kill FaultKind = "kill"
	// Stop is SIGSTOP for the hold.
	Stop FaultKind = "stop"
	// Slow lets a node run for a tenth of the time, until the export ends. There is one to an export.
	Slow FaultKind = "slow"
)

// Faults hurts nodes that carry a full-speed export, and measures what the client notices.
type Faults struct {
	// Each fault has one of Roles and one of Kinds, drawn at random.
	Roles []topology.Role
	Kinds []FaultKind
	// Count is the least number of faults. The export is repeated until there have been that many.
	Count          int
	Interval, Hold time.Duration
	// From is the share of each export that passes before its first fault.
	From float64
	// InCluster has the workers write the export to a sink. It needs Prepare.
	InCluster bool
}

// Prepare starts the sink for InCluster, and makes it this process's store.
func (Faults) Prepare(ctx context.Context, r *Rig) error {
	environment, err := r.startSink(ctx)
	for _, setting := range environment {
		name, value, _ := strings.Cut(setting, "=")
		err = errors.Join(err, os.Setenv(name, value))
	}
	return err
}

// LastFaultAt is the share of an export after which no fault comes, since buffers could hide it.
const LastFaultAt = 0.9

// Run runs the export without faults, and then with them.
func (fs Faults) Run(ctx context.Context, r *Rig) (Figures, error) {
	var calm *timeline
	for range 2 { // the first run makes the links and fills the caches
		calm = new(timeline)
		if err := calm.record(ctx, r, fs.InCluster); err != nil {
			return nil, err
		}
	}
	var walls, pauses []time.Duration
	for barren := 0; len(pauses) < fs.Count; {
		line, spans, err := fs.round(ctx, r)
		if err != nil {
			return nil, err
		}
		if len(spans) == 0 {
			if barren++; barren == 3 {
				return nil, errors.New("no fault fits into the export; give more series, or more nodes of the role")
			}
			continue
		}
		walls = append(walls, line.wall)
		for _, s := range spans {
			pause := line.longestPause(s.from, s.to)
			pauses = append(pauses, pause)
			r.Log.Info("fault", "kind", s.kind, "node", s.node, "pause", pause.Round(time.Millisecond))
		}
	}

	// A second calm run shows how far the machine has drifted meanwhile.
	calmAfter := new(timeline)
	if err := calmAfter.record(ctx, r, fs.InCluster); err != nil {
		return nil, err
	}

	var f Figures
	f.add("faults", float64(len(pauses)))
	f.add("exports", float64(len(walls)))
	f.add("calm_before_seconds", calm.wall.Seconds())
	f.add("calm_after_seconds", calmAfter.wall.Seconds())
	f.add("wall_median_seconds", quantile(walls, 0.5).Seconds())
	f.add("wall_max_seconds", slices.Max(walls).Seconds())
	f.add("wall_cost_percent", 100*(quantile(walls, 0.5).Seconds()/((calm.wall+calmAfter.wall)/2).Seconds()-1))
	f.add("calm_pause_max_ms", milliseconds(calm.longestPause(calm.arrivals[0], time.Now())))
	f.addSpread("pause", pauses)
	return f, nil
}

// round runs one export with faults, and leaves the cluster whole again.
func (fs Faults) round(ctx context.Context, r *Rig) (*timeline, []faultSpan, error) {
	line, total := new(timeline), float64(r.expected.Samples)
	in := &injector{Faults: fs, rig: r, hurt: make(map[string]bool)}
	running, exportEnded := context.WithCancel(ctx)
	var exportErr error
	var exporter sync.WaitGroup
	exporter.Go(func() {
		defer exportEnded()
		exportErr = line.record(ctx, r, fs.InCluster)
	})

	for pause := time.Duration(0); timing.Sleep(running, pause); {
		pause = 5 * time.Millisecond
		if done := float64(line.samples.Load()) / total; done <= fs.From || done > LastFaultAt {
			continue
		}
		began := time.Now()
		if kind, ok := in.inject(ctx, running); kind == Slow && ok {
			break
		} else if ok {
			pause = fs.Interval - time.Since(began)
		}
	}
	exporter.Wait()
	err := errors.Join(exportErr, in.faults.Wait())
	if err == nil {
		r.state, err = cluster.ReadState(r.Dir) // restarted nodes have new pids
	}
	return line, in.spans, err
}

// A timeline records when an export's verified batches reach the client.
type timeline struct {
	arrivals []time.Time
	wall     time.Duration
	samples  atomic.Int64
}

func (t *timeline) record(ctx context.Context, r *Rig, inCluster bool) error {
	job := export.Job{Client: r.client, Query: r.query(r.Match...), Format: "none"}
	if inCluster {
		job.InCluster, job.Format, job.Out = true, "parquet", "s3://"+sink.Bucket+"/"+rand.Text()
	}
	job.Progress = func(p export.Progress) {
		if p.Samples > t.samples.Swap(p.Samples) {
			t.arrivals = append(t.arrivals, time.Now())
		}
	}
	began := time.Now()
	trailer, err := export.Run(ctx, job)
	t.wall = time.Since(began)
	if err != nil {
		return err
	}
	return r.checkExport(ctx, trailer)
}

// longestPause returns the longest time between two arrivals that overlaps the span.
func (t *timeline) longestPause(from, to time.Time) (longest time.Duration) {
	for i := 1; i < len(t.arrivals); i++ {
		if before, after := t.arrivals[i-1], t.arrivals[i]; after.After(from) && before.Before(to) {
			longest = max(longest, after.Sub(before))
		}
	}
	return longest
}

// A faultSpan is the time in which any pause is blamed on a fault.
type faultSpan struct {
	kind     FaultKind
	node     string
	from, to time.Time
}

// An injector hurts nodes, but no more than the tree promises to ride through:
// one replica of a shard at a time, and never the last server of a role.
type injector struct {
	Faults
	rig    *Rig
	faults errgroup.Group

	mu    sync.Mutex
	hurt  map[string]bool
	spans []faultSpan
}

// inject starts one fault, if some node can take it. The fault ends early if running does.
func (in *injector) inject(ctx, running context.Context) (FaultKind, bool) {
	random := in.rig.random
	role, kind := in.Roles[random.IntN(len(in.Roles))], in.Kinds[random.IntN(len(in.Kinds))]
	candidates := in.candidates(role)
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	i := slices.IndexFunc(candidates, func(n cluster.Node) bool {
		metrics, _ := n.Metrics(running, in.rig.probe) // a node that doesn't answer is no target
		return metrics[cluster.StreamsMetric] > 0
	})
	if i < 0 {
		return kind, false
	}
	node := candidates[i]
	in.mu.Lock()
	in.hurt[node.Name] = true
	in.mu.Unlock()
	in.faults.Go(func() error {
		from := time.Now()
		if err := in.apply(ctx, running, kind, node); err != nil {
			return fmt.Errorf("fault %q on %s: %w", kind, node.Name, err)
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.hurt, node.Name)
		in.spans = append(in.spans, faultSpan{kind, node.Name, from, from.Add(max(time.Since(from), in.Interval))})
		return nil
	})
	return kind, true
}

func (in *injector) candidates(role topology.Role) []cluster.Node {
	in.mu.Lock()
	defer in.mu.Unlock()
	nodes := slices.DeleteFunc(in.rig.state.WithRole(role), func(n cluster.Node) bool {
		if n.Shard == nil {
			return in.hurt[n.Name]
		}
		replicas := in.rig.topology.Replicas(*n.Shard)
		return slices.ContainsFunc(replicas[:], func(peer *topology.Node) bool { return in.hurt[peer.Name] })
	})
	if len(nodes) < 2 {
		return nil
	}
	return nodes
}

// apply hurts a node, and returns when it is well again.
func (in *injector) apply(ctx, running context.Context, kind FaultKind, node cluster.Node) error {
	dir := in.rig.Dir
	freeze := func(d time.Duration) error {
		if err := cluster.Signal(dir, node.Name, syscall.SIGSTOP); err != nil {
			return err
		}
		timing.Sleep(running, d)
		return cluster.Signal(dir, node.Name, syscall.SIGCONT)
	}
	switch kind {
	case Stop:
		return freeze(in.Hold)
	case Slow:
		// Short freezes, so that the node is slow and never silent.
		for timing.Sleep(running, 2*time.Millisecond) {
			if err := freeze(18 * time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	default:
		if err := cluster.Signal(dir, node.Name, syscall.SIGKILL); err != nil {
			return err
		}
		timing.Sleep(running, in.Hold)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readyPatience)
		defer cancel()
		if _, err := cluster.Start(ctx, dir, in.rig.Program, node.Name, in.rig.warn); err != nil {
			return err
		}
		alone := *in.rig.state
		alone.Nodes = []cluster.Node{node}
		return alone.AwaitReady(ctx, dir)
	}
}
