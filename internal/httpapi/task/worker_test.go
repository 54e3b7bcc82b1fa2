package task

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAMessageIsDecodedOnlyWithMemoryForIt(t *testing.T) {
	ledger := flow.NewLedger(flow.Capacity(64 << 20))
	s := newServer(Config{Topology: new(topology.Topology), Ledger: ledger, Metrics: prometheus.NewRegistry()})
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
