package replica

import (
	"bytes"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/write"
)

var (
	schedules = flag.Uint64("schedules", long.Count[uint64](300, 10), "how many seeded schedules the simulation runs")
	often     = flag.String("often", "", "a rarer move that every schedule makes often")
	without   = flag.String("without", "",
		"rarer moves to leave out, with commas between them")
)

// TestSimulation takes one shard through random faults, within the promise: any number of crashes, cuts,
// hung and full disks and wrong clocks, and one bad disk at a time. Clients write, replace and delete throughout.
// After every move it reads through every pair of replicas. At the end the shard must recover by itself.
func TestSimulation(t *testing.T) {
	runSchedules(t, *schedules, 300, simulate, []string{
		"saved", "refused", "expired", "failed", "deleted", "replaced", "wipe", "old disk", "damage", "refill", "mend",
		"read under a fence", "read of two", "read that waits for an edit", "cutoff too far", "calm with one down",
		"live damage", "damage two", "lose a sample", "half spoiled", "read errors", "override", "old machine boots", "upgrade", "downgrade",
		"write beside edits", "serves beside a silent replica", "serves beside an ailing replica", "outruns a slow disk",
		"all disks are full", "edit behind a retry", "return under a fence",
		"outlasts an absence on tight disks", "refill has copied damage",
		"withdrawn", "refused as withdrawn", "refused for its epoch",
		"copies with a fence", "the true disk returns", "writers show a loss", "override after a refill",
		"read of a stale pair", "the map shows a loss", "contend", "has stood in", "the seed goes back", "one link fails",
	})
}

// kept is the retention setting of the schedules that have one. It keeps all of writtenDays but the last.
const kept = 8 * day

// Clients write to the first timesPerDay milliseconds of writtenDays, in a few series.
var writtenDays, seriesNames = []int{0, 1, 5, 7, 12}, []string{"a", "b", "c", "d"}

const timesPerDay = 50

// clocks says how the clocks and settings of a schedule go wrong.
type clocks int

const (
	allRight clocks = iota
	// oneWrong gives one replica any error. It must never show.
	oneWrong
	// allWrong gives any of them a large one. It may hide samples, which must come back.
	allWrong
)

// A schedule is one run of the simulation.
type schedule struct {
	*shard
	history
	random *rand.Rand
	began  time.Time
	clocks clocks
	// cutoff is the one that is truly due.
	cutoff       int64
	points       []point
	values       float64
	backups      [raft.Size][]*vfs.MemFS
	bad          badDisk
	disturbances []disturbance
	// upgraded says which replicas have ever run the newest release, in a schedule that begins with an older one.
	upgraded [raft.Size]bool
	clients  sync.WaitGroup

	seenMu sync.Mutex
	seen   map[string]int
}

func simulate(t *testing.T, seed uint64, verbose bool) map[string]int {
	return simulateWith(t, nil, seed, verbose)
}

