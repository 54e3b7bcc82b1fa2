package bench

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	switchesMetric = "sluice_input_switches_total"
	readsMetric    = "sluice_samples_read_total"
)

func roles() []topology.Role {
	return []topology.Role{topology.Storage, topology.Leaf, topology.Mid, topology.Root, topology.Worker}
}

// A meter watches what the nodes use, by the OS's figures, from its start to its stop.
type meter struct {
	rig      *Rig
	cpu      map[topology.Role]float64
	oomKills int64

	cancel   context.CancelFunc
	samplers sync.WaitGroup
	peaks    map[topology.Role]*int64
}

// A usage is what the nodes used between a meter's start and stop.
type usage struct {
	// cpu is the seconds of all the nodes of a role, and peak the bytes of its largest.
	cpu      map[topology.Role]float64
	peak     map[topology.Role]int64
	oomKills int64
}

func (r *Rig) startMeter(ctx context.Context) *meter {
	m := &meter{rig: r, oomKills: r.oomKills(), cpu: r.cpuSeconds(), peaks: make(map[topology.Role]*int64)}
	ctx, m.cancel = context.WithCancel(ctx)
	for _, role := range roles() {
		nodes, peak := r.state.WithRole(role), new(int64)
		m.peaks[role] = peak
		m.samplers.Go(func() { *peak = samplePeak(ctx, nodes) })
	}
	return m
}

// samplePeak polls the nodes' cgroups, since the kernel's own peak includes the
// page cache. However many nodes there are, it uses a twentieth of a core at most.
func samplePeak(ctx context.Context, nodes []cluster.Node) (peak int64) {
	for live := true; ; {
		began := time.Now()
		for _, n := range nodes {
			u, _ := n.Cgroup.Usage() // a node without a cgroup has no figure
			peak = max(peak, u.Held())
		}
		if !live {
			return peak
		}
		live = timing.Sleep(ctx, max(20*time.Since(began), 20*time.Millisecond))
	}
}

func (m *meter) stop() usage {
	u := usage{cpu: m.rig.cpuSeconds(), peak: make(map[topology.Role]int64)}
	m.cancel()
	m.samplers.Wait()
	for role := range u.cpu {
		u.cpu[role] -= m.cpu[role]
		u.peak[role] = *m.peaks[role]
	}
	u.oomKills = m.rig.oomKills() - m.oomKills
	return u
}

func (u usage) totalCPU() (seconds float64) {
	for _, s := range u.cpu {
		seconds += s
	}
	return seconds
}

// addCPU adds each role's CPU time, and what that is for each of so many samples.
func (f *Figures) addCPU(u usage, clientSeconds float64, samples int64) {
	var parts Figures
	for _, role := range roles() {
		if seconds, ok := u.cpu[role]; ok {
			parts.add(string(role), seconds)
		}
	}
	total := u.totalCPU() + clientSeconds
	parts.add("client", clientSeconds)
	parts.add("query_and_client", total-u.cpu[topology.Storage])
	parts.add("total", total)
	for _, p := range parts {
		f.add("cpu_"+p.Name+"_seconds", p.Value)
	}
	for _, p := range parts {
		f.add("cpu_"+p.Name+"_ns_per_sample", p.Value*1e9/float64(samples))
	}
}

func (f *Figures) addMemory(u usage) {
	measured := false
	for _, role := range roles() {
		if peak := u.peak[role]; peak > 0 {
			f.add("peak_"+string(role)+"_mib", float64(peak)/(1<<20))
			measured = true
		}
	}
	if measured {
		f.add("oom_kills", float64(u.oomKills))
	}
}

// cpuSeconds returns each role's CPU time so far. It is empty where there is no /proc.
func (r *Rig) cpuSeconds() map[topology.Role]float64 {
	seconds := make(map[topology.Role]float64)
	for _, n := range r.state.Nodes {
		if s, err := processCPU(n.PID); err == nil {
			seconds[n.Role] += s
		}
	}
	return seconds
}

func processCPU(pid int) (float64, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return stat.CPUTime(), err
}

func (r *Rig) oomKills() (kills int64) {
	for _, n := range r.state.Nodes {
		u, _ := n.Cgroup.Usage() // a node without a cgroup has no cap to be killed at
		kills += u.OOMKills
	}
	return kills
}

// sumMetrics returns each metric's total over the nodes. It fails if any of them is down.
func (r *Rig) sumMetrics(ctx context.Context) (map[string]float64, error) {
	var mu sync.Mutex
	totals := make(map[string]float64)
	err := r.eachNode(ctx, r.state.Nodes, func(ctx context.Context, n cluster.Node) error {
		metrics, err := n.Metrics(ctx, r.probe)
		mu.Lock()
		defer mu.Unlock()
		for name, value := range metrics {
			totals[name] += value
		}
		return err
	})
	return totals, err
}

func (r *Rig) eachNode(ctx context.Context, nodes []cluster.Node, do func(context.Context, cluster.Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, n := range nodes {
		group.Go(func() error { return do(ctx, n) })
	}
	return group.Wait()
}
