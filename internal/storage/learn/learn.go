// Package learn takes a daily job from the root that has served it to the stores that keep its excerpts.
// The root puts it into the map's layout, which travels down the tree, and the leaves pass that on to storage.
// No export waits for any of this.
//
// For example, the root's [Recorder] hears that {plan="p07"} was exported for a day in Oslo. Each leaf's [TellStorage]
// passes that on, and [Review] then has the store plan its excerpts.
package learn

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

const (
	// Each change of the map reaches every node's disk, and a read token can cause one.
	// So a server tries one every changeEvery at most, after the first maxWaiting.
	changeEvery = time.Minute
	maxWaiting  = 16
	// retryEvery is how often a leaf calls a storage node that it has not been able to tell.
	retryEvery = 10 * time.Second
	// reviewEvery is how long a store may go on serving a job that has expired.
	reviewEvery = time.Hour
)

// A Recorder puts the runs of daily jobs into the map.
type Recorder struct{ runs chan []daily.Job }

// NewRecorder returns a Recorder that waits for Run.
func NewRecorder() Recorder { return Recorder{make(chan []daily.Job, maxWaiting)} }

// Hear takes the reads of one run. If too many wait, it leaves them to the job's next.
func (r Recorder) Hear(reads []daily.Job) {
	select {
	case r.runs <- reads:
	default:
	}
}

// Run returns when ctx ends. While the map is down, it keeps trying.
func (r Recorder) Run(ctx context.Context, spreader heal.Spreader, p *placer.Placer, log *slog.Logger) {
	changes := rate.NewLimiter(rate.Every(changeEvery), maxWaiting)
	for {
		var reads []daily.Job
		select {
		case reads = <-r.runs:
		case <-ctx.Done():
			return
		}
		_, isNews := daily.Learn(p.Topology.Snapshot().Layout().DailyJobs, reads...)
		for isNews && changes.Wait(ctx) == nil {
			_, err := spreader.Give(ctx, p, func(_ *topology.Topology, m *clustermap.Map) error {
				if jobs, hasChanged := daily.Learn(m.Layout.DailyJobs, reads...); hasChanged {
					m.Relayout(func(l *topology.Layout) { l.DailyJobs = jobs })
				}
				return nil
			})
			if isNews = err != nil; isNews {
				log.Debug("the map has not taken a daily job", "error", err)
			}
		}
	}
}

// TellStorage has a leaf pass each change of the daily jobs on to some storage nodes, until ctx ends.
func TellStorage(ctx context.Context, spreader heal.Spreader) {
	var (
		jobs   []daily.Job
		untold []*topology.Node
	)
	follow(ctx, spreader.Placers.Topology, retryEvery, func(t *topology.Topology) bool {
		if current := t.Layout().DailyJobs; !reflect.DeepEqual(current, jobs) {
			jobs, untold = current, toldBy(t, spreader.Self)
		}
		answers := spreader.ExchangeAll(ctx, untold)
		untold = slices.DeleteFunc(untold, func(n *topology.Node) bool { _, ok := answers[n.Name]; return ok })
		return len(untold) > 0
	})
}

// toldBy returns the replicas of a leaf's shards, and of those of the leaf halfway round its tier, which may be down.
// With sites, the leaves of each site thus tell all replicas.
func toldBy(t *topology.Topology, leaf *topology.Node) (nodes []*topology.Node) {
	tree := t.TreeOf(leaf)
	leaves := tree.Tier(1)
	for shard := range t.Shards {
		if owner := tree.Owner(1, shard); leaf.Is(leaves[owner]) || leaf.Is(leaves[(owner+len(leaves)/2)%len(leaves)]) {
			replicas := t.Replicas(shard)
			nodes = append(nodes, replicas[:]...)
		}
	}
	return nodes
}

// Review has a storage node call review whenever its topology's DailyJobs may have changed, until ctx ends.
func Review(ctx context.Context, holder *topology.Holder, review func()) {
	follow(ctx, holder, reviewEvery, func(t *topology.Topology) bool {
		mayExpire := len(daily.Served(t.Layout().DailyJobs, time.Now())) > 0
		review()
		return mayExpire
	})
}

// follow calls visit now, at each change of the topology, and after a pause if visit has asked for that.
func follow(ctx context.Context, holder *topology.Holder, pause time.Duration, visit func(*topology.Topology) (again bool)) {
	for ctx.Err() == nil {
		changed := holder.Changed()
		var again <-chan time.Time
		if visit(holder.Snapshot()) {
			again = time.After(pause)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}
