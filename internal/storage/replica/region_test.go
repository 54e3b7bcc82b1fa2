package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// siteTrips are the round trips between the sites x, y and z, which should lead in that order.
var siteTrips = map[string]time.Duration{"xy": 10 * time.Millisecond, "xz": 30 * time.Millisecond, "yz": 40 * time.Millisecond}

// linkOf names the link that a message crosses, as siteTrips does. It is empty for a message within one site.
func linkOf(r route) string {
	if r.from.Rack == r.to.Rack {
		return ""
	}
	return min(r.from.Rack, r.to.Rack) + max(r.from.Rack, r.to.Rack)
}

// A region is a cluster in three sites under load. A sender at each of its two roots writes to all shards without
// pause, and repeats each request until it is saved. The first root is in site x, and the second in y.
type region struct {
	*shard
	senders [2]*siteSender

	mu    sync.Mutex
	saved map[point]float64
}

// A siteSender keeps the times of its requests.
type siteSender struct {
	// waitingSince is when the request under way was first sent, or zero, and lastSent the same for the last saved one.
	waitingSince, lastSent time.Time
	// longest and waits are those of the saved requests.
	longest time.Duration
	waits   []time.Duration
}

// inRegion runs test once the map has its nine placers and site x leads. Every saved write must be there afterwards.
func inRegion(t *testing.T, o options, shards int, test func(*region)) {
	t.Helper()
	o.syncTime, o.healAfter, o.hasSites = time.Millisecond, cmp.Or(o.healAfter, time.Hour), true
	o.growth = growth{shards, shards + 1} // so that each site has two spares
	inShard(t, o, func(s *shard) {
		r := &region{shard: s, saved: map[point]float64{}}
		s.setMaxDelay(200 * time.Microsecond)
		s.addLag(func(r route) time.Duration { return siteTrips[linkOf(r)] / 2 })
		time.Sleep(30 * time.Second)
		r.awaitLeadIn("x")
		stop := r.startSenders()
		defer stop()
		time.Sleep(time.Second)
		r.pauses()
		test(r)
		stop()
		r.requireSaved()
	})
}