func simulateWith(t *testing.T, archive *bucket, seed uint64, verbose bool) (seen map[string]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &schedule{random: random, bad: badDisk{replica: raft.None}, seen: map[string]int{}, cutoff: series.MinTime}
	s.ops = map[point][]*op{}
	s.clocks = pick(random, allRight, allRight, oneWrong, allWrong)
	o := options{
		seed: seed, verbose: verbose, bucket: archive, writersRecord: true,
		retention: pick(random, 0, kept),
		memory:    pick[int64](random, 64<<10, 1<<20),
		limits:    pick(random, tinyLimits, limits{64 << 10, 1000, 1 << 20, 1 << 20, 4 << 10, 1 << 10}),
		syncTime:  pick(random, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond),
		knows:     pick[uint64](random, 0, 0, 0, version4),
		preferred: pick(random, nil, new(A), new(B), new(C)),
	}
	inShard(t, o, func(shard *shard) {
		defer func() {
			if s.clients.Wait(); shard.t.Failed() {
				shard.t.Logf("try again with: go test ./internal/storage/replica -run '^%s$' -v -seed %d", t.Name(), seed)
			}
		}()
		s.shard, s.began = shard, time.Now()
		if o.retention > 0 {
			s.cutoff = daysAgo(int(kept / day))
		}
		s.setMaxDelay(pick(random, time.Millisecond, 30*time.Millisecond, 400*time.Millisecond))
		moves := s.chooseMoves()
		if archive != nil {
			moves = append(moves, slices.Repeat([]func(){s.publishAny, s.publishAny, s.attach, s.sweep}, 4)...)
		}
		for step := 0; step < 80 && !s.t.Failed(); step++ {
			pick(random, moves...)()
			time.Sleep(s.pause())
			if s.check(); archive != nil {
				s.checkStubs()
			}
		}
		if !s.t.Failed() {
			s.finish()
		}
	})
	return s.seen
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// pause is mostly short enough to land inside an election or a recovery, and sometimes long enough for a fence.
func (s *schedule) pause() time.Duration {
	if s.random.IntN(8) == 0 {
		return logUniform(s.random, time.Second, 15*time.Second)
	}
	return logUniform(s.random, 50*time.Microsecond, time.Second)
}

func (s *schedule) tally(event string) {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.seen[event]++
}

// times returns how often an event has happened.
func (s *schedule) times(event string) int {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	return s.seen[event]
}

func (s *schedule) note(event string, details ...any) {
	s.tally(event)
	s.trace.add(event, details)
}

// check reads the shard through every pair of replicas that answer, cut off or not, as a leaf would.
func (s *schedule) check() {
	synctest.Wait()
	began := time.Now()
	readings := [raft.Size]*reading{s.glance(A), s.glance(B), s.glance(C)}
	for i, shown := range readings {
		if shown == nil || shown.cutoff <= s.cutoff {
			continue
		}
		if s.tally("cutoff too far"); s.clocks != allWrong {
			s.t.Errorf("broken promise: one replica has moved the cutoff of %c to %v",
				'A'+i, time.UnixMilli(shown.cutoff))
		}
	}
	for i := range raft.Size {
		j := (i + 1) % raft.Size
		if readings[i] != nil && readings[j] != nil {
			s.checkPair(i, j, readings, began)
		}
	}
	for i := range raft.Size {
		if differences := s.status(i).Differences; len(differences) > 0 {
			s.t.Errorf("broken promise: the scrub of %c has found %q", 'A'+i, differences)
		}
	}
	if s.bad.replica != raft.None && s.isGoodAgain(&s.bad) {
		s.bad = badDisk{replica: raft.None}
	}
}

// glance is read, but leaves out a store that is stuck, and mostly one that is slow, as a leaf with a spare would.
func (s *schedule) glance(replica int) *reading {
	if faults := s.machines[replica].faults; faults.stuck.isOn() || faults.slow.Load() && s.random.IntN(4) > 0 {
		return nil
	}
	return s.read(replica, 0)
}

// read suspends a store's slowness. A scan holds a mutex, and whoever waits for that stops the bubble's clock.
func (s *schedule) read(replica int, minEdit uint64) *reading {
	slow := &s.machines[replica].faults.slow
	defer slow.Store(slow.Swap(false))
	return s.shard.read(replica, minEdit)
}

// mayUnite is a leaf's rule for the streams of two seats.
func mayUnite(i, j int, a, b stream.Standing) bool {
	counts := func(s stream.Standing) bool { return !s.HasVoters() || s.Voters[i] != 0 && s.Voters[j] != 0 }
	return counts(a) && counts(b) && (a.History == b.History || !a.HasVoters() || !b.HasVoters())
}

func (s *schedule) checkPair(i, j int, readings [raft.Size]*reading, began time.Time) {
	if readings[i].edit > readings[j].edit {
		i, j = j, i
	}
	lagging, other := readings[i], readings[j]
	if lagging.edit < other.edit {
		if s.random.IntN(4) > 0 {
			return // a wait would take the next move out of the moment
		}
		if lagging = s.read(i, other.edit); lagging == nil || lagging.edit != other.edit {
			return
		}
		s.tally("read that waits for an edit")
	}
	if !mayUnite(i, j, lagging.standing, other.standing) {
		s.tally("read of a stale pair")
		return
	}
	if readings[raft.Third(i, j)] == nil {
		s.tally("read of two")
	}
	if s.status(i).Fenced != "" {
		s.tally("read under a fence")
	}
	for p, value := range lagging.values {
		if held, ok := other.values[p]; ok && held != value && !s.mayBeReplaced(p, began) {
			s.t.Errorf("broken promise: %c holds %v for %v, and %c holds %v", 'A'+i, value, p, 'A'+j, held)
		}
	}
	// A scan may show an edit that comes while it runs. Then either value must do.
	for _, pair := range [][2]*reading{{lagging, other}, {other, lagging}} {
		united := maps.Clone(pair[0].values)
		maps.Copy(united, pair[1].values)
		if err := s.judge(united, max(lagging.cutoff, other.cutoff), began); err != nil {
			s.t.Errorf("broken promise: through %c and %c at %s, %v", 'A'+i, 'A'+j, began.Format("04:05.000000"), err)
			return
		}
		if maps.Equal(lagging.values, other.values) {
			return
		}
	}
}

// finish ends all faults. The shard must then recover by itself, and its replicas become equal.
func (s *schedule) finish() {
	s.soothe()
	s.setMaxDelay(time.Millisecond)
	for i, m := range s.machines {
		if m.clockError != 0 || m.retention != s.retention {
			s.crash(i)
			m.clockError, m.retention = 0, s.retention
		}
	}
	s.clients.Wait()
	s.restartWriters() // what they have recorded must not stop a sound shard
	s.recover()
	s.awaitEqual(func(shown *reading) bool { return shown.cutoff == s.cutoff })
	time.Sleep(scrub.MinRest + 5*scrub.Step) // for a pass of each scrub
	s.await("mended", func() bool {
		return s.status(A).DamagedFiles+s.status(B).DamagedFiles+s.status(C).DamagedFiles == 0
	})
	s.check()
	for _, m := range s.machines {
		if _, err := m.disk.Stat("/data/" + datadir.OverriddenDir); err == nil && s.times("override") == 0 {
			s.t.Errorf("broken promise: %s has set its disk aside, and nobody has overridden anything", m.name)
		}
	}
	s.seen["refill"] += s.count(wire.Snapshot)
	s.seen["mend"] += s.count(wire.Supply)
}

func (s *schedule) newValue() float64 {
	s.values++
	return s.values
}

// send writes one value to a point, and notes the answer.
func (s *schedule) send(writer int, value float64, p point) outcome {
	return s.submit(wire.Samples, writer, value, p)
}

// submit writes or replaces one value at distinct points.
func (s *schedule) submit(kind wire.Kind, writer int, value float64, points ...point) (last outcome) {
	var batch []write.Series
	var ops []*op
	for _, p := range points {
		batch, ops = append(batch, p.with(value)), append(ops, s.begin(p, kind, value))
	}
	s.note("send", kind, points, value)
	save := s.writers[writer].Write
	if kind == wire.Replace {
		save = s.writers[writer].Replace
	}
	result, err := save(s.t.Context(), batch)
	for i, o := range ops {
		isRefused := slices.ContainsFunc(result.Refusals, func(r write.Refusal) bool {
			return r.Time == points[i].time && bytes.Equal(r.Key, batch[i].Key)
		})
		switch {
		case err != nil:
			last = unknown
			s.note("failed", points[i], value, err)
		case isRefused && result.Expired > 0 && points[i].time < result.Cutoff:
			last = expired
			s.note("expired", points[i], value)
		case isRefused:
			last = refused
			s.note("refused", points[i], value)
		case kind == wire.Replace:
			last = saved
			s.note("replaced", points[i], value)
		default:
			last = saved
			s.note("saved", points[i], value)
		}
		s.history.end(o, last)
	}
	if result.Expired > 0 && result.Cutoff > s.cutoff && s.clocks != allWrong {
		s.t.Errorf("broken promise: one replica has made the shard refuse samples before %v",
			time.UnixMilli(result.Cutoff))
	}
	return last
}
