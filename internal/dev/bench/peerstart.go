package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A deployment is a peer's processes, with their folder and addresses.
type deployment struct {
	processes         []peerProcess // in the order in which they start
	readURL, writeURL string
}

type peerProcess struct {
	command []string
	address string // of its HTTP server
	stores  bool   // samples
}

// maxPeerAddresses is how many a deployment may listen on.
const maxPeerAddresses = 12

func (p peer) lookPath() error {
	for _, process := range p.deploy("", make([]string, maxPeerAddresses)).processes {
		if _, err := exec.LookPath(process.command[0]); err != nil {
			return err
		}
	}
	return nil
}

// A runningPeer is a deployment that the rig has started.
type runningPeer struct {
	deployment
	rig     *Rig
	dir     string
	started []*exec.Cmd
}

// startPeer runs a peer until the rig closes, and returns when it has the data and is at rest.
// Its files lie in the cluster's folder, so it is loaded as seldom as the cluster.
func (r *Rig) startPeer(ctx context.Context, p peer) (*system, error) {
	var guard ports.Guard
	addresses, err := guard.Claim(maxPeerAddresses)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(r.Dir, "peers", p.name)
	running := &runningPeer{deployment: p.deploy(filepath.Join(dir, "data"), addresses), rig: r, dir: dir}
	r.closers = append(r.closers, func() error { guard.Release(); return nil }, running.stop)
	if err := errors.Join(os.MkdirAll(dir, 0o750), running.start(ctx)); err != nil {
		return nil, err
	}
	s := &system{
		name: p.name, isPeer: true, reads: peerAccess(running.readURL), writes: peerAccess(running.writeURL),
		transport: r.newTransport(), pids: running.pids, restartCold: running.restartCold,
	}
	s.settle = func(ctx context.Context) error {
		s.awaitRest(ctx) // it may acknowledge samples that it has yet to pass on
		return running.tellStores(ctx, p.flush)
	}
	return s, r.loadOnce(dir, func() error {
		r.Log.Info("loading", "peer", p.name)
		err := errors.Join(running.load(ctx, p.loadMinutes), s.settle(ctx), running.tellStores(ctx, p.compact))
		s.awaitRest(ctx)
		return cmp.Or(err, ctx.Err())
	})
}

// peerAccess has a token of its own, which keeps the client from sending the cluster's.
func peerAccess(url string) fetch.Config { return fetch.Config{Servers: []string{url}, Token: "none"} }

func (p *runningPeer) start(ctx context.Context) error {
	log, err := os.Create(filepath.Join(p.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	for _, process := range p.processes {
		cmd := exec.Command(process.command[0], process.command[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), victoriaEnvironment)
		if err := cmd.Start(); err != nil {
			return err
		}
		p.started = append(p.started, cmd)
		node := cluster.Node{Name: process.command[0], URL: "http://" + process.address}
		for tries := 0; node.Ready(ctx, p.rig.probe) != nil; tries++ {
			if tries == 1500 || !timing.Sleep(ctx, 20*time.Millisecond) {
				text, _ := os.ReadFile(log.Name())
				return cmp.Or(ctx.Err(), fmt.Errorf("%s does not start:\n%s", node.Name, text))
			}
		}
	}
	return nil
}

func (p *runningPeer) stop() (err error) {
	for _, cmd := range slices.Backward(p.started) {
		err = errors.Join(err, cmd.Process.Signal(syscall.SIGTERM))
		_ = cmd.Wait() // it may report the signal
	}
	p.started = nil
	return err
}

func (p *runningPeer) restartCold(ctx context.Context) error {
	return errors.Join(p.stop(), Evict(p.dir), p.start(ctx)) // the kernel would keep the pages that a process has mapped
}

func (p *runningPeer) pids() (pids []int) {
	for _, cmd := range p.started {
		pids = append(pids, cmd.Process.Pid)
	}
	return pids
}

// load writes all stored days, so many minutes of every series at a time.
func (p *runningPeer) load(ctx context.Context, minutes int64) error {
	client, err := fetch.New(peerAccess(p.writeURL))
	if err != nil {
		return err
	}
	defer client.Close()
	data, span := p.rig.data, minutes*minute
	for from := p.rig.firstStored(); from <= data.end; from += span {
		part := load{data: data, start: from, end: min(from+span-1, data.end), minutes: minutes, writers: loadWriters}
		if err := part.send(ctx, []*fetch.Client{client}); err != nil {
			return err
		}
	}
	return nil
}

// tellStores calls an endpoint, unless its path is empty, on each process that stores samples.
func (p *runningPeer) tellStores(ctx context.Context, path string) error {
	for _, process := range p.processes {
		if !process.stores || path == "" {
			continue
		}
		client, err := fetch.New(peerAccess("http://" + process.address))
		if err != nil {
			return err
		}
		response, err := client.Do(ctx, fetch.Form(path, nil))
		if err != nil {
			return err
		}
		response.Body.Close()
		client.Close()
	}
	return nil
}
