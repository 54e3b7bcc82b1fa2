package prom

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestTheOrderOfAReadIsCheckedBehindAProxyThatHidesPrometheus(t *testing.T) {
	const unchecked = "the order without the external label is not checked"
	knownbug.Expect(t, unchecked, func(t *testing.T) {
		matchers := selector.Selector{
			{Type: labels.MatchEqual, Name: "__name__", Value: "kw"}, {Type: labels.MatchEqual, Name: "replica", Value: "a"},
		}
		if !slices.Equal(readClient{isPrometheus: isPrometheus("nginx")}.mayRemove(matchers), readClient{isPrometheus: true}.mayRemove(matchers)) {
			t.Error(unchecked)
		}
	})
}
