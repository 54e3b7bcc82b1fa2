package admission

import (
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func TestTheOperatorsOfAQuerysStreamsShareOneLimit(t *testing.T) {
	g := new(Guest)
	plenty := func(int64, bool) error { return nil }
	first, second := g.ShareLimit(plenty, 2, 100), g.ShareLimit(plenty, 2, 100)
	if err := first(60, false); err != nil {
		t.Fatal(err)
	}
	if err := second(60, false); err == nil || !fault.From(err).NeverFits() {
		t.Errorf("beside the first stream, the second got %v", err)
	}
	if first(40, false) != nil || second(60, false) != nil {
		t.Error("the second stream does not get what the first has given back")
	}
}
