package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/write"
)

// The replicas, by the names that the documentation gives them.
const (
	A = iota
	B
	C
)

// A shard is three real replicas on real stores, and two real coordinators, with
// a simulated clock, network and disks.
type shard struct {
	*fabric
	options
	t        *testing.T
	topology *topology.Topology
	// machines are the storage nodes: those of shard 0, of any other shard, and then the spares.
	machines []*machine
	twins    []*machine
	writers  []*write.Coordinator
	// writerDisks hold the writers' records of what they have confirmed, if writersRecord is set.
	writerDisks [2]*vfs.MemFS
	// roots are the placers of the writers' nodes.
	roots []*placer.Placer
	// layouts are what those nodes know of the cluster, and stopRoots ends their asking for more.
	layouts   []*topology.Holder
	stopRoots context.CancelFunc
	ledgers   []*flow.Ledger
	trace     trace
	// keep is the operator's choice in an override.
	keep       override.Choice
	keepMap    string
	keepsSplit bool
	// patience is how long a read waits for a replica.
	patience time.Duration
	// dying holds the replicas whose machines have crashed, while they wind down on a disk that nobody sees.
	dying sync.WaitGroup
}

type options struct {
	seed      uint64
	retention time.Duration
	memory    int64
	limits    limits
	// syncTime is the most that a sync takes.
	syncTime time.Duration
	// knows is the version of the replicas, or 0 for the newest.
	knows   uint64
	verbose bool
	// preferred is the replica that should lead, if any.
	preferred *int
	// hasThreeMachines puts the roots on the machine of A. Otherwise each node has its own.
	hasThreeMachines bool
	// writersAreLeaves puts one root above the writers, which the test must start itself.
	writersAreLeaves bool
	// writersRecord gives the writers disks. They then also show their floors unasked.
	writersRecord bool
	// healAfter, if set, makes it a cluster that heals: a second shard and spares, each node on a machine of its own.
	healAfter time.Duration
	// growth, if set, gives that cluster other shards, and the spares to split them too.
	growth growth
	// hasSites puts that cluster's machines into three sites.
	hasSites bool
	// lacksNotaries leaves them off there, as they are by default.
	lacksNotaries bool
	// tendEvery is that of the placers, whose calls are most of the work of an idle day.
	tendEvery time.Duration
	// bucket, if set, is the cluster's archive.
	bucket *bucket
}

// healingShape is that of such a cluster.
var healingShape = topology.Shape{Shards: 2, Spares: 3, Tiers: []int{2}}

// A growth is the counts of shards with which a cluster begins and ends.
type growth struct{ from, to int }

// tinyLimits make a few writes enough to fill a batch, a file and the log.
var tinyLimits = limits{
	batchBytes: 200, entries: 8, spareBytes: 1, unflushedBytes: 1000, segmentBytes: 500, heldBackBytes: 1 << 10,
}

// smallestLedger is that of a storage node with 64 MiB.
const smallestLedger = 12 << 20

// inShard runs test on a new shard that is ready.
func inShard(t *testing.T, o options, test func(*shard)) {
	t.Helper()
	t.Run(fmt.Sprint(o.seed), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			noon := time.Now().Add(12 * time.Hour) // so that no day ends by chance
			if o.healAfter > 0 {                   // the roots' calls until then would be most of the work
				time.Sleep(time.Until(noon))
			}
			s := newShard(t, o)
			defer s.close()
			time.Sleep(time.Until(noon))
			s.start(s.all()...)
			s.awaitReady(s.all()[:s.topology.Shards*raft.Size]...)
			s.leader()
			test(s)
		})
	})
}

func newShard(t *testing.T, o options) *shard {
	s := &shard{fabric: newFabric(o.seed), t: t, options: o, patience: time.Second}
	s.topology = topology.New(topology.Shape{Shards: 1, Tiers: []int{2}})
	if o.writersAreLeaves {
		s.topology = topology.New(topology.Shape{Shards: 1, Tiers: []int{2, 1}})
	}
	if o.hasThreeMachines {
		for i, node := range s.topology.Nodes {
			node.Address = fmt.Sprintf("db%d:%d", node.Replica, 9400+i)
		}
	}
	if o.healAfter > 0 {
		shape := healingShape
		shape.Shards, shape.Spares = cmp.Or(o.growth.from, shape.Shards), shape.Spares+raft.Size*(o.growth.to-o.growth.from)
		s.topology = topology.New(shape)
		for _, node := range s.topology.Nodes {
			node.Address = node.Name + ":1"
		}
		if o.hasSites {
			dealToSites(s.topology)
			s.topology.Notaries = !o.lacksNotaries
		}
	}
	s.topology.Cluster, s.topology.HealAfter, s.addresses = "simulated", o.healAfter, s.topology
	for _, node := range s.topology.Nodes {
		if node.Role != topology.Storage {
			continue
		}
		node.DataDir = "/data"
		m := newMachine(node, o.retention)
		m.name, m.knows = letter(len(s.machines)), o.knows
		if s.machines = append(s.machines, m); !node.IsSpare() {
			s.must(format(m.disk, s.topology, node, cmp.Or(o.knows, newestVersion)))
		}
	}
	s.layouts, s.writers = make([]*topology.Holder, 2), make([]*write.Coordinator, 2)
	for i := range s.writers {
		s.startWriter(i, s.topology)
	}
	s.restartRoots()
	return s
}

