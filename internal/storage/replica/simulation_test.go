package replica

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/quorum"
)

var (
	schedules = flag.Int("schedules", 100, "how many seeded schedules the simulation runs")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first schedule")
	replay    = flag.Uint64("seed", 0, "run only the schedule with this seed, and log its every step")
)

func scheduleCount() uint64 {
	if testing.Short() {
		return 10
	}
	return uint64(*schedules)
}

// TestSimulation takes one shard through random faults, within the promise: any
// number of crashes and cuts, and one bad disk at a time.
func TestSimulation(t *testing.T) {
	simulateAll(t, false, "saved", "refused", "failed", "wipe", "old disk", "covering", "two of three ready")
}

// TestHarshSimulation adds fsyncs that stall, and an operator who settles samples in the midst of the faults.
func TestHarshSimulation(t *testing.T) {
	simulateAll(t, true, "settled", "not settled", "stall", "wipe", "old disk")
}

func simulateAll(t *testing.T, harsh bool, expected ...string) {
	if *replay != 0 {
		simulate(t, *replay, harsh, true)
		return
	}
	count := scheduleCount()
	var mu sync.Mutex
	total := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				seen := simulate(t, seed, harsh, false).seen
				mu.Lock()
				defer mu.Unlock()
				for event, n := range seen {
					total[event] += n
				}
			})
		}
	})
	t.Log(total)
	// A simulation in which nothing happens would pass.
	for _, event := range expected {
		if total[event] == 0 && count >= 100 {
			t.Errorf("no schedule had %q", event)
		}
	}
}

func TestSimulationReplays(t *testing.T) {
	for seed := range scheduleCount() / 10 {
		first, again := simulate(t, *firstSeed+seed, false, false).trace, simulate(t, *firstSeed+seed, false, false).trace
		same := 0
		for same < min(len(first), len(again)) && first[same] == again[same] {
			same++
		}
		if same < max(len(first), len(again)) {
			from := func(trace []string) string { return strings.Join(trace[max(0, same-4):min(len(trace), same+1)], "\n") }
			t.Errorf("seed %d ran differently:\n%s\n\n%s", *firstSeed+seed, from(first), from(again))
		}
	}
}

// A schedule is one run of the simulation.
type schedule struct {
	*shard
	random  *rand.Rand
	began   time.Time
	roving  bool    // whether the moves are those of rove, not storm
	racing  float64 // how often a write goes for a point that was written before
	backups [quorum.Size][]*vfs.MemFS
	bad     int // the replica whose disk is empty or old, or -1
	heals   []func()
	writes  sync.WaitGroup
	points  []point

	mu    sync.Mutex
	sent  map[point][]quorum.Vote
	saved map[point]quorum.Vote
	// refused values must never be saved.
	refused map[point][]quorum.Vote
	seen    map[string]int
	trace   []string
}

func simulate(t *testing.T, seed uint64, harsh, verbose bool) *schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &schedule{
		random: random, roving: seed%3 == 0, racing: pick(random, 0, 0.2, 0.6, 0.95), bad: -1, seen: map[string]int{},
		sent: map[point][]quorum.Vote{}, saved: map[point]quorum.Vote{}, refused: map[point][]quorum.Vote{},
	}
	if harsh && seed%2 == 0 {
		s.racing = max(s.racing, 0.6)
	}
	o := options{
		seed: seed, verbose: verbose,
		repair:      pick(random, 0, time.Second, DefaultRepairInterval),
		storeBytes:  pick[int64](random, 4<<10, 1<<20),
		ledgerBytes: pick[int64](random, smallestLedger, 64<<20),
		pageBytes:   pick(random, 1, 200, 16<<10),
	}
	if seed%4 == 1 { // the samples are 30 years old
		o.retention, o.misconfigured = 40*year, true
	}
	inShard(t, o, func(shard *shard) {
		defer func() {
			if s.writes.Wait(); shard.t.Failed() {
				test, _, _ := strings.Cut(t.Name(), "/")
				shard.t.Logf("replay with: go test ./internal/storage/replica -run '%s$' -v -seed %d", test, seed)
			}
		}()
		s.shard, s.began = shard, time.Now()
		s.setMaxDelay(pick(random, time.Millisecond, 30*time.Millisecond, 800*time.Millisecond))
		move := s.storm
		if s.roving {
			move = s.rove
		}
		for step := 0; step < 120 && !s.t.Failed(); step++ {
			move()
			time.Sleep(s.pause())
			s.check()
			if harsh {
				s.harass()
			}
		}
		if !s.t.Failed() {
			s.finish()
		}
	})
	slices.Sort(s.trace) // for events of one instant
	return s
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *schedule) note(event string, details ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen[event]++
	s.trace = append(s.trace, fmt.Sprintf("%014.9f %s %v", time.Since(s.began).Seconds(), event, details))
	if s.verbose {
		s.t.Log(s.trace[len(s.trace)-1])
	}
}

