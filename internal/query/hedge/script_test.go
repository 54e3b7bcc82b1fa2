package hedge_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// TestScripts runs the files in testdata. Each file is one server. Each of its cases begins with
//
//	input [tier=1] [barred=b] [patience=15s] [times=20] [far=(b,c)]
//
// which opens an input on the nodes a, b and c, or for a subtree on those and the parent itself.
// The far nodes are in another site, 40 ms away.
// With times, that many inputs go through the case at once, and their outcomes are counted. Events follow:
//
//	dry                      the input runs out of records
//	deliver NODE             the node sends a frame
//	fail NODE CODE [new]     it ends the stream with an error; new is for a query that has sent nothing,
//	               [below]   and below for an error that the node only passes on
//	tick N PRIMARY [SPARE]   N ticks pass, in which each is quiet, answers, works or is blocked
//	stream TIME NODE=TIME... frames flow for a time, and each node takes so long for one; a spare that takes a second loses
//	progress TIME NODE=...   the same, with only Progress records in the frames
//	fetch TIME NODE=...      the same as stream, from nodes that say they have waited for their own input
//	move                     the primary is found gone while the input still has records
//	pong NODE                the node answers a ping
//	heard NODE               it acknowledges a cancellation, late
//	stuck NODE               another input finds it stuck
//	sleep TIME
//	next-tick WAITING        prints when the next tick is due, with so many streams waiting
//
// The expected output has a line for each change. To add a case, write its events and run with -rewrite.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &server{nodes: map[string]*topology.Node{}, now: time.Unix(0, 0)}
		for _, name := range []string{"a", "b", "c", "self"} {
			s.nodes[name] = &topology.Node{Name: name}
		}
		s.health = hedge.NewHealth(func(suspect hedge.Suspect) { s.print("suspect %s: %s", suspect.Node, suspect.Reason) })
		datadriven.RunTest(t, path, s.run)
	})
}

type server struct {
	nodes  map[string]*topology.Node
	health *hedge.Health

	now, began time.Time
	out        strings.Builder

	// These belong to the input at hand.
	machine   *hedge.Machine
	shown     string
	pinged    bool
	pongs     []*topology.Node
	linkBytes map[*topology.Node]uint64
}

func (s *server) print(format string, args ...any) {
	fmt.Fprintf(&s.out, "%-7v %s\n", s.now.Sub(s.began), fmt.Sprintf(format, args...))
}

func (s *server) run(t *testing.T, d *datadriven.TestData) string {
	cfg := hedge.Config{Health: s.health, Patience: 15 * time.Second}
	times, barred := 1, ""
	d.MaybeScanArgs(t, "tier", &cfg.Route.Tier)
	d.MaybeScanArgs(t, "patience", &cfg.Patience)
	d.MaybeScanArgs(t, "times", &times)
	d.MaybeScanArgs(t, "barred", &barred)
	var far []string
	d.MaybeScanArgs(t, "far", &far)
	for _, name := range far {
		s.nodes[name].Rack, cfg.StaysNear = "far", true
	}
	s.health.SetSites(map[string]hedge.Site{"far": {RoundTrip: 40 * time.Millisecond}})
	cfg.Route.Nodes = []*topology.Node{s.nodes["a"], s.nodes["b"], s.nodes["c"]}
	if cfg.Route.Tier > 0 {
		cfg.Route.Self = s.nodes["self"]
		cfg.Route.Nodes = append(cfg.Route.Nodes, cfg.Route.Self)
	}
	cfg.Barred = func(node *topology.Node) bool { return node.Name == barred }
	cfg.Answered = func(node *topology.Node) bool { return slices.Contains(s.pongs, node) }

	var outcomes []string
	counts := map[string]int{}
	s.began = s.now
	for range times {
		s.out.Reset()
		s.now, s.shown, s.pinged, s.pongs, s.linkBytes = s.began, "", false, nil, map[*topology.Node]uint64{}
		s.machine = hedge.New(cfg, s.now)
		s.show()
		for line := range strings.Lines(d.Input) {
			if err := s.apply(t, strings.Fields(line)); err != nil {
				s.print("%s: %v", fault.From(err).Code, fault.From(err).Message)
				break
			}
			s.show()
		}
		if counts[s.shown] == 0 {
			outcomes = append(outcomes, s.shown)
		}
		counts[s.shown]++
	}
	if times > 1 {
		s.out.Reset()
		for _, outcome := range outcomes {
			fmt.Fprintf(&s.out, "%d inputs: %s\n", counts[outcome], outcome)
		}
	}
	return s.out.String()
}