const recordPrefix = "/state/root"

// startWriter starts a writer as after a power cut, with what its predecessor has synced.
func (s *shard) startWriter(i int, known *topology.Topology) {
	node := s.topology.Tier(1)[i]
	e := s.newEndpoint(node)
	s.plug(node, e)
	cfg := write.Config{Name: node.Name, Topology: topology.Hold(known), Network: e, Ledger: s.newLedger(flow.NewLedger)}
	cfg.Log = slog.New(traceHandler{&s.trace, node.Name})
	if s.writersRecord {
		s.writerDisks[i] = cmp.Or(s.writerDisks[i], vfs.NewCrashableMem()).CrashClone(vfs.CrashCloneCfg{})
		cfg.Record = &confirmed.Files{FS: s.writerDisks[i], Prefix: recordPrefix}
	}
	s.layouts[i], s.writers[i] = cfg.Topology, write.New(cfg)
}

// restartRoots has the roots forget the map.
func (s *shard) restartRoots() { s.restartRootsWith(s.topology, s.topology) }

// restartRootsWith gives each a topology. A writer goes on, unless that has fewer shards than it knows of.
func (s *shard) restartRootsWith(known ...*topology.Topology) {
	s.closeRoots()
	ctx, stop := context.WithCancel(context.Background())
	s.roots, s.stopRoots = nil, stop
	for i, node := range s.topology.Tier(1) {
		if old := s.writers[i]; s.layouts[i].Replace(known[i]) != nil {
			s.startWriter(i, known[i])
			s.dying.Go(old.Close)
		}
		root, err := placer.Open(placer.Config{
			Client: &placer.Client{Topology: s.layouts[i], Network: s.process(node), Self: node}, Self: node, TendEvery: s.tendEvery,
			Log: slog.New(traceHandler{&s.trace, node.Name}), Random: seeded(s.options.seed + node.ID() + uint64(time.Now().UnixNano())),
		})
		s.must(err)
		if s.roots = append(s.roots, root); s.healAfter > 0 {
			spreader := s.spreader(i)
			spreader.Register()
			s.dying.Go(func() { spreader.Run(ctx) })
		}
	}
}

func (s *shard) closeRoots() {
	for _, root := range s.roots {
		s.stopRoots()
		s.dying.Go(root.Close)
	}
}

// all numbers the machines.
func (s *shard) all() (machines []int) {
	for i := range s.machines {
		machines = append(machines, i)
	}
	return machines
}

func (s *shard) newLedger(kind func(int64) *flow.Ledger) *flow.Ledger {
	s.ledgers = append(s.ledgers, kind(smallestLedger))
	return s.ledgers[len(s.ledgers)-1]
}

func (s *shard) close() {
	s.crash(s.all()...)
	for _, twin := range s.twins {
		s.halt(twin, 0)
	}
	for _, w := range s.writers {
		w.Close()
	}
	s.closeRoots()
	close(s.closed)
	time.Sleep(time.Minute) // for the last syncs of the map
	s.dying.Wait()
	s.messages.Wait()
	if s.verbose || s.t.Failed() {
		s.t.Log(&s.trace)
	}
	for _, ledger := range s.ledgers {
		if n := ledger.Reserved(); n != 0 {
			s.t.Errorf("%d bytes are still reserved", n)
		}
	}
}

func (s *shard) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// override is an operator's, through the first root. It reports whether the shard has taken it.
func (s *shard) override() bool {
	return slices.ContainsFunc(s.overrideVerdicts(), func(v override.Verdict) bool { return v.Taken && v.Node != override.MapNode })
}

func (s *shard) overrideVerdicts() []override.Verdict {
	root := s.topology.Tier(1)[0]
	verdicts, err := override.Run(s.t.Context(), override.Config{
		Topology: s.layouts[0].Snapshot(), Network: s.process(root), Placer: s.roots[0], Log: slog.New(traceHandler{&s.trace, root.Name}),
		Random: seeded(s.options.seed + uint64(time.Now().UnixNano())), Keep: s.keep, KeepMap: s.keepMap, KeepSplit: s.keepsSplit,
	}, s.layouts[0].Snapshot().AllShards())
	s.trace.add("override", []any{verdicts, err})
	return verdicts
}

