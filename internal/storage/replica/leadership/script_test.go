package leadership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// TestScripts runs the files in testdata against the Machine of replica A. Each block is "run", a list of steps,
// and what the Machine did, with the time since the block began. The steps:
//
//	new [B]                     a new Machine, which prefers B
//	sites C A B                 the order in which the replicas' sites should lead
//	leader B                    an election's outcome; "-" is none
//	set B sync=80ms unfit=true  a replica's sync, apply and link times, or whether it is unfit, stuck, ahead, benched,
//	                            damaged, unmended, archiveless, away, recovering, leaving, fenced or complains, or whom it finds absent
//	cut A C                     calls between two replicas fail from now on, each after 2 s; "mend A C" ends that
//	write 10s                   a round every 100 ms, as far as they fit; it ends early if A hands over
//	wait 10s                    only time passes; it ends early if A hands over or campaigns
//	stick                       A's store applies nothing from now on
//	catch up 2s                 A's store takes so long over entries that it had missed
//	freeze 8s                   A's process stands still, in a sync and with a timer due
//	append                      A appends an entry that nobody takes
//	ping 3 [stall=800ms]        so many pings of both peers, 100 ms apart, while the leader's stall goes on
//	leave
//
// All times begin at 1 ms. Run with -rewrite to see what a new script gives.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(script)
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			s.began, s.done = s.now, nil
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				s.step(words[0], words[1:])
			}
			if len(s.done) == 0 {
				return "nothing"
			}
			return strings.Join(s.done, "\n")
		})
	})
}

type script struct {
	isSealing bool
	machine   *Machine
	shard     Shard
	times     [raft.Size]map[string]time.Duration
	applied   uint64
	stuck     bool
	// cut holds the links that are, and probeEnds is when a probe times out.
	cut        [raft.Size][raft.Size]bool
	probeEnds  [raft.Size]time.Time
	now, began time.Time
	latest     Actions
	// done holds what the Machine has done, and said the same without times.
	done, said []string
}

func replicaOf(letter string) int { return strings.Index("ABC", letter) }

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return d
}

func (s *script) step(verb string, args []string) {
	switch verb {
	case "new":
		s.reset(replicaOf(append(args, "-")[0]))
		return
	case "sites":
		for i, letter := range args {
			s.shard.Ranks[replicaOf(letter)] = i + 1
		}
	case "leader":
		s.shard.Leader, s.shard.Term = replicaOf(args[0]), s.shard.Term+1
	case "set":
		for _, setting := range args[1:] {
			name, value, _ := strings.Cut(setting, "=")
			s.set(replicaOf(args[0]), name, value)
		}
	case "cut", "mend":
		a, b := replicaOf(args[0]), replicaOf(args[1])
		s.cut[a][b], s.cut[b][a] = verb == "cut", verb == "cut"
	case "write":
		for end := s.now.Add(duration(args[0])); s.now.Before(end); {
			if !s.round() {
				break
			}
		}
		return
	case "wait":
		s.pass(duration(args[0]))
		return
	case "seal":
		s.isSealing = true
	case "stick":
		s.stuck = true
	case "catch":
		s.shard.Commit.Index++
		s.tick()
		s.now, s.applied = s.now.Add(duration(args[1])), s.shard.Commit.Index
	case "freeze":
		s.now = s.now.Add(duration(args[0]))
		s.machine.Synced(s.now, duration(args[0]))
		s.machine.WasLate(s.now, duration(args[0]))
	case "append":
		s.shard.Last.Index++
	case "ping":
		s.ping(int(args[0][0]-'0'), duration(strings.TrimPrefix(append(args, "0s")[1], "stall=")))
		return
	case "leave":
		s.machine.Leave(s.now)
	default:
		panic("no such step: " + verb)
	}
	s.tick()
}

func (s *script) reset(preferred int) {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	*s = script{
		machine: New(Config{Self: 0, Preferred: preferred, Random: func() uint64 { return 0 }}), now: start, began: start,
		shard: Shard{Status: raft.Status{Role: raft.Follower}, Leader: raft.None, Excluded: raft.None},
	}
	for i := range s.times {
		s.times[i] = map[string]time.Duration{"sync": time.Millisecond, "apply": time.Millisecond, "link": time.Millisecond}
		s.shard.Peers[i] = Peer{
			Status: raft.Status{Role: raft.Follower, Vouches: raft.None}, Report: Report{Absent: raft.None}, Reachable: true,
		}
	}
}

