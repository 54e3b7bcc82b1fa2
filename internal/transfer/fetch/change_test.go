package fetch_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A scriptedCluster's first server answers with a handler, and its second accepts everything.
type scriptedCluster struct {
	mu       sync.Mutex
	firstID  string
	accepted []string
}

func (c *scriptedCluster) write(t *testing.T, first http.HandlerFunc, withdrawalStatus int) error {
	return c.run(t, first, withdrawalStatus, func(client *fetch.Client) error { return client.Write(t.Context(), []byte("samples")) })
}

func (c *scriptedCluster) run(t *testing.T, first http.HandlerFunc, withdrawalStatus int, change func(*fetch.Client) error) error {
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet { // for the operator's proof
			http.NotFound(w, r)
			return
		}
		c.mu.Lock()
		c.firstID = r.Header.Get(writeproto.AttemptHeader)
		c.mu.Unlock()
		first(w, r)
	}))
	defer failing.Close()
	working := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		c.mu.Lock()
		defer c.mu.Unlock()
		var withdrawal writeproto.Withdrawal
		switch {
		case r.URL.Path == writeproto.Path:
			c.accepted = append(c.accepted, string(body))
			w.WriteHeader(http.StatusNoContent)
		case r.Method == http.MethodGet:
			http.NotFound(w, r)
		case r.URL.Path == catalog.AttachPath:
			c.accepted = append(c.accepted, "attachment")
			_, _ = io.WriteString(w, " {}")
		case json.Unmarshal(body, &withdrawal) == nil && withdrawal.Attempt == c.firstID:
			c.accepted = append(c.accepted, "withdrawal")
			w.WriteHeader(withdrawalStatus)
		default:
			t.Errorf("%s got %s", r.URL.Path, body)
		}
	}))
	defer working.Close()
	client, err := fetch.New(fetch.Config{Servers: []string{failing.URL, working.URL}, RetryFor: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	return change(client)
}

func takeAndAnswer(status int, header ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		for _, name := range header {
			w.Header().Set(name, "0")
		}
		w.WriteHeader(status)
	}
}

func TestOnlyAnAttemptThatMayStillTakeEffectIsWithdrawn(t *testing.T) {
	long.Only(t)
	t.Parallel()
	frozen := func(w http.ResponseWriter, _ *http.Request) {
		socket, rest, _ := http.NewResponseController(w).Hijack()
		defer socket.Close()
		if body, _ := io.ReadAll(rest); len(body) > 0 {
			t.Errorf("a server that did not ask for the body got %q", body)
		}
	}
	for name, c := range map[string]struct {
		first http.HandlerFunc
		want  []string
	}{
		"a server's 503": {takeAndAnswer(503, writeproto.WrittenHeader), []string{"samples"}},
		"a proxy's 502":  {takeAndAnswer(502), []string{"withdrawal", "samples"}},
		"a proxy's 503":  {takeAndAnswer(503), []string{"withdrawal", "samples"}},
		"a proxy's 504":  {takeAndAnswer(504), []string{"withdrawal", "samples"}},
		"frozen already": {frozen, []string{"samples"}},
	} {
		var cluster scriptedCluster
		if err := cluster.write(t, c.first, http.StatusNoContent); err != nil || !slices.Equal(cluster.accepted, c.want) {
			t.Errorf("%s: the second server got %q, want %q: %v", name, cluster.accepted, c.want, err)
		}
	}
}

func TestAnAttachmentWithoutAnAnswerIsWithdrawn(t *testing.T) {
	long.Only(t)
	t.Parallel()
	beatOnce := func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, " ")
		_ = http.NewResponseController(w).Flush()
	}
	for name, first := range map[string]http.HandlerFunc{
		"a proxy's 504": takeAndAnswer(504),
		"a cut answer":  beatOnce,
		"a frozen root": func(w http.ResponseWriter, r *http.Request) { beatOnce(w, r); <-r.Context().Done() },
	} {
		var cluster scriptedCluster
		err := cluster.run(t, first, http.StatusNoContent, func(client *fetch.Client) error {
			_, err := client.Attach(t.Context(), catalog.Attachment{})
			return err
		})
		if err != nil || !slices.Equal(cluster.accepted, []string{"withdrawal", "attachment"}) {
			t.Errorf("%s: the second server got %q: %v", name, cluster.accepted, err)
		}
	}
}

func TestNothingIsSentAgainUnlessItIsWithdrawn(t *testing.T) {
	var cluster scriptedCluster
	err := cluster.write(t, takeAndAnswer(502), http.StatusNotFound) // as a server of an earlier release answers
	if err == nil || !strings.Contains(err.Error(), "may still carry it out") || slices.Contains(cluster.accepted, "samples") {
		t.Errorf("the second server got %q: %v", cluster.accepted, err)
	}
}