// overrideOnceBlocked waits until a replica is, and overrides that.
func (s *shard) overrideOnceBlocked(replica int) {
	s.t.Helper()
	time.Sleep(2 * maxPause) // so that it has asked every peer that runs
	s.await("blocked", func() bool { return s.status(replica).Blocked })
	s.mustOverride()
}

func (s *shard) mustOverride() {
	s.t.Helper()
	if !s.override() {
		s.t.Fatalf("the override is not taken:\n%s", s.describe())
	}
}

// forgetLastSaved has the roots tell of no saved write, as if they had restarted.
func (s *shard) forgetLastSaved() {
	s.hasForgetfulWriters.Store(true)
	s.impose(false, func(r route) bool { return r.method == wire.LastSaved })
}

// cutMap loses all the messages of the placers.
func (s *shard) cutMap() (heal func()) {
	return s.impose(false, func(r route) bool { return strings.HasPrefix(r.method, "map.") })
}

// isolate loses all messages to and from a replica.
func (s *shard) isolate(replica int) {
	node := s.machines[replica].node
	s.impose(false, func(r route) bool { return r.from == node || r.to == node })
}

// freeze holds all messages to and from a replica, much as stopping its process does.
func (s *shard) freeze(replica int) {
	node := s.machines[replica].node
	s.impose(true, func(r route) bool { return r.from == node || r.to == node })
}

// cut loses all messages between two nodes.
func (s *shard) cut(a, b *topology.Node) (heal func()) {
	return s.impose(false, func(r route) bool { return r.from == a && r.to == b || r.from == b && r.to == a })
}

// live returns the replica, if its process is running.
func (s *shard) live(replica int) *Replica {
	if m := s.machines[replica]; s.process(m.node) != nil {
		return m.replica
	}
	return nil
}

func (s *shard) status(replica int) Status {
	if r := s.live(replica); r != nil {
		return r.Status()
	}
	return Status{Waiting: "down"}
}

// await gives a condition five simulated minutes, and returns how long it took.
func (s *shard) await(what string, done func() bool) time.Duration {
	s.t.Helper()
	return s.awaitEvery(time.Second, what, done)
}

// awaitEvery is await that looks at least so often, for a test of the moment at which the condition comes true.
func (s *shard) awaitEvery(longestStep time.Duration, what string, done func() bool) time.Duration {
	s.t.Helper()
	for began, step := time.Now(), time.Millisecond; ; step = min(step*5/4, longestStep) {
		if synctest.Wait(); done() {
			return time.Since(began)
		}
		if time.Since(began) > 5*time.Minute {
			s.t.Fatalf("broken promise: never %s:\n%s", what, s.describe())
		}
		time.Sleep(step)
	}
}

func (s *shard) describe() string {
	var text strings.Builder
	for i := range s.machines {
		fmt.Fprintf(&text, "%c %+v\n", 'A'+i, s.status(i))
		if r := s.live(i); r != nil {
			fmt.Fprintf(&text, "  %+v\n", r.session.Load().view.Load().Status)
			fmt.Fprintf(&text, "  in seat %v of %+v\n", s.seatOf(i), r.cfg.Nodes.Snapshot().Layout())
		}
	}
	for i, known := range s.layouts {
		fmt.Fprintf(&text, "root %d has %+v\n", i, known.Snapshot().Layout())
	}
	return text.String()
}

func (s *shard) awaitReady(replicas ...int) time.Duration {
	s.t.Helper()
	return s.await("ready", func() bool { return s.areReady(replicas) })
}

func (s *shard) areReady(replicas []int) bool {
	return !slices.ContainsFunc(replicas, func(i int) bool { return !s.status(i).Ready || !s.status(i).Voting })
}

// awaitFence waits until both other replicas vouch for a fence on one.
func (s *shard) awaitFence(fenced int) time.Duration {
	s.t.Helper()
	peers := raft.Peers(fenced)
	return s.await("fenced", func() bool { return s.status(peers[0]).Fenced != "" && s.status(peers[1]).Fenced != "" })
}

// leading returns the replica that leads in the highest term, or raft.None.
func (s *shard) leading() int {
	leader, term := raft.None, uint64(0)
	for i, m := range s.machines {
		if status := s.status(i); status.Leader == m.node.Name && status.Term > term {
			leader, term = i, status.Term
		}
	}
	return leader
}

// leader waits for a leader, and returns it and its peers.
func (s *shard) leader() (leader, second, third int) {
	s.t.Helper()
	s.await("led", func() bool { return s.leading() != raft.None })
	leader = s.leading()
	return leader, raft.Peers(leader)[0], raft.Peers(leader)[1]
}

