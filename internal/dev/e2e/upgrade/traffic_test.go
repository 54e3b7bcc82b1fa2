package upgrade_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// meters is how many series the sender writes to.
const meters = 12

// traffic is a sender, an editor and a planner, who use a cluster all the time and check every answer.
// The editor and the planner take turns with the clients of two releases.
type traffic struct {
	t       *testing.T
	clients [2]string
	stop    func()
	// hasHadLoss says that exports may warn of an override.
	hasHadLoss bool

	// balancer guards server, and is held for reading by each request.
	balancer sync.RWMutex
	server   string
	// edited belongs to the editor, until the traffic has stopped.
	edited e2e.Samples
	// These count the rounds that each has finished.
	writes, edits, exports atomic.Int64
}

func startTraffic(t *testing.T, server string, clients [2]string, hasHadLoss bool) *traffic {
	tr := &traffic{t: t, clients: clients, hasHadLoss: hasHadLoss, server: server, edited: e2e.Samples{}}
	ctx, cancel := context.WithCancel(t.Context())
	var users sync.WaitGroup
	for rounds, round := range map[*atomic.Int64]func(int64) error{
		&tr.writes: tr.write, &tr.edits: tr.edit, &tr.exports: tr.export,
	} {
		users.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); time.Sleep(20 * time.Millisecond) {
				if err := round(rounds.Load()); err != nil {
					t.Errorf("at %s: %v", time.Now().Format(time.StampMilli), err)
					return
				}
				rounds.Add(1)
			}
		})
	}
	tr.stop = func() { cancel(); users.Wait() }
	t.Cleanup(tr.stop)
	return tr
}

// awaitRounds waits until each user has begun and finished another round.
func (tr *traffic) awaitRounds() {
	tr.t.Helper()
	writes, edits, exports := tr.writes.Load(), tr.edits.Load(), tr.exports.Load()
	e2e.Eventually(tr.t, func() error {
		if tr.t.Failed() {
			tr.t.FailNow()
		}
		if tr.writes.Load() < writes+2 || tr.edits.Load() < edits+2 || tr.exports.Load() < exports+2 {
			return fmt.Errorf("the traffic stands at %d writes, %d edits and %d exports", writes, edits, exports)
		}
		return nil
	})
}

// sendTo moves all requests to another server, as a load balancer does.
func (tr *traffic) sendTo(server string) {
	tr.balancer.Lock()
	defer tr.balancer.Unlock()
	tr.server = server
}

// saved returns all that the cluster must hold, once the traffic has stopped.
func (tr *traffic) saved() e2e.Samples { return readings(0, tr.writes.Load()).With(tr.edited) }

// readings returns what the sender writes from one round up to another. A day has 96 rounds.
func readings(from, to int64) e2e.Samples {
	samples := e2e.Samples{}
	for round := from; round < to; round++ {
		for meter := range int64(meters) {
			samples[e2e.Point{Name: fmt.Sprint("live", meter), Time: newYear + round*day/96}] = float64(round*100 + meter)
		}
	}
	return samples
}

func (tr *traffic) write(round int64) error { return tr.save(readings(round, round+1)) }

// save sends again only after the one refusal that the manual allows for a restart: that beside an edit.
func (tr *traffic) save(samples e2e.Samples) error {
	tr.balancer.RLock()
	defer tr.balancer.RUnlock()
	header, body := samples.RemoteWrite()
	for began := time.Now(); ; {
		request, err := http.NewRequest(http.MethodPost, tr.server+"/api/v1/write", bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		text, _ := io.ReadAll(response.Body) // it only explains the status
		response.Body.Close()
		besideEdit := response.StatusCode == http.StatusServiceUnavailable && bytes.Contains(text, []byte("deletion"))
		switch {
		case response.StatusCode == http.StatusNoContent:
			return nil
		case !besideEdit || time.Since(began) > e2e.Patience:
			return fmt.Errorf("a write got %d %s", response.StatusCode, text)
		}
	}
}

// export requires every reading that was saved before it began, and none that was not sent when it ended.
func (tr *traffic) export(round int64) error {
	before := readings(0, tr.writes.Load())
	shown, err := tr.fetch(round, `{__name__=~"live.*"}`)
	if err != nil {
		return err
	}
	sent := readings(0, tr.writes.Load()+1)
	return shown.Diff(before.With(sent.Only(func(p e2e.Point) bool { _, ok := shown[p]; return ok })))
}

// edit writes three samples, replaces one, and deletes another or the whole series. Then it looks at the result.
func (tr *traffic) edit(round int64) error {
	name, at := fmt.Sprint("edited", round%5), newYear+round*day/4
	replaced, deleted := e2e.Point{Name: name, Time: at + 1000}, e2e.Point{Name: name, Time: at + 2000}
	written := e2e.Samples{{Name: name, Time: at}: 1, replaced: 2, deleted: 3}
	if err := tr.save(written); err != nil {
		return err
	}
	maps.Copy(tr.edited, written)

	line := fmt.Sprintf(`{"metric":{"__name__":%q},"timestamps":[%d],"values":[20]}`+"\n", name, replaced.Time)
	if _, err := tr.run(round, line, "import", "--replace", "--unchecked", "-"); err != nil {
		return err
	}
	tr.edited[replaced] = 20

	span := []string{"--start", fmt.Sprint(deleted.Time / 1000), "--end", fmt.Sprint(deleted.Time / 1000)}
	delete(tr.edited, deleted)
	if round%7 == 6 {
		span = []string{"--all-time"}
		tr.edited = tr.edited.Only(func(p e2e.Point) bool { return p.Name != name })
	}
	if _, err := tr.run(round, "", "delete", append(span, "--match", name, "--yes")...); err != nil {
		return err
	}

	shown, err := tr.fetch(round, `{__name__=~"edited.*"}`)
	if err != nil {
		return err
	}
	return shown.Diff(tr.edited)
}

func (tr *traffic) fetch(round int64, selector string) (e2e.Samples, error) {
	ndjson, err := tr.run(round, "", "export", "--match", selector, "--all-time", "--format", "ndjson")
	if err != nil {
		return nil, err
	}
	return e2e.ParseSamples(ndjson)
}

// run runs a command of the client whose turn it is, and returns its output.
func (tr *traffic) run(round int64, input, command string, args ...string) (string, error) {
	tr.balancer.RLock()
	defer tr.balancer.RUnlock()
	cmd := exec.Command(tr.clients[round%2], append([]string{command, "--server", tr.server}, args...)...)
	cmd.Stdin = strings.NewReader(input)
	out := e2e.Finish(tr.t, cmd)
	if tr.hasHadLoss {
		out = out.DespiteLoss()
	}
	if out.Status != 0 {
		return "", fmt.Errorf("%q exited with %d: %s", cmd.Args, out.Status, out.Stderr)
	}
	return out.Stdout, nil
}