func (s *script) set(replica int, name, value string) {
	switch p, on := &s.shard.Peers[replica], value == "true"; name {
	case "unfit":
		p.Unfit = on
	case "stuck":
		p.Stuck = on
	case "damaged":
		p.Damaged = on
	case "unmended":
		s.shard.Unmended = on
	case "archiveless":
		p.LacksLink = on
	case "ahead":
		p.Last.Index++
	case "benched":
		p.Benched = on
	case "away":
		p.Reachable, p.Failures, p.FailingSince, p.Failed = !on, map[bool]int{true: 2}[on], s.now, s.now
		p.Answered, p.Unanswered = time.Time{}, on
	case "fenced":
		s.shard.Excluded = map[bool]int{true: replica, false: raft.None}[on]
	case "complains":
		p.Term, p.Slow = s.shard.Term, Slowness{0, SlowLink}
		s.hear(replica)
	case "absent":
		p.Absent = replicaOf(value)
	case "recovering":
		p.Role = map[bool]raft.Role{true: raft.Recovering, false: raft.Follower}[on]
	case "leaving":
		p.Leaving = on
	default:
		s.times[replica][name] = duration(value)
		s.hear(replica)
	}
	s.shard.Fitness, s.shard.LacksLink = s.shard.Peers[0].Fitness, s.shard.Peers[0].LacksLink
}

// hear has a peer answer, unless it is away.
func (s *script) hear(peer int) {
	if p, times := &s.shard.Peers[peer], s.times[peer]; p.Reachable && !s.cut[0][peer] {
		p.Heard, p.Answered = s.now, s.now
		p.Sync, p.Apply = Delay{times["sync"], times["sync"]}, Delay{times["apply"], times["apply"]}
	}
}

// round makes one round of a leader's, and reports whether the leader goes on.
func (s *script) round() bool {
	next := s.now.Add(100 * time.Millisecond)
	s.now = s.now.Add(s.times[0]["sync"])
	s.shard.Last.Index++
	s.machine.Synced(s.now, s.times[0]["sync"])
	s.tick()
	peers := []int{1, 2}
	took := func(peer int) time.Duration { return s.times[peer]["sync"] + s.times[peer]["link"] }
	slices.SortFunc(peers, func(a, b int) int { return int(took(a) - took(b)) })
	sent := s.now
	for _, peer := range peers {
		s.now = later(s.now, sent.Add(took(peer)))
		s.hear(peer)
		s.shard.Peers[peer].Last, s.shard.Commit = s.shard.Last, s.shard.Last
		if s.tick(); s.applied < s.shard.Commit.Index && !s.stuck {
			s.now, s.applied = s.now.Add(s.times[0]["apply"]), s.shard.Commit.Index
			s.tick()
		}
	}
	return !s.latest.Pause && s.pass(next.Sub(s.now))
}

// pass lets time go by, and reports whether it all did.
func (s *script) pass(d time.Duration) bool {
	for end := s.now.Add(d); s.now.Before(end); {
		wakes := append(s.probeEnds[:], s.latest.WakeAt, s.shard.Peers[1].Called.Add(callTimeout), s.shard.Peers[2].Called.Add(callTimeout))
		s.now = slices.MinFunc(append(slices.DeleteFunc(wakes, func(t time.Time) bool { return !t.After(s.now) }), end), time.Time.Compare)
		if s.tick(); s.latest.HandOver != raft.None || s.latest.Campaign {
			return false
		}
	}
	return true
}

func (s *script) ping(count int, stall time.Duration) {
	began, leader := s.now, s.shard.Leader
	for range count {
		for _, peer := range []int{raft.Third(0, leader), leader} {
			var stalled time.Duration
			if stall > 0 && peer == leader {
				stalled = stall + s.now.Sub(began)
			}
			s.now = s.now.Add(s.times[peer]["link"])
			s.machine.Pinged(s.now, peer, s.times[peer]["link"], stalled)
			s.tick()
		}
		if s.latest.Campaign || !s.pass(100*time.Millisecond) {
			return
		}
	}
}