func (r *region) startSenders() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	for root := range r.senders {
		r.senders[root] = new(siteSender)
		running.Go(func() {
			for turn := int64(0); ctx.Err() == nil; turn++ {
				r.send(ctx, root, turn)
				time.Sleep(time.Duration(97+34*root) * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (r *region) send(ctx context.Context, root int, turn int64) {
	points, batch := map[point]float64{}, []write.Series(nil)
	for meter := range 5 * r.topology.Shards {
		p := point{fmt.Sprint("meter", root, "_", meter), daysAgo(0) + turn}
		points[p], batch = float64(turn), append(batch, p.with(float64(turn)))
	}
	s := r.senders[root]
	r.mu.Lock()
	s.waitingSince = time.Now()
	r.mu.Unlock()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if result, err := r.writer(root).Write(ctx, batch); err == nil && result.Refused == 0 {
			r.mu.Lock()
			defer r.mu.Unlock()
			maps.Copy(r.saved, points)
			s.waits = append(s.waits, time.Since(s.waitingSince))
			s.longest, s.lastSent, s.waitingSince = max(s.longest, time.Since(s.waitingSince)), s.waitingSince, time.Time{}
			return
		}
	}
}

// pauses returns each sender's longest wait since the last call, including one that has not ended.
func (r *region) pauses() (longest [2]time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, s := range r.senders {
		longest[i], s.longest, s.waits = max(s.longest, time.Since(cmp.Or(s.waitingSince, time.Now()))), 0, nil
	}
	return longest
}

// hasSaved reports whether a sender has had a request saved since the last call of pauses.
func (r *region) hasSaved(root int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.senders[root].waits) > 0
}

// medianWait returns that of a sender's requests since the last call of pauses.
func (r *region) medianWait(root int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	waits := slices.Sorted(slices.Values(r.senders[root].waits))
	return waits[len(waits)/2]
}

// requirePauses fails if a sender outside the sites that are away has waited longer than limit.
func (r *region) requirePauses(what string, limit time.Duration, away ...string) {
	r.t.Helper()
	for root, pause := range r.pauses() {
		if site := r.topology.Tier(1)[root].Rack; !slices.Contains(away, site) {
			if r.t.Logf("%s: writes in %s waited up to %v", what, site, pause.Round(time.Millisecond)); pause > limit {
				r.t.Errorf("%s: %s in %s: %v", what, writesPause, site, pause)
			}
		}
	}
}

const writesPause = "writes waited too long"

// awaitSaves waits until a root has saved a request that it sent after this call, and returns how long that took.
func (r *region) awaitSaves(root int) time.Duration {
	r.t.Helper()
	began := time.Now()
	return r.awaitEvery(100*time.Millisecond, "saved", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.senders[root].lastSent.After(began)
	})
}

// requireSaved waits until every running replica shows all that its shard has saved.
func (r *region) requireSaved() {
	r.t.Helper()
	for _, i := range r.seated() {
		r.await(letter(i)+" shows every saved write", func() bool {
			shown := r.read(i, 0)
			return r.live(i) == nil || shown != nil && r.lacking(r.seatOf(i).Shard, shown.values, r.saved) == 0
		})
	}
}

// requireShown fails if two replicas of a shard answer, name each other as voters, and both lack a saved write.
func (r *region) requireShown() {
	r.t.Helper()
	r.mu.Lock()
	saved := maps.Clone(r.saved)
	r.mu.Unlock()
	readings := map[int]*reading{}
	for _, i := range r.seated() {
		a := r.read(i, 0)
		if a == nil {
			continue
		}
		for j, b := range readings {
			isPair := slices.Contains(a.standing.Voters[:], r.machines[j].node.ID()) && slices.Contains(b.standing.Voters[:], r.machines[i].node.ID())
			united := maps.Clone(a.values)
			if maps.Copy(united, b.values); isPair && a.standing.History == b.standing.History {
				if n := r.lacking(a.standing.Shard, united, saved); n > 0 {
					r.t.Errorf("broken promise: %s and %s lack %d saved samples", letter(i), letter(j), n)
				}
			}
		}
		readings[i] = a
	}
}

// lacking counts the saved samples of a shard that are not shown.
func (r *region) lacking(shard int, shown, saved map[point]float64) (n int) {
	for p, value := range saved {
		if got, ok := shown[p]; (!ok || got != value) && p.with(0).Key.Shard(r.topology.Shards) == shard {
			n++
		}
	}
	return n
}

// seated returns the machines that have a replica.
func (r *region) seated() []int { return r.all()[:r.topology.Shards*raft.Size] }

func (s *shard) machinesIn(site string) []int {
	return slices.DeleteFunc(s.all(), func(i int) bool { return s.machines[i].node.Rack != site })
}

// awaitLeadIn waits until a site leads every shard.
func (r *region) awaitLeadIn(site string) {
	r.t.Helper()
	r.await("led by site "+site, func() bool {
		return !slices.ContainsFunc(r.seated(), func(i int) bool {
			node := r.machines[i].node
			return node.Rack == site && r.status(i).Leader != node.Name
		})
	})
}

// awaitFences waits until every running replica knows of a fence.
func (r *region) awaitFences() {
	r.t.Helper()
	r.await("fenced in every shard", func() bool {
		return !slices.ContainsFunc(r.seated(), func(i int) bool { return r.live(i) != nil && r.status(i).Fenced == "" })
	})
}

// powerOff cuts the power of a site, so that its disks lose all that they have not synced. Calls to it get no answer,
// not even a refusal.
func (r *region) powerOff(site string) (powerOn func()) {
	r.trace.add("power off", []any{site})
	r.crash(r.machinesIn(site)...)
	lift := r.impose(false, func(r route) bool { return r.from.Rack == site || r.to.Rack == site })
	return func() {
		r.trace.add("power on", []any{site})
		lift()
		r.restartRootIn(site)
		r.start(r.machinesIn(site)...)
	}
}

func (r *region) writer(root int) *write.Coordinator {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.writers[root]
}

func (r *region) restartRootIn(site string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, root := range r.topology.Tier(1) {
		if root.Rack == site {
			r.dying.Go(r.writers[i].Close)
			r.startWriter(i, r.topology)
			r.restartRootsWith(r.layouts[0].Snapshot(), r.layouts[1].Snapshot())
		}
	}
}

// dealToSites gives the nodes to three sites, so that each shard has a replica in each, and every seat is in every site.
func dealToSites(t *topology.Topology) {
	t.Sites = topology.Sites{"x", "y", "z"}
	dealt := map[topology.Role]int{}
	for _, n := range t.Nodes {
		n.Rack = t.Sites[(dealt[n.Role]+max(n.Shard, 0))%len(t.Sites)]
		dealt[n.Role]++
	}
}
