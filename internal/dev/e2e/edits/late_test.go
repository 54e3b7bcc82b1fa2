package edits_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A delay is a way in which a request gets stuck before its server.
type delay string

const (
	// delayRequest keeps all of it, and says nothing, as a frozen server does.
	delayRequest delay = "the request"
	// delayBuffered asks for the body in the server's place, as some proxies do, and keeps all of it.
	delayBuffered delay = "the buffered request"
	// delayBody lets the server ask for the body, and keeps that.
	delayBody delay = "the body"
)

// A relay stands before a server. It keeps the first request that changes data, cuts its client off,
// and does not tell the server of that.
type relay struct {
	listener    net.Listener
	url, target string
	delay       delay
	beforeCut   func()

	caught             atomic.Bool
	released, answered chan struct{}
}

func startRelay(t *testing.T, target string, delay delay, beforeCut func()) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r := &relay{
		listener: listener, url: "http://" + listener.Addr().String(), target: strings.TrimPrefix(target, "http://"),
		delay: delay, beforeCut: beforeCut, released: make(chan struct{}), answered: make(chan struct{}),
	}
	var connections sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		connections.Wait()
	})
	connections.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			connections.Go(func() { r.serve(t, client) })
		}
	})
	return r
}

func (r *relay) serve(t *testing.T, client net.Conn) {
	defer client.Close()
	server, err := net.Dial("tcp", r.target)
	if err != nil {
		return
	}
	defer server.Close()
	var holding atomic.Bool
	go func() {
		for chunk := read(server); chunk != nil; chunk = read(server) {
			if holding.Load() && string(chunk) != sendBody {
				break
			}
			_, _ = client.Write(chunk)
		}
		if holding.Load() {
			close(r.answered)
		}
	}()
	for chunk := read(client); chunk != nil; chunk = read(client) {
		if changesData(chunk) && !r.caught.Swap(true) {
			holding.Store(true)
			r.hold(t, chunk, client, server)
			return
		}
		_, _ = server.Write(chunk)
	}
}

const sendBody = "HTTP/1.1 100 Continue\r\n\r\n"

// hold keeps a small request, of which the client has sent the head, and perhaps the body.
func (r *relay) hold(t *testing.T, request []byte, client, server net.Conn) {
	headBytes := bytes.Index(request, []byte("\r\n\r\n")) + 4
	lacksBody := len(request) == headBytes
	switch r.delay {
	case delayRequest:
	case delayBuffered:
		_, _ = io.WriteString(client, sendBody)
	case delayBody:
		_, _ = server.Write(request[:headBytes])
		request = request[headBytes:]
	}
	if lacksBody && r.delay != delayRequest {
		request, lacksBody = append(request, read(client)...), false
	}
	r.beforeCut()
	client.Close()

	select {
	case <-r.released:
	case <-t.Context().Done():
		return
	}
	_, _ = server.Write(request)
	if lacksBody {
		_ = server.(*net.TCPConn).CloseWrite()
	}
	<-r.answered
}

func changesData(request []byte) bool {
	if bytes.Contains(request, []byte("X-Sluice-Ticket: new\r\n")) {
		return false
	}
	line, _, _ := strings.Cut(string(request), " HTTP/")
	return line == "POST "+deletePath || line == "POST "+replacePath || line == "POST /api/v1/write"
}

func read(conn io.Reader) []byte {
	chunk := make([]byte, 64<<10)
	n, err := conn.Read(chunk)
	if err != nil {
		return nil
	}
	return chunk[:n]
}

// release lets the server have the request, and returns when it has answered.
func (r *relay) release(t *testing.T) {
	t.Helper()
	if !r.caught.Load() {
		t.Fatal("the relay has held no request")
	}
	close(r.released)
	select {
	case <-r.answered:
	case <-time.After(e2e.Patience):
		t.Fatal("the server does not answer the late request")
	}
}

// A correctedCommand changes one sample. Its correction changes that again, and returns what the cluster then holds.
type correctedCommand struct {
	args    []string
	correct func(*testing.T, *e2e.Cluster) e2e.Samples
}

