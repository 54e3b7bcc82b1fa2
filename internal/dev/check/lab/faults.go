package lab

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

var peerFenced = regexp.MustCompile(`(?m)^sluice_replica_peer_fenced.* 1$`)

// A strike is one fault under way. Each of its kinds does the harm, and undoes it before it returns.
type strike struct {
	lab     *Lab
	rand    *rand.Rand
	victims []*node
	others  []*node // the rest of the victims' group
	length  time.Duration
}

// restart stops the victims, does something to each while it is down, and starts them.
func (s strike) restart(ctx context.Context, signal syscall.Signal, meanwhile func(*node) error) error {
	if err := each(s.victims, func(n *node) error { return n.stop(signal) }); err != nil {
		return err
	}
	if err := each(s.victims, meanwhile); err != nil {
		return err
	}
	Sleep(ctx, s.length)
	return each(s.victims, (*node).start)
}

func (s strike) anySignal() syscall.Signal {
	return []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[s.rand.IntN(2)]
}

func leaveAlone(*node) error { return nil }

func (s strike) kill(ctx context.Context) error { return s.restart(ctx, syscall.SIGKILL, leaveAlone) }

func (s strike) terminate(ctx context.Context) error {
	return s.restart(ctx, syscall.SIGTERM, leaveAlone)
}

// killTwice strikes again during the recovery from a wipe.
func (s strike) killTwice(ctx context.Context) error {
	if err := s.wipe(ctx); err != nil {
		return err
	}
	Sleep(ctx, s.length/10)
	s.length = 0
	return s.kill(ctx)
}

func (s strike) pause(ctx context.Context) error {
	for _, n := range s.victims {
		n.signal(syscall.SIGSTOP)
		defer n.signal(syscall.SIGCONT)
	}
	Sleep(ctx, s.length)
	return nil
}

func (s strike) wipe(ctx context.Context) error {
	return s.restart(ctx, syscall.SIGKILL, func(n *node) error { return os.RemoveAll(n.DataDir) })
}

// rollBack copies the disk of a frozen node, lets it take writes for a while, and restarts it on the copy.
func (s strike) rollBack(ctx context.Context) error {
	if err := s.victims[0].copyRunningDisk(ctx); err != nil {
		return err
	}
	Sleep(ctx, s.length)
	s.length = 0
	return s.restoreOld(ctx)
}

// restoreOld restarts a node on its last copy, which may be many starts old. The first time, it only makes the copy.
func (s strike) restoreOld(ctx context.Context) error {
	return s.restart(ctx, s.anySignal(), func(n *node) error {
		if _, err := os.Stat(n.oldDisk()); err != nil {
			return n.copyDisk()
		}
		swap := n.oldDisk() + ".swap"
		return errors.Join(os.Rename(n.DataDir, swap), os.Rename(n.oldDisk(), n.DataDir), os.Rename(swap, n.oldDisk()))
	})
}

func (n *node) oldDisk() string { return filepath.Join(n.dir, "old") }

func (n *node) copyRunningDisk(ctx context.Context) error { return n.whileFrozen(ctx, n.copyDisk) }

func (n *node) whileFrozen(ctx context.Context, do func() error) error {
	n.signal(syscall.SIGSTOP)
	defer n.signal(syscall.SIGCONT)
	Sleep(ctx, 100*time.Millisecond) // for system calls under way
	return do()
}

func (n *node) copyDisk() error {
	if err := os.RemoveAll(n.oldDisk()); err != nil {
		return err
	}
	return os.CopyFS(n.oldDisk(), os.DirFS(n.DataDir))
}

// mislay starts several replicas of a shard on empty disks, and later gives them their own back. Meanwhile the shard
// must refuse to answer, which the exports of the round show.
func (s strike) mislay(ctx context.Context) error {
	// If one of them is still fenced, both may rightly refill from the third. Their own disks would then be two old ones.
	if err := s.lab.awaitUnfenced(ctx, slices.Concat(s.victims, s.others)); err != nil {
		return err
	}
	aside := func(n *node) string { return n.DataDir + ".aside" }
	length := s.length
	s.length = 0
	if err := s.restart(ctx, syscall.SIGKILL, func(n *node) error { return os.Rename(n.DataDir, aside(n)) }); err != nil {
		return err
	}
	Sleep(ctx, time.Second+length)
	return s.restart(ctx, syscall.SIGKILL, func(n *node) error {
		return errors.Join(os.RemoveAll(n.DataDir), os.Rename(aside(n), n.DataDir))
	})
}

func (l *Lab) awaitUnfenced(ctx context.Context, replicas []*node) error {
	err := each(replicas, func(n *node) error {
		return n.await(ctx, "/metrics", func(text string) bool { return !peerFenced.MatchString(text) })
	})
	if ctx.Err() == nil {
		l.cfg.Tally.Require(record.Recovers, err == nil, "a fence is not lifted: %v", err)
	}
	return err
}

// fence keeps a replica away until both peers have fenced it, and wipes one of those before it returns.
func (s strike) fence(ctx context.Context) error {
	absent, peer := s.victims[0], strike{lab: s.lab, victims: s.others[:1]}
	if s.rand.IntN(2) == 0 {
		absent.signal(syscall.SIGSTOP)
		defer absent.signal(syscall.SIGCONT)
	} else {
		defer s.impair(held, true, true)()
	}
	wait, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	if each(s.others, func(n *node) error { return n.await(wait, "/metrics", peerFenced.MatchString) }) != nil {
		s.lab.cfg.Tally.Count("fences that were not reached", 1)
		return nil
	}
	if err := peer.wipe(ctx); err != nil {
		return err
	}
	Sleep(ctx, s.length)
	return nil
}

func held(p *path) *atomic.Int32   { return &p.held }
func broken(p *path) *atomic.Int32 { return &p.broken }
func slow(p *path) *atomic.Int32   { return &p.slow }

// network returns a fault that puts a condition on what the victims send to the other nodes, or receive from them.
func network(condition func(*path) *atomic.Int32, sending, receiving bool) func(strike, context.Context) error {
	return func(s strike, ctx context.Context) error {
		defer s.impair(condition, sending, receiving)()
		Sleep(ctx, s.length)
		return nil
	}
}

func (s strike) impair(condition func(*path) *atomic.Int32, sending, receiving bool) (heal func()) {
	change := func(by int32) {
		for ends, p := range s.lab.paths {
			from, to := slices.Contains(s.victims, ends[0]), slices.Contains(s.victims, ends[1])
			if sending && from && !to || receiving && to && !from {
				condition(p).Add(by)
			}
		}
	}
	change(1)
	return func() { change(-1) }
}

// scatter holds a random third of all paths, so that no two nodes agree on who is reachable.
func (s strike) scatter(ctx context.Context) error {
	for _, from := range s.lab.nodes {
		for _, to := range s.lab.nodes {
			if p := s.lab.paths[[2]*node{from, to}]; s.rand.IntN(3) == 0 {
				p.held.Add(1)
				defer p.held.Add(-1)
			}
		}
	}
	Sleep(ctx, s.length)
	return nil
}