// show prints the machine's state if it has changed.
func (s *server) show() {
	state := string(s.machine.State())
	if node := s.machine.Primary(); node != nil {
		state += " on " + node.Name
	}
	if node := s.machine.Spare(); node != nil {
		state += ", spare " + node.Name
	}
	if state != s.shown {
		s.shown = state
		s.print("%s", state)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *server) apply(t *testing.T, words []string) error {
	m := s.machine
	switch words[0] {
	case "dry":
		return m.Dry(s.now)
	case "deliver":
		m.Delivered(s.now, s.nodes[words[1]], 0, 0)
	case "fail":
		err := &fault.Error{Code: fault.Code(words[2]), Message: words[2], Node: words[1]}
		if slices.Contains(words, "below") {
			err.Node = "below"
		}
		if slices.Contains(words, "archive") {
			err.Reason = fault.ArchiveUnreadable
		}
		return m.Failed(s.now, s.nodes[words[1]], err, !slices.Contains(words, "new"))
	case "tick":
		return s.tick(must(strconv.Atoi(words[1])), words[2], words[len(words)-1])
	case "stream":
		return s.stream(must(time.ParseDuration(words[1])), words[2:], stream.AppendName(nil, nil), 0)
	case "fetch":
		return s.stream(must(time.ParseDuration(words[1])), words[2:], stream.AppendName(nil, nil), time.Microsecond)
	case "progress":
		return s.stream(must(time.ParseDuration(words[1])), words[2:], stream.AppendProgress(nil, nil), 0)
	case "move":
		m.Move(s.now)
	case "pong":
		s.pongs = append(s.pongs, s.nodes[words[1]])
	case "heard":
		s.health.HeardFrom(s.nodes[words[1]])
	case "stuck":
		s.health.Stuck(s.now, s.nodes[words[1]])
	case "sleep":
		s.now = s.now.Add(must(time.ParseDuration(words[1])))
	case "next-tick":
		s.print("next tick in %v", m.NextTick(int64(must(strconv.Atoi(words[1])))))
	default:
		t.Fatalf("unknown event %q", words[0])
	}
	return nil
}

func signs(word string) hedge.Signs {
	return hedge.Signs{Heard: word != "quiet", Worked: word == "works", Blocked: word == "blocked", RoundTrip: time.Millisecond}
}

func (s *server) tick(n int, primary, spare string) error {
	for range n {
		s.now = s.now.Add(hedge.Tick)
		action, err := s.machine.Tick(s.now, signs(primary), signs(spare))
		if err != nil {
			return err
		}
		s.show()
		if action == hedge.ProbeSiblings || action == hedge.PingSpares && !s.pinged {
			s.pinged = true
			s.print("%s", action)
		}
	}
	return nil
}

// stream plays a merge that is faster than any node, so that it runs dry before every frame.
func (s *server) stream(length time.Duration, speeds []string, record stream.Record, starved time.Duration) error {
	m, frameTime := s.machine, map[*topology.Node]time.Duration{}
	for _, speed := range speeds {
		name, each, _ := strings.Cut(speed, "=")
		frameTime[s.nodes[name]] = must(time.ParseDuration(each))
	}
	for end := s.now.Add(length); s.now.Before(end); {
		if m.TryReturn(s.now) {
			s.print("tries to return")
		} else if err := m.Dry(s.now); err != nil {
			return err
		}
		sender := m.Primary()
		if m.State() == hedge.Trying {
			s.show()
			if frameTime[m.Spare()] < time.Second {
				sender = m.Spare()
			} else if err := s.tick(3, "answers", "answers"); err != nil {
				return err
			}
		}
		s.now = s.now.Add(frameTime[sender])
		s.linkBytes[sender] += 1000
		m.Delivered(s.now, sender, starved, s.linkBytes[sender])
		m.Consumed(record)
		s.show()
	}
	return nil
}
