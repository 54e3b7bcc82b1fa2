package result

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// The requests of one export may read different shards and times, and its manifest keeps one warning for all.
func TestWarningsOfOverridesAreJoined(t *testing.T) {
	const at, other = 1_800_000_000_000, "a step looks back only 5m"
	warning := func(last int64, shards ...int) []string {
		return WithOverrides(nil, stream.Overrides{Shards: shards, Last: last})
	}
	got := WithWarnings(WithWarnings(warning(at-999, 2, 10), other), warning(at-5000, 1, 2)...)
	want := "an override has accepted a loss on shards [1 2 10], so the result may lack writes and deletions that were saved there before "
	if !slices.Equal(got, []string{other, want + "2027-01-15T08:00:00Z"}) {
		t.Errorf("got %q", got)
	}
	if got = WithWarnings(got, warning(stream.Undated, 1)...); !slices.Equal(got, []string{other, want + "it"}) {
		t.Errorf("with an override that has no time, got %q", got)
	}
	if got := warning(0); got != nil {
		t.Errorf("without an override, got %q", got)
	}
}
