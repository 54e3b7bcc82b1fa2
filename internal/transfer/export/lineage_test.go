package export

import (
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
)

func TestAResumedBackupThatKnowsNoStartMayHaveForked(t *testing.T) {
	known := result.Lineage{Now: 1, Logs: []result.Log{{Entries: []result.Entry{{Index: 5, Term: 7}}}}}
	for name, c := range map[string]struct {
		checkpoint
		forked bool
	}{
		"one run":                  {checkpoint{}, false},
		"the start is known":       {checkpoint{Before: known, unchecked: true}, false},
		"no server answered":       {checkpoint{unchecked: true}, true},
		"the shard did not answer": {checkpoint{Before: result.Lineage{Now: 1, Logs: make([]result.Log, 1)}, unchecked: true}, true},
	} {
		if got := c.history(known).Forked; got != c.forked {
			t.Errorf("%s: forked is %v", name, got)
		}
	}
}
