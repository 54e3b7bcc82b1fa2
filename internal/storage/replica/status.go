package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// Status describes a replica for an operator.
type Status struct {
	// Ready says that it answers reads, and Voting that it takes writes.
	Ready  bool `json:"ready"`
	Voting bool `json:"voting"`
	// Waiting says what keeps it from either, or how far its catch-up is.
	Waiting string `json:"waiting,omitempty"`
	// Blocked says that the wait ends only when a peer returns, or by an override.
	Blocked     bool `json:"blocked,omitempty"`
	Incarnation int  `json:"incarnation"`
	// Fenced names a peer whose votes do not count. Covering says that this replica
	// holds every saved write, so that the third may restart without the fenced one.
	Fenced   string `json:"fenced,omitempty"`
	Covering bool   `json:"covering,omitempty"`
	// CopiedSamples counts what catch-up and repair have stored since the start.
	CopiedSamples int64 `json:"copied_samples"`
	DiskBytes     int64 `json:"disk_bytes"`
	// Series counts the stored ones. If there are any, no sample is older than OldestSample.
	Series       int64 `json:"series"`
	OldestSample int64 `json:"oldest_sample"`
	// Cutoff is that of retention, or 0 if there is none. Both times are in Unix milliseconds.
	Cutoff int64 `json:"cutoff"`
}

// Status returns the replica's state now.
func (r *Replica) Status() Status {
	s := r.standing.Load()
	stats := s.disk.Stats()
	status := Status{
		Ready: s.readable(), Voting: s.voting(), Waiting: r.waiting(),
		Incarnation: s.View[r.self].Count(), Covering: s.Covering(),
		CopiedSamples: r.copied(), DiskBytes: stats.DiskBytes, Series: stats.Series, OldestSample: stats.MinTime,
	}
	if cutoff := s.disk.Horizon(); cutoff > series.MinTime {
		status.Cutoff, status.OldestSample = cutoff, max(status.OldestSample, cutoff)
	}
	_, status.Blocked = r.report.blocked()
	for _, peer := range quorum.Peers(r.self) {
		if s.View[peer].Fenced() {
			status.Fenced = r.nodes[peer].Name
		}
	}
	if n := r.report.uncovered.Load(); n > 0 && status.Voting && status.Fenced != "" && !status.Covering {
		status.Waiting = fmt.Sprintf("differs from its partner on %d samples that only %s can decide; see `sluice settle`", n, status.Fenced)
	}
	return status
}

func (r *Replica) copied() int64 { return r.progress.Added.Load() + r.progress.Replaced.Load() }

// waiting takes no lock but the report's, so that any handler may call it.
func (r *Replica) waiting() string {
	s := r.standing.Load()
	switch damage := s.disk.damage(); {
	case damage != nil:
		return damage.Error()
	case !s.voting():
		return r.report.describe(r.progress.Added.Load())
	case r.report.full.Load():
		return "the disk is full; it takes no writes until there is room"
	default:
		return ""
	}
}

// A report is what a replica keeps only for its Status and its metrics.
type report struct {
	damages   atomic.Int64
	uncovered atomic.Int64
	full      atomic.Bool

	mu  sync.Mutex
	err error // why the last attempt to recover failed
	// During a copy: the peers, the count of added samples before it, and about how many will follow.
	from            string
	before, missing int64
}

func (p *report) noteWrite(err error) {
	if full := errors.Is(err, store.ErrFull); full || err == nil {
		p.full.Store(full)
	}
}

// wait records how an attempt ended, and reports whether that is new.
func (p *report) wait(err error) (changed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	changed = fmt.Sprint(err) != fmt.Sprint(p.err)
	p.err, p.from = err, ""
	return changed
}

func (p *report) copying(from string, before, missing int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.err, p.from, p.before, p.missing = nil, from, before, missing
}

func (p *report) blocked() (blocked, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return errors.AsType[blocked](p.err)
}

func (p *report) describe(added int64) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.err != nil:
		return p.err.Error()
	case p.from != "":
		done := added - p.before
		return fmt.Sprintf("copying from %s: %s of about %s samples", p.from, humanize.Comma(done), humanize.Comma(max(done, p.missing)))
	default:
		return "greeting its peers"
	}
}

// Describe implements prometheus.Collector.
func (r *Replica) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(r, ch) }

// Collect implements prometheus.Collector.
func (r *Replica) Collect(ch chan<- prometheus.Metric) {
	emit := func(name, help string, kind prometheus.ValueType, value int64) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("sluice_replica_"+name, help, nil, nil), kind, float64(value))
	}
	flag := func(name, help string, set bool) {
		var value int64
		if set {
			value = 1
		}
		emit(name, help, prometheus.GaugeValue, value)
	}
	status := r.Status()
	flag("voting", "Whether the replica has caught up and takes writes.", status.Voting)
	flag("blocked", "Whether the replica cannot recover without a peer or an override.", status.Blocked)
	flag("peer_fenced", "Whether a peer of the replica is fenced.", status.Fenced != "")
	flag("disk_full", "Whether the last write failed for lack of disk space.", r.report.full.Load())
	emit("disk_bytes", "Size of the store on disk.", prometheus.GaugeValue, status.DiskBytes)
	emit("copied_samples_total", "Samples stored by catch-up and repair.", prometheus.CounterValue, status.CopiedSamples)
	emit("fetched_bytes_total", "Bytes of samples read from peers by catch-up and repair.", prometheus.CounterValue, r.progress.Fetched.Load())
	emit("damaged_disks_total", "Times that corruption was found on disk.", prometheus.CounterValue, r.report.damages.Load())
}
