package migrate

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/migrate/legacy"
)

func oneShard() *topology.Topology {
	t := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}})
	t.Cluster = "upgrade" // as in the archives
	return t
}

// parseReports reads a word for each replica. Each has started once, in the epoch 10, 20 or 30.
func parseReports(text string) (all reports) {
	for i, word := range strings.Fields(text) {
		epochs := view{10, 20, 30}
		old := &legacy.State{View: epochs, Joined: epochs, Own: []legacy.Epoch{epochs[i]}}
		all[i] = &report{Old: old}
		switch word {
		case "absent":
			all[i] = nil
		case "blank":
			all[i] = &report{}
		case "clean":
			old.Clean = true
		case "refilling":
			old.Lost = true
		case "old":
			old.Own[0] -= 2
		case "fencing": // it has fenced C, and does not hold all that C helped to save
			old.View[2] = 31
		case "covering":
			old.View[2], old.Covers = 31, 31
		case "lifted": // it knows that C has come back since
			old.View[2] = 32
		}
	}
	return all
}

func TestPlan(t *testing.T) {
	for disks, want := range map[string]string{
		"crashed crashed crashed":   "[0 1 2], covering -1",
		"blank crashed crashed":     "[1 2], covering -1",
		"crashed refilling crashed": "[0 2], covering -1",
		"crashed crashed old":       "[0 1], covering -1",
		"clean clean absent":        "waits for storage-0-c",
		"blank old crashed":         "storage-0-a and storage-0-b have empty, old",
		"covering covering absent":  "waits for storage-0-c",
		"covering covering blank":   "[0 1], covering 0",
		"covering covering crashed": "[0 1 2], covering 0",
		"blank covering absent":     "waits for storage-0-c",
		"blank covering blank":      "storage-0-a and storage-0-c have empty, old",
		"blank covering crashed":    "[1 2], covering 1",
		"absent covering crashed":   "waits for storage-0-a",
		"fencing fencing absent":    "waits for storage-0-c",
		"covering lifted absent":    "waits for storage-0-c",
		"covering lifted crashed":   "[0 1 2], covering -1",
	} {
		p, err := makePlan(parseReports(disks), oneShard().Replicas(0))
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(p.sources, ", covering ", p.covering)
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %q, want %q", disks, got, want)
		}
	}
}

func TestOnlyAStoreThatIsReadWholeIsReplaced(t *testing.T) {
	for _, test := range []struct {
		disks   string
		cutoffs [3]int64
		want    string
	}{
		{"crashed crashed crashed", [3]int64{5, 5, 5}, "5 [0 1 2]"},
		{"covering covering crashed", [3]int64{0, 9, 0}, "0 [0 1 2]"},
		{"crashed crashed crashed", [3]int64{0, 9, 9}, "9 [1 2]"},
		{"crashed crashed blank", [3]int64{0, 9, 0}, "9 [1]"},
		{"crashed crashed old", [3]int64{5, 5, 5}, "5 [0 1]"},
		{"crashed blank blank", [3]int64{5, 0, 0}, "5 []"},
	} {
		all := parseReports(test.disks)
		for i, r := range all {
			r.Cutoff, r.Overridden = test.cutoffs[i], true
		}
		p, err := makePlan(all, oneShard().Replicas(0))
		must(t, err)
		if got := fmt.Sprint(p.cutoff(), p.replaces()); got != test.want {
			t.Errorf("%s with the cutoffs %v: got the cutoff and replaced stores %s, want %s", test.disks, test.cutoffs, got, test.want)
		}
	}
}

func TestChoose(t *testing.T) {
	const contested = series.ContestedNaN
	for _, test := range []struct {
		disks string
		held  []uint64 // by source; 0 is nothing
		want  uint64
	}{
		{"crashed crashed crashed", []uint64{0, 5, 0}, 5},
		{"crashed crashed crashed", []uint64{4, 5, 5}, 5},
		{"crashed crashed crashed", []uint64{contested, 5, 5}, 5},
		{"crashed crashed crashed", []uint64{6, 4, 5}, 4},
		{"crashed crashed clean", []uint64{5, 4, 0}, 4},
		{"clean clean crashed", []uint64{5, 4, 0}, contested},
		{"clean clean clean", []uint64{5, 4, contested}, contested},
		{"clean clean clean", []uint64{5, 0, contested}, contested},
		{"clean blank clean", []uint64{5, 4}, contested},
		{"fencing covering blank", []uint64{4, 5}, 5},
		{"fencing covering blank", []uint64{4, 0}, 4},
		{"covering covering crashed", []uint64{5, 5, 4}, 5},
		{"covering covering crashed", []uint64{0, 0, 4}, 4},
	} {
		p, err := makePlan(parseReports(test.disks), oneShard().Replicas(0))
		must(t, err)
		var votes []vote
		for input, bits := range test.held {
			if bits != 0 {
				votes = append(votes, vote{input, bits})
			}
		}
		if got := p.choose(0, votes); got != test.want {
			t.Errorf("%s hold %v: got %d, want %d", test.disks, test.held, got, test.want)
		}
	}
}

func TestAStagedStoreIsVoidOnceTheOldReleaseHasRunAgain(t *testing.T) {
	all := parseReports("crashed crashed crashed")
	all[0].Staged = &staged{ID: 1, Sources: []int{0, 1, 2}, View: all[0].Old.View}
	for _, whole := range []bool{true, false} {
		p, err := makePlan(all, oneShard().Replicas(0))
		must(t, err)
		if _, held := p.holder(); held != whole {
			t.Errorf("with B's view %v, the store counts: %t", all[1].Old.View, held)
		}
		all[1].Old.View[1] += 2
	}
}
