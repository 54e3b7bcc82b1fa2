package export

import (
	"testing"

	"kestrelgrid.example/sluice/internal/format/result"
)

func TestAManifestSaysThatItsShardWasRolledBackDuringTheExport(t *testing.T) {
	endingAt := func(index, term uint64) result.Lineage {
		return result.Lineage{Now: 1, Logs: []result.Log{{Entries: []result.Entry{{Index: index, Term: term}}}, {}}}
	}
	c := checkpoint{Before: endingAt(9, 7)}
	if h := c.history(endingAt(10, 900)); h.Forked || h.Shards[0].From != 9 {
		t.Errorf("after a restart, got %+v", h)
	}
	if h := c.history(endingAt(5, 900)); !h.Forked || h.Shards[0].From != 0 {
		t.Errorf("after a rollback, got %+v", h)
	}
}