// A point is the place of one sample.
type point struct {
	series string
	time   int64
}

const day = 24 * time.Hour

// daysAgo returns the start of a day before today.
func daysAgo(n int) int64 { return time.Now().Truncate(day).Add(-time.Duration(n) * day).UnixMilli() }

func (p point) with(value float64) write.Series {
	key := series.AppendField(series.AppendField(nil, "__name__"), p.series)
	return write.Series{Key: key, Samples: chunk.Samples{Times: []int64{p.time}, Values: []float64{value}}}
}

func deletion(name string, start, end int64) wire.Deletion {
	matcher := selector.Matcher{Type: labels.MatchEqual, Name: "__name__", Value: name}
	return wire.Deletion{Selectors: []selector.Selector{{matcher}}, Start: start, End: end}
}

// save writes through a coordinator, and requires that all is saved. It returns how long that took.
func (s *shard) save(batch ...write.Series) time.Duration {
	s.t.Helper()
	began := time.Now()
	if result, err := s.writers[0].Write(s.t.Context(), batch); err != nil || result.Refused > 0 {
		s.t.Fatalf("broken promise: not saved: %v, %v\n%s", result, err, s.describe())
	}
	return time.Since(began)
}

// A reading is all that one replica shows.
type reading struct {
	values map[point]float64
	// edit is the last one that it has applied, and cutoff its retention cutoff.
	edit     uint64
	cutoff   int64
	standing stream.Standing
	// modulus is the least that the replica has not refused.
	modulus int
}

// read returns what a replica shows, or nil if it says that it cannot answer.
func (s *shard) read(replica int, minEdit uint64) *reading {
	r := s.live(replica)
	if r == nil {
		return nil
	}
	shown := &reading{values: map[point]float64{}, cutoff: series.MinTime}
	ctx, cancel := context.WithTimeout(s.t.Context(), s.patience)
	defer cancel()
	err := shown.scan(ctx, r, minEdit)
	for modulus := 2 * s.topology.Shards; fault.ReasonOf(err) == fault.Split; modulus *= 2 {
		shown = &reading{values: map[point]float64{}, cutoff: series.MinTime, modulus: modulus}
		err = shown.scan(ctx, r, minEdit)
	}
	if expired, ok := errors.AsType[*fault.Error](err); ok && expired.EarliestStart != nil {
		shown = &reading{values: map[point]float64{}, cutoff: *expired.EarliestStart}
		err = shown.scan(ctx, r, minEdit)
	}
	switch {
	case err == nil && s.live(replica) == r:
		return shown
	case err != nil && !fault.Is(err, fault.Unavailable) && fault.From(err).EarliestStart == nil:
		s.t.Errorf("reading %c: %v", 'A'+replica, err)
	}
	return nil
}

func (shown *reading) scan(ctx context.Context, r *Replica, minEdit uint64) error {
	req := stream.Request{Start: shown.cutoff, End: series.MaxTime, Modulus: shown.modulus, MinEdit: minEdit, KnownEdit: stream.NoEditKnown}
	source, err := r.Scan(ctx, stream.Scan{Request: req}, selector.Filter{{}})
	if err != nil {
		return err
	}
	defer source.Close()
	var decoder chunk.Decoder
	for {
		record, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case record.Kind() == stream.Edit:
			shown.edit, shown.standing = record.EditIndex(), *record.Standing()
			continue
		case record.Kind() != stream.Piece:
			continue
		}
		samples, err := record.Samples(&decoder)
		if err != nil {
			return err
		}
		name := string(record.Key().Get("__name__"))
		for i, t := range samples.Times {
			if _, twice := shown.values[point{name, t}]; twice {
				return fmt.Errorf("broken promise: %s at %d comes twice", name, t)
			}
			shown.values[point{name, t}] = samples.Values[i]
		}
	}
}

// expect waits until each of the replicas shows exactly the given values.
func (s *shard) expect(want map[point]float64, replicas ...int) {
	s.t.Helper()
	for _, i := range replicas {
		s.await(fmt.Sprintf("%c shows %v", 'A'+i, want), func() bool {
			shown := s.read(i, 0)
			return shown != nil && maps.Equal(shown.values, want)
		})
	}
}

// flush makes the stores of the replicas durable, and gives their logs time to be trimmed.
func (s *shard) flush(replicas ...int) {
	s.t.Helper()
	for _, i := range replicas {
		var err error
		s.await("open", func() bool { // a reseed opens the store anew
			err = s.live(i).session.Load().store.Load().Flush(context.Background())
			return !errors.Is(err, store.ErrClosed)
		})
		s.must(err)
	}
	time.Sleep(2 * greetEvery)
}

func (s *shard) memoryBytes() int64 { return cmp.Or(s.memory, 1<<20) }
