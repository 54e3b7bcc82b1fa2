package lab

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/record"
)

// twin runs a second process under a replica's name, on a copy of its disk, as when a replaced machine boots.
func (s strike) twin(ctx context.Context) (err error) {
	n := s.victims[0]
	if err := n.copyRunningDisk(ctx); err != nil {
		return err
	}
	twin := &node{entry: n.entry, cfg: n.cfg, dir: filepath.Join(n.dir, "twin")}
	twin.DataDir = filepath.Join(twin.dir, "data")
	defer func() { err = errors.Join(err, os.RemoveAll(twin.dir)) }()
	view, err := os.ReadFile(n.topologyFile())
	if err != nil {
		return err
	}
	if err := os.CopyFS(twin.DataDir, os.DirFS(n.oldDisk())); err != nil {
		return err
	}
	if err := os.WriteFile(twin.topologyFile(), bytes.ReplaceAll(view, []byte(n.DataDir), []byte(twin.DataDir)), 0o644); err != nil {
		return err
	}
	reserved, err := reservePort(n.host, twinPorts)
	if err != nil {
		return err
	}
	twin.Address = reserved.Addr().String()
	reserved.Close()
	process := exec.Command(n.cfg.Program, "storage", "--topology", twin.topologyFile(), "--name", n.Name, "--listen", twin.Address)
	if err := process.Start(); err != nil {
		return err
	}
	answered, ready := false, false
	for end := time.Now().Add(time.Second + s.length); time.Now().Before(end) && ctx.Err() == nil; Sleep(ctx, 50*time.Millisecond) {
		_, serves := twin.get(ctx, "/metrics")
		_, claims := twin.get(ctx, "/-/ready")
		answered, ready = answered || serves, ready || claims
	}
	if answered {
		n.cfg.Tally.Require(record.Sole, !ready, "at %v, a second process of %s was ready", time.Now(), n.Name)
	}
	_, _ = process.Process.Kill(), process.Wait() // it may have ended by itself
	return nil
}
