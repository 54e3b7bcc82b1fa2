package task

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAMessageIsDecodedOnlyWithMemoryForIt(t *testing.T) {
	ledger := flow.NewLedger(flow.Capacity(64 << 20))
	s := newServer(Config{Topology: topology.Hold(new(topology.Topology)), Ledger: ledger, Metrics: prometheus.NewRegistry()})
	message := []byte(`{"state":{"missing":[` + strings.Repeat("{},", 340_000) + "{}]}}")
	for method, handle := range s.calls {
		if _, err := handle(t.Context(), new(topology.Node), message); err == nil || !fault.From(err).NeverFits() {
			t.Errorf("%s gives %v", method, err)
		}
	}
	if _, err := s.findWorkers(t.Context(), "", message); !fault.Is(err, fault.BadRequest) {
		t.Errorf("a search gives %v", err)
	}
	if reserved := ledger.Reserved(); reserved != 0 {
		t.Errorf("%d bytes are still reserved", reserved)
	}
}

// Four keys of 30 KiB take this much if each byte is a control character.
func TestATaskMayBeLargerThanAnExportsParameters(t *testing.T) {
	s := newServer(Config{Topology: topology.Hold(new(topology.Topology)), Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Metrics: prometheus.NewRegistry()})
	r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("message="+strings.Repeat("%5C%5Cu0001", 4*30<<10)))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	w := httptest.NewRecorder()
	s.serve(time.Minute, runCall, func(*http.Request, selector.Scope, string, []byte) ([]byte, error) { return []byte("{}"), nil })(w, r)
	if w.Code != http.StatusOK {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

// A ledgerWatcher notes what a ledger has reserved while a response is written.
type ledgerWatcher struct {
	http.ResponseWriter
	ledger   *flow.Ledger
	reserved int64
}

func (w *ledgerWatcher) Write(p []byte) (int, error) {
	w.reserved = w.ledger.Reserved()
	return w.ResponseWriter.Write(p)
}

// An outcome names each gap with a key, so it can be far larger than its task.
func TestALargeAnswerIsReservedUntilItIsPassedOn(t *testing.T) {
	s := newServer(Config{Topology: topology.Hold(new(topology.Topology)), Ledger: flow.NewLedger(flow.Capacity(64 << 20)), Metrics: prometheus.NewRegistry()})
	answer := []byte(`"` + strings.Repeat("a", 1<<20) + `"`)
	w := &ledgerWatcher{ResponseWriter: httptest.NewRecorder(), ledger: s.Ledger}
	s.serve(time.Minute, runCall, func(*http.Request, selector.Scope, string, []byte) ([]byte, error) { return answer, nil })(w, httptest.NewRequest(http.MethodPost, "/", nil))
	if w.reserved < int64(len(answer)) || s.Ledger.Reserved() != 0 {
		t.Errorf("%d bytes are reserved for an answer of %d, and %d after it", w.reserved, len(answer), s.Ledger.Reserved())
	}
}
