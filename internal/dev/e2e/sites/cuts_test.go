package sites_test

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// The sender is in the last site. Each cut lasts until it has saved more, and is repeated at once, as on a link that flaps.
// At the end a site that was cut off returns just after the first has died.
func TestWritesOutlastCutsOfSitesAndLinks(t *testing.T) {
	f := planFleet(t, e2e.Program(t), 6, "--sites", "a,b,c", "--shards", "2", "--leaves", "0", "--mids", "0", "--spares", "0", "--workers", "0")
	f.layLinks()
	f.launch()
	f.first = f.machines[loopback(2)]
	f.first.URL = f.first.Node("root-2").URL
	sender := f.startSender()
	for _, links := range [][]string{{"ab", "ac"}, {"ab", "bc"}, {"ab"}, {"ac"}, {"bc"}} {
		f.awaitMap("a a b b c c", "a b c")
		for range 2 {
			mend := f.cutLinks(links...)
			time.Sleep(time.Second)
			sender.awaitSaves()
			mend()
			sender.awaitSaves()
		}
	}

	f.awaitMap("a a b b c c", "a b c")
	mend := f.cutLinks("ab", "bc")
	f.awaitMap("a a b b c c", "a c")
	f.kill(f.nodesIn("a"))
	mend()
	f.first.RequireHolds(1767225600000, sender.stop())
}
