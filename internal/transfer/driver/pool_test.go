package driver

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A restoringRoot relays to a worker that is frozen, and to one whose task takes ten minutes.
type restoringRoot struct {
	mu        sync.Mutex
	attempts  map[string][]string // by worker
	sources   map[string]bool
	withdrawn []string
}

func (f *restoringRoot) RoundTrip(r *http.Request) (*http.Response, error) {
	var message struct {
		task.Poll
		writeproto.Withdrawal
		Day task.Day
	}
	worker, takes := r.FormValue(task.ServerField), task.PollWait
	_ = json.Unmarshal([]byte(r.FormValue(task.MessageField)), &message) // a withdrawal is no form
	_ = json.NewDecoder(r.Body).Decode(&message)
	f.mu.Lock()
	switch r.URL.Path {
	case task.RestorePath:
		f.attempts[worker], takes = append(f.attempts[worker], message.Day.Attempt), 10*time.Minute
	case writeproto.WithdrawPath:
		f.withdrawn = append(f.withdrawn, message.Attempt)
	}
	for _, source := range message.Sources {
		f.sources[source] = true
	}
	f.mu.Unlock()
	if worker == "frozen" {
		takes = time.Hour
	}
	response := httptest.NewRecorder().Result()
	body, out := io.Pipe()
	response.Body = body
	go func() {
		for end := time.Now().Add(takes); time.Now().Before(end) && timing.Sleep(r.Context(), task.PollWait); {
			_, _ = io.WriteString(out, " ") // a heartbeat
		}
		if r.Context().Err() == nil {
			_, _ = io.WriteString(out, "{}")
		}
		out.CloseWithError(r.Context().Err())
	}()
	return response, nil
}

func useUnreachableStore(t *testing.T, moreSettings ...string) {
	for _, setting := range append(s3test.Environment("http://store.invalid"), moreSettings...) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

func TestALongTaskGetsNewSourcesAndAFrozenOneIsWithdrawn(t *testing.T) {
	useUnreachableStore(t)
	synctest.Test(t, func(t *testing.T) {
		root := &restoringRoot{attempts: make(map[string][]string), sources: make(map[string]bool)}
		client, clientErr := fetch.New(fetch.Config{Servers: []string{"http://root.invalid"}})
		bucket, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{Transport: root})
		if err := cmp.Or(clientErr, err); err != nil {
			t.Fatal(err)
		}
		client.Simulate(root)
		p := &Pool{
			Client: client, Bucket: bucket, Saves: true, Tasks: 1, Notify: func(string) {},
			Workers: []task.Worker{{Name: "frozen", Cores: 1}, {Name: "sound", Cores: 1}},
		}
		p.Start(t.Context())
		_, err = p.Do(t.Context(), Order{Day: task.Day{Action: task.Restore, Part: catalog.Part{Files: []catalog.File{{Name: "a.day"}}}}})
		if err := cmp.Or(err, p.Close(t.Context())); err != nil {
			t.Fatal(err)
		}
		if len(root.withdrawn) != 1 || !slices.Equal(root.withdrawn, root.attempts["frozen"]) {
			t.Errorf("of the attempts %v, %v were withdrawn", root.attempts, root.withdrawn)
		}
		if len(root.sources) < 9 {
			t.Errorf("polls brought %d URLs in ten minutes", len(root.sources))
		}
	})
}

func TestAnAttemptThatLosesWhileItSignsItsSourcesFailsNoJob(t *testing.T) {
	// These credentials have always expired, so each signature waits for a renewal.
	const expiring = `[default]
credential_process = echo '{"Version":1,"AccessKeyId":"a","SecretAccessKey":"b","Expiration":"2001-01-01T00:00:00Z"}'`
	config := filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(config, []byte(expiring), 0o600); err != nil {
		t.Fatal(err)
	}
	useUnreachableStore(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_CONFIG_FILE="+config)
	client, clientErr := fetch.New(fetch.Config{Servers: []string{"http://root.invalid"}})
	root := new(restoringRoot)
	bucket, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{Transport: root})
	if err := cmp.Or(clientErr, err); err != nil {
		t.Fatal(err)
	}
	client.Simulate(root)
	p := &Pool{Client: client, Bucket: bucket, Workers: []task.Worker{{Name: "sound", Cores: 1}}}
	p.Start(t.Context())
	defer p.Close(t.Context())

	lost, lose := context.WithCancel(t.Context())
	lose()
	check := &order{Order: Order{Day: task.Day{Action: task.Check, Part: catalog.Part{Files: []catalog.File{{Name: "a.day"}}}}}}
	for range 64 { // since a select picks at random
		loser := &dayAttempt{order: check, pool: p, call: call{attempt: new(taskAttempt), route: p.router.To(task.Worker{Name: "sound"}), task: task.Task{Day: new(check.Day)}}}
		loser.run(lost)
		if !p.send(p.ctx, func() error { return nil }) {
			t.Fatalf("the job has ended: %v", context.Cause(p.ctx))
		}
	}
}