func (s *schedule) answered(p point, v quorum.Vote, refused bool) {
	s.note(map[bool]string{false: "saved", true: "refused"}[refused], p, v)
	s.mu.Lock()
	defer s.mu.Unlock()
	if refused {
		s.refused[p] = append(s.refused[p], v)
	} else if before := s.saved[p]; before.Held && before != v {
		s.t.Errorf("broken promise: %v was saved as %v and as %v", p, before, v)
	} else {
		s.saved[p] = v
	}
	if slices.Contains(s.refused[p], s.saved[p]) {
		s.t.Errorf("broken promise: %v was both saved and refused as %v", p, s.saved[p])
	}
}

// check reads the shard through every pair of replicas that say they are ready,
// cut off or not.
func (s *schedule) check() {
	synctest.Wait()
	if s.bad >= 0 && s.status(s.bad).Voting {
		s.bad = -1
	}
	held := [quorum.Size]map[point]quorum.Vote{s.holdings(A), s.holdings(B), s.holdings(C)}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range quorum.Size {
		j, third := (i+1)%quorum.Size, (i+2)%quorum.Size
		if held[i] == nil || held[j] == nil {
			continue
		}
		if held[third] == nil {
			s.seen["two of three ready"]++
		}
		if s.status(i).Covering {
			s.seen["covering"]++
		}
		for p, sent := range s.sent {
			shown, known := read(held[i][p], held[j][p], held[third][p], held[third] != nil)
			switch saved := s.saved[p]; {
			case !known && len(sent) > 1: // an explicit error, after writers raced
			case !known, saved.Held && shown != saved, shown.Held && !slices.Contains(sent, shown), slices.Contains(s.refused[p], shown):
				s.t.Errorf("broken promise: %c and %c show %v for %v; saved %v, refused %v; the replicas hold %v",
					'A'+i, 'A'+j, shown, p, saved, s.refused[p], quorum.Votes{held[A][p], held[B][p], held[C][p]})
			}
		}
	}
}

// read is a leaf's rule. It unites two replicas, and asks the third only if they differ.
func read(a, b, third quorum.Vote, thirdReady bool) (shown quorum.Vote, known bool) {
	switch {
	case a == quorum.Contested() || b == quorum.Contested() || a.Held && b.Held && a != b:
	case a.Held:
		return a, true
	default:
		return b, true
	}
	switch {
	case !thirdReady:
		return quorum.Vote{}, false
	case third.IsValue() && (third == a || third == b):
		return third, true
	case !a.IsValue() || !b.IsValue() || third == quorum.Contested():
		return quorum.Vote{}, false
	case third.Held:
		return quorum.For(min(a.Bits, b.Bits, third.Bits)), true
	default:
		return quorum.For(min(a.Bits, b.Bits)), true
	}
}

// finish ends all faults. The shard must then recover by itself, and repair must
// make the replicas equal but for contested samples, which an operator can settle.
func (s *schedule) finish() {
	for _, heal := range s.heals {
		heal()
	}
	s.setMaxDelay(time.Millisecond)
	for i, m := range s.machines {
		m.resume()
		if m.doom.Store(false); s.live(i) == nil {
			s.crash(i)
			s.start(i)
		}
	}
	s.writes.Wait()
	time.Sleep(2 * heartbeat)
	s.awaitVoting(A, B, C)
	s.check()
	if s.repair == 0 {
		return
	}
	time.Sleep(10 * s.repair)
	held := [quorum.Size]map[point]quorum.Vote{s.holdings(A), s.holdings(B), s.holdings(C)}
	for _, p := range s.points {
		if !slices.ContainsFunc(held[:], func(h map[point]quorum.Vote) bool { return h[p] == quorum.Contested() }) {
			continue
		}
		s.note("contested", p, s.votes(p))
		saved := s.saved[p]
		if saved.Held && s.seen["wipe"]+s.seen["old disk"] == 0 {
			s.t.Errorf("broken promise: the saved %v is contested, though no disk was lost", p)
		}
		if !saved.Held {
			saved = s.eligible(p, s.sent[p])[0]
			values := slices.DeleteFunc([]quorum.Vote{held[A][p], held[B][p], held[C][p]}, func(v quorum.Vote) bool { return !v.IsValue() })
			if len(values) == 2 && !slices.Contains(values, saved) {
				if err := s.settle(p, math.Float64frombits(saved.Bits)); !fault.Is(err, fault.BadRequest) {
					s.t.Errorf("settling %v on a third value: %v", p, err)
				}
				saved = s.eligible(p, values)[0]
			}
		}
		s.must(s.settle(p, math.Float64frombits(saved.Bits)))
		s.saved[p] = saved
	}
	time.Sleep(10 * s.repair)
	s.check()
	if a, b, c := s.holdings(A), s.holdings(B), s.holdings(C); !maps.Equal(a, b) || !maps.Equal(b, c) {
		s.t.Errorf("repair left the replicas different:\n%v\n%v\n%v", a, b, c)
	}
}