func correctedCommands(t *testing.T) map[string]correctedCommand {
	file := filepath.Join(t.TempDir(), "reading.csv")
	must(t, os.WriteFile(file, []byte("timestamp,__name__,value\n2026-01-01T00:00:00Z,meter,7\n"), 0o644))
	right := e2e.Samples{{Name: "meter", Time: newYear}: 8}
	deleteAll := []string{"delete", "--match", "*", "--all-time", "--yes"}
	return map[string]correctedCommand{
		"delete": {deleteAll, func(_ *testing.T, c *e2e.Cluster) e2e.Samples {
			c.Save(right)
			return right
		}},
		"import": {[]string{"import", file}, func(_ *testing.T, c *e2e.Cluster) e2e.Samples {
			c.Sluice(deleteAll[0], deleteAll[1:]...).Succeeded()
			return e2e.Samples{}
		}},
		"replace": {[]string{"import", "--replace", "--new-series", file}, func(t *testing.T, c *e2e.Cluster) e2e.Samples {
			replace(t, c, right)
			return right
		}},
	}
}

// run tries the relay first, and then the cluster's first root.
func (command correctedCommand) run(t *testing.T, c *e2e.Cluster, r *relay, flags ...string) e2e.Outcome {
	args := append([]string{command.args[0], "--server", r.url, "--server", c.URL}, command.args[1:]...)
	return e2e.Run(t, append(args, flags...)...)
}

func TestACommandThatSucceededHasNoLaterEffect(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	for name, command := range correctedCommands(t) {
		for _, delay := range []delay{delayRequest, delayBuffered, delayBody} {
			t.Logf("%s, with %s delayed", name, delay)
			c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
			r := startRelay(t, c.Node("root-1").URL, delay, func() {})
			command.run(t, c, r).Succeeded()
			want := command.correct(t, c)
			r.release(t)
			c.RequireHolds(0, want)
		}
	}
}

func TestACommandGoesOnWhenItsServerDies(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	r := startRelay(t, c.Node("root-1").URL, delayBody, func() { c.Kill("root-1") })
	correctedCommands(t)["import"].run(t, c, r).Succeeded()
	r.release(t)
	c.RequireHolds(0, e2e.Samples{{Name: "meter", Time: newYear}: 7})
}

// freeze pauses a node, and waits until all its threads have stopped. On a busy machine
// some run on after the signal, for long enough to serve a request.
func freeze(t *testing.T, c *e2e.Cluster, name string) {
	c.Pause(name)
	e2e.Eventually(t, func() error {
		threads, err := procfs.AllThreads(c.Node(name).PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err != nil || stat.State != "T" {
				return errors.Join(errors.New("a thread still runs"), err)
			}
		}
		return err
	})
}

func TestACommandGoesOnWhileAFrozenServerHoldsItsRequest(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	r := startRelay(t, c.Node("root-1").URL, delayBody, func() { freeze(t, c, "root-1") })
	command := correctedCommands(t)["delete"]
	command.run(t, c, r).Succeeded()
	want := command.correct(t, c)
	c.Resume("root-1")
	r.release(t)
	c.RequireHolds(0, want)
}

func TestACommandFailsWhileAShardCannotSaveItsWithdrawal(t *testing.T) {
	c := oneShard(t, "--roots", "2")
	r := startRelay(t, c.Node("root-1").URL, delayBody, func() {
		c.Kill(replicas[0])
		c.Kill(replicas[1])
	})
	correctedCommands(t)["delete"].run(t, c, r, "--retry-for", "1ms").Exited(1, r.url, "may still carry it out")
}

// The command's only server is the relay, which passes on no withdrawal.
func TestACommandThatFailedChangesNoLaterWrite(t *testing.T) {
	c := oneShard(t)
	commands := correctedCommands(t)
	for _, name := range []string{"delete", "replace"} {
		c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
		var r *relay
		r = startRelay(t, c.URL, delayBuffered, func() { r.listener.Close() })
		args := slices.Concat(commands[name].args, []string{"--server", r.url, "--retry-for", "1ms"})
		if out := e2e.Run(t, args...); out.Status == 0 {
			t.Fatalf("%s has succeeded: %s", name, out.Stderr)
		}
		c.Save(reading(8))
		r.release(t)
		c.RequireHolds(0, reading(8))
	}
}

// The other root has never heard of the one that is added.
func TestALateDeletionThroughAnAddedRootHasNoEffect(t *testing.T) {
	c := oneShard(t)
	c.AddRoot("root-1")
	command := correctedCommands(t)["delete"]
	r := startRelay(t, c.Node("root-1").URL, delayBuffered, func() {})
	command.run(t, c, r).Succeeded()
	want := command.correct(t, c)
	r.release(t)
	c.RequireHolds(0, want)
}
