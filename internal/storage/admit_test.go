package storage

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestASelectorThatNeverFitsIsToldSo(t *testing.T) {
	s, refused := &Server{cfg: Config{Ledger: flow.NewStorageLedger(4 << 20)}}, 0
	for size := 1000; size < 40_000; size += 1000 {
		account, err := s.admit([]selector.Selector{{{Type: labels.MatchRegexp, Name: "id", Value: strings.Repeat("x", size) + "."}}})
		if err == nil {
			account.Close()
		} else if refused++; !fault.From(err).NeverFits() {
			t.Errorf("an idle node answers %d bytes with: %v", size, err)
		}
	}
	if reserved := s.cfg.Ledger.Reserved(); refused == 0 || reserved != 0 {
		t.Errorf("%d were refused, and %d bytes are still reserved", refused, reserved)
	}
}