// callTimeout is how long a call over a cut link takes to fail.
const callTimeout = 2 * time.Second

// callOverCuts keeps a call in flight to each peer that A is cut off from, and ends the calls and probes whose time is up.
func (s *script) callOverCuts() {
	for _, peer := range raft.Peers(0) {
		p := &s.shard.Peers[peer]
		if !p.Called.IsZero() && !s.now.Before(p.Called.Add(callTimeout)) {
			if p.Failures++; p.Failures == 1 {
				p.FailingSince = p.Called
			}
			p.Reachable, p.Unanswered, p.Failed, p.Called = false, true, p.Called, time.Time{}
		}
		switch {
		case s.cut[0][peer]:
			p.Called = cmp.Or(p.Called, s.now)
		case !p.Called.IsZero():
			p.Reachable, p.Unanswered, p.Failures, p.Called = true, false, 0, time.Time{}
			s.hear(peer)
		}
		if end := s.probeEnds[peer]; !end.IsZero() && !s.now.Before(end) {
			s.probeEnds[peer] = time.Time{}
			s.machine.Probed(s.now, peer, Missed)
		}
	}
}

// probe answers a probe at once, unless the followers' link is cut. A replica that is "away" refuses its calls.
func (s *script) probe(via int) {
	target := raft.Third(0, via)
	switch p := &s.shard.Peers[target]; {
	case s.cut[via][target]:
		s.probeEnds[via] = s.now.Add(ProbeTimeout)
		return
	case !p.Reachable && !s.cut[0][target]:
		s.machine.Probed(s.now, via, Missed)
	default:
		s.machine.Probed(s.now, via, Reached)
	}
	s.tick()
}

func (s *script) tick() {
	s.callOverCuts()
	at := Progress{Last: s.shard.Last.Index, Commit: s.shard.Commit.Index, Applied: s.applied, IsPacedBySeal: s.isSealing}
	for i, p := range s.shard.Peers {
		at.Held[i] = p.Last.Index
	}
	s.machine.Advanced(s.now, at)
	do := s.machine.Tick(s.now, s.shard)
	s.latest = do
	s.record(do)
	if do.ProbeDisk {
		s.now = s.now.Add(s.times[0]["sync"])
		s.machine.Synced(s.now, s.times[0]["sync"])
	}
	for via, isProbed := range do.Probe {
		if isProbed {
			s.probe(via)
		}
	}
	for peer, greeted := range do.Greet {
		if greeted && s.shard.Peers[peer].Heard != s.now && s.shard.Peers[peer].Reachable && !s.cut[0][peer] {
			s.hear(peer)
			s.tick()
		}
	}
}

// record notes the actions and states that the last Tick did not have.
func (s *script) record(do Actions) {
	letter := func(replica int) string { return string("-ABC"[replica+1]) }
	report, slow := s.machine.Report(s.now), s.machine.Slow()
	var said []string
	for text, is := range map[string]bool{
		do.Event: do.Event != "", "campaign": do.Campaign, "retract": do.Retract, "try the disk": do.ProbeDisk,
		"complain": report.Slow.Cause != NotSlow && s.shard.Leader != 0,
		"may stop": do.MayStop, "benched": report.Benched,
		"fence " + letter(do.Fence): do.Fence != raft.None, "hand over to " + letter(do.HandOver): do.HandOver != raft.None,
		"ask for a fence on " + letter(report.Absent):                     report.Absent != raft.None,
		fmt.Sprintf("%s is slow at %s", letter(slow.Replica), slow.Cause): slow.Cause != NotSlow,
	} {
		if is {
			said = append(said, text)
		}
	}
	slices.Sort(said)
	at := s.now.Sub(s.began).Seconds()
	for _, text := range said {
		if !slices.Contains(s.said, text) {
			s.done = append(s.done, fmt.Sprintf("%.2fs %s", at, text))
		}
	}
	if slices.Contains(s.said, "benched") && !report.Benched {
		s.done = append(s.done, fmt.Sprintf("%.2fs no longer benched", at))
	}
	s.said = said
}
