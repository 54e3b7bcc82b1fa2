package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/wrongclock"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

func days(d time.Duration) string { return fmt.Sprintf("%dd", d/day) }

// settingFaults are those in which one node, if it were believed, would delete or refuse a run's samples.
func (l *Lab) settingFaults() []kind {
	kinds := []kind{{"other retention", 1, strike.otherRetention}}
	if l.cfg.WrongClockProgram != "" {
		kinds = append(kinds, kind{"wrong clock", 1, strike.wrongClock})
	}
	return kinds
}

func (s strike) wrongClock(ctx context.Context) error {
	ahead := []time.Duration{-year, 5 * year, 100 * year}[s.rand.IntN(3)]
	return s.misconfigure(ctx, func(n *node) error {
		start := exec.Command(n.cfg.WrongClockProgram, "start", "--dir", n.runDir(), n.Name)
		start.Env = append(os.Environ(), wrongclock.Env(ahead))
		if output, err := start.CombinedOutput(); err != nil {
			return fmt.Errorf("starting %s with a wrong clock: %w: %s", n.Name, err, output)
		}
		return n.attach()
	})
}

func (s strike) otherRetention(ctx context.Context) error {
	retention := []time.Duration{0, day, 30 * day}[s.rand.IntN(3)]
	return s.misconfigure(ctx, func(n *node) error {
		if err := n.setRetention(retention); err != nil {
			return err
		}
		return errors.Join(n.start(), n.setRetention(n.cfg.Retention))
	})
}

// misconfigure runs the victim for a while as startWrong starts it. Meanwhile a peer
// restarts, and so catches up from it. Then the victim is restarted as it should be.
func (s strike) misconfigure(ctx context.Context, startWrong func(*node) error) error {
	victim := s.victims[0]
	if err := victim.stop(syscall.SIGTERM); err != nil {
		return err
	}
	if err := startWrong(victim); err != nil {
		return err
	}
	if err := s.lab.awaitReady(ctx, victim); err != nil {
		return err
	}
	if victim.Role == "storage" {
		peer := strike{lab: s.lab, victims: s.others[:1]}
		if err := errors.Join(peer.kill(ctx), s.lab.awaitReady(ctx, peer.victims...)); err != nil {
			return err
		}
	}
	Sleep(ctx, s.length)
	s.length = 0
	return s.kill(ctx)
}

// SetRetention restarts all storage nodes at once with another retention, and returns when they are ready.
func (l *Lab) SetRetention(ctx context.Context, r *rand.Rand, retention time.Duration) error {
	nodes := l.having("storage")
	change := func(s strike, ctx context.Context) error {
		return s.restart(ctx, syscall.SIGKILL, func(n *node) error { return n.setRetention(retention) })
	}
	return l.strike(ctx, r, nodes, kind{"retention changed everywhere", len(nodes), change})
}

// otherColocation restarts a replica with excerpts of other series. It keeps that setting, so the three come to differ.
func (s strike) otherColocation(ctx context.Context) error {
	choices := []string{`{group=~"g1.*"}`, `{twin!=""}`, `{id=~"[0-4]"}`, `check_3`, `{run=~".*first"}`, `{run!=""}`, `{none="at all"}`}
	selectors := shuffled(s.rand, choices)[:s.rand.IntN(3)]
	return s.restart(ctx, s.anySignal(), func(n *node) error { return n.set("colocate", selectors) })
}

func (n *node) setRetention(retention time.Duration) error {
	return n.set("retention", days(retention))
}

// set changes a field in the node's topology file, and in the copy that `sluice up` has made.
func (n *node) set(field string, value any) error {
	for _, path := range []string{n.topologyFile(), filepath.Join(n.runDir(), "topology.json")} {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var topology map[string]json.RawMessage
		if err := json.Unmarshal(text, &topology); err != nil {
			return err
		}
		if topology[field], err = json.Marshal(value); err != nil {
			return err
		}
		if text, err = json.Marshal(topology); err != nil {
			return err
		}
		if err := os.WriteFile(path, text, 0o644); err != nil {
			return err
		}
	}
	return nil
}
