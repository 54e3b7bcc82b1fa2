package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const (
	// stopPatience is how long nodes get to end by themselves, beyond any --drain-timeout that they were given.
	// It covers the default of that, and a storage node's hand-over and flush. Saved writes don't depend on it.
	stopPatience = 45 * time.Second
	killPatience = time.Minute
)

// drainTimeout returns the --drain-timeout that the nodes were given, or 0.
func (s *State) drainTimeout() time.Duration {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	timeout := flags.Duration("drain-timeout", 0, "")
	_ = flags.Parse(s.NodeFlags) // a node with bad flags has not started
	return *timeout
}

// Down stops every node of the cluster in dir, removes its cgroups, and keeps its data.
func Down(ctx context.Context, dir string) error {
	return downIf(ctx, dir, func(*State) bool { return true })
}

// Down is like the function Down, but leaves the cluster alone if it has been started anew since s.
func (s *State) Down(ctx context.Context, dir string) error {
	return downIf(ctx, dir, func(now *State) bool {
		return len(now.Nodes) == 0 || slices.ContainsFunc(now.Nodes, s.hasStarted)
	})
}

func (s *State) hasStarted(n Node) bool {
	return slices.ContainsFunc(s.Nodes, func(own Node) bool { return own.PID == n.PID })
}

// downIf asks isMeant under the folder's lock, so that no start comes in between.
func downIf(ctx context.Context, dir string, isMeant func(*State) bool) error {
	f, err := openFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer f.close()
	state, err := ReadState(f.path)
	if err != nil {
		state = new(State) // the pid files are enough to stop the nodes
	}
	if !isMeant(state) {
		return nil
	}
	return f.stop(ctx, state)
}

func (f *folder) stop(ctx context.Context, state *State) error {
	files, err := f.pidFiles()
	if err != nil {
		return err
	}
	// A paused process handles SIGTERM only once it continues.
	files, _ = signalAndWait(ctx, files, state.drainTimeout()+stopPatience, syscall.SIGTERM, syscall.SIGCONT)
	ctx = context.WithoutCancel(ctx) // an interrupt only cuts the drain short
	files, err = signalAndWait(ctx, files, killPatience, syscall.SIGKILL)
	if len(files) > 0 {
		return errors.Join(fmt.Errorf("%d nodes did not stop, %s among them", len(files), files[0].node()), err)
	}
	return f.removeCgroups(ctx, state)
}

// signalAndWait returns the processes that are not known to have ended within patience.
func signalAndWait(ctx context.Context, files []pidFile, patience time.Duration,
	signals ...syscall.Signal) (left []pidFile, err error) {
	began := time.Now()
	failures := make([]error, len(files))
	for i, file := range files {
		failures[i] = file.signal(signals...)
	}
	for i, file := range files {
		limit := patience
		if failures[i] != nil {
			limit = exitGrace // a process that is ending drops its descriptors before its lock
		}
		if pid, waitErr := file.awaitExit(ctx, limit-time.Since(began)); pid != 0 || waitErr != nil {
			left, err = append(left, file), cmp.Or(err, failures[i])
		}
	}
	return left, err
}

// DownOnExit arranges for the cluster in dir to be stopped when the calling
// process ends, even by SIGKILL. Calling dismiss undoes that.
func DownOnExit(dir, program string) (dismiss func(), err error) {
	// The shell waits for a line. When this process ends, it gets end of file instead.
	watcher := exec.Command("/bin/sh", "-c", `read -r _ || exec "$0" down --dir "$1"`, program, dir)
	watcher.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watcher.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := watcher.Start(); err != nil {
		return nil, err
	}
	return func() {
		fmt.Fprintln(pipe)
		_ = watcher.Wait() // however it ended, it has nothing left to do
	}, nil
}

// Signal sends a signal to the named node of the cluster in dir. It is an error if the node is not running.
func Signal(dir, name string, sig syscall.Signal) error {
	if !Running(dir, name) {
		return fmt.Errorf("%s is not running", name)
	}
	return (&folder{path: dir}).pidFile(name).signal(sig)
}

// Running reports whether the named node of the cluster in dir has a process, paused or not.
func Running(dir, name string) bool {
	pid, _ := (&folder{path: dir}).pidFile(name).holder()
	return pid != 0
}
