package reference

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/topology"
)

func TestChecksumOfTheDocumentedExample(t *testing.T) {
	sum := term(1767225600000, 230.41) + term(1767225660000, math.Float64frombits(0x7FF0000000000002))
	if got := runOf(labels.FromStrings("__name__", "grid_volts", "feeder", "f1"), 2, sum).checksum; got != 0x85b188d8ce2debf6 {
		t.Errorf("got %016x", got)
	}
}

func TestJoinRefusesDisorder(t *testing.T) {
	for _, value := range []string{"a", "b"} {
		r := runOf(labels.FromStrings("x", "b"), 1, 0)
		if r.join(runOf(labels.FromStrings("x", value), 1, 0)) == nil {
			t.Errorf("%q was accepted after b", value)
		}
	}
}

func TestTotalsEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Totals(ctx, topology.Synthetic{Series: 1.5e9}, []string{`{plan="p07"}`}, 0, math.MaxInt64); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTotalsNamesABadSelector(t *testing.T) {
	if _, err := Totals(t.Context(), topology.Synthetic{Series: 1}, []string{`{`}, 0, 1); err == nil {
		t.Error("no error")
	}
}
