package heal

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// newFleetInSites returns a fleet whose racks 0, 1 and 2 are sites.
func newFleetInSites(shards, spares int) *fleet {
	f := newFleet(shards, spares)
	f.Map.IsOpen, f.file.Sites = true, topology.Sites{"0", "1", "2"}
	nodes := f.file.Nodes
	for _, site := range f.file.Sites[1:] {
		root := *f.file.Node("root-0")
		root.Name, root.Address, root.Rack = "root-"+site, "root-"+site+":9400", site
		nodes = append(nodes, &root)
	}
	file, err := f.file.WithNodes(nodes)
	if err != nil {
		panic(err)
	}
	f.file, f.Topology = file, file
	return f
}

func TestPlansInSites(t *testing.T) {
	const due, long = DefaultAfter, rackPatience * DefaultAfter
	silence := func(f *fleet, spares ...string) {
		for _, name := range spares {
			f.Seen[name] = Sighting{SilentFor: long}
		}
	}
	// The spares 0 and 3 are in site 0, with each replica a. The spares 1 and 4 are in site 1, with each b.
	loseSite := func(f *fleet) {
		f.lose(time.Second, "storage-0-b", "storage-1-b", "storage-2-b", "storage-3-b")
		silence(f, "spare-1", "spare-4")
	}
	addTo := func(f *fleet, site string, silent ...string) {
		if err := f.give(AddDespite(silent, Machine{Host: "new", Rack: site, Counts: topology.Counts{Storage: 2}})); err != nil {
			t.Fatal(err)
		}
		f.Seen["spare-6"], f.Seen["spare-7"] = Sighting{Holds: &topology.NoSeat}, Sighting{Holds: &topology.NoSeat}
	}
	for name, c := range map[string]struct {
		story func(*fleet)
		// want is the plan, and needed the spares that each site needs before it is carried out.
		want   string
		needed [3]int
	}{
		"all is well": {func(*fleet) {}, "", [3]int{}},
		"a spare of the replica's site takes its seat": {func(f *fleet) { f.lose(due, "storage-3-b") }, "spare-1 for storage-3-b", [3]int{}},
		"a spare of another site does not": {func(f *fleet) {
			f.lose(long, "storage-3-b")
			silence(f, "spare-1", "spare-4")
		}, "", [3]int{0, 1, 0}},
		"nor does one that is in no site": {func(f *fleet) {
			f.lose(long, "storage-3-b")
			f.file.Node("spare-1").Rack, f.file.Node("spare-4").Rack = "elsewhere", ""
		}, "", [3]int{0, 1, 0}},
		"a dead machine in each of two sites is no storm": {func(f *fleet) {
			f.lose(due, "storage-2-a", "storage-3-b")
		}, "spare-0 for storage-2-a, spare-1 for storage-3-b", [3]int{}},
		"two in one site are a storm there alone": {func(f *fleet) {
			f.lose(long, "storage-1-b", "storage-2-b", "storage-3-a")
		}, "spare-0 for storage-3-a", [3]int{}},
		"a drain of one of them does not end it": {func(f *fleet) {
			f.lose(long, "storage-1-b", "storage-2-b")
			_ = f.give(Drain([]string{"storage-1-b"}))
		}, "spare-1 for storage-1-b", [3]int{}},
		"a lost site waits": {loseSite, "", [3]int{0, 4, 0}},
		"a machine that is added to it rebuilds it at once": {func(f *fleet) {
			loseSite(f)
			addTo(f, "1", "storage-0-b", "storage-1-b", "storage-2-b", "storage-3-b")
		}, "spare-6 for storage-0-b, spare-7 for storage-1-b", [3]int{0, 2, 0}},
		"but not a machine of it that is held": {func(f *fleet) {
			loseSite(f)
			_ = f.give(Hold([]string{"storage-0-b"}, f.Now, f.Now.Add(time.Hour)))
			addTo(f, "1", "storage-0-b", "storage-1-b")
		}, "spare-6 for storage-1-b", [3]int{0, 2, 0}},
		"one that is added to another site changes nothing": {func(f *fleet) {
			f.lose(time.Second, "storage-0-b", "storage-1-b")
			addTo(f, "2", "storage-0-b", "storage-1-b")
		}, "", [3]int{}},
		"a learner from before the sites is cancelled": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.learn("spare-0", "storage-3-b")
		}, "cancel 3", [3]int{}},
		"a replica that has drifted into a peer's site moves back": {func(f *fleet) {
			f.seat("spare-2", "storage-3-b")
		}, "spare-1 for spare-2", [3]int{}},
		"so does one that is in no site": {func(f *fleet) {
			f.seat("spare-2", "storage-3-a")
			f.file.Node("spare-2").Rack = "elsewhere"
		}, "spare-0 for spare-2", [3]int{}},
		"without a spare there, its site needs one": {func(f *fleet) {
			f.seat("spare-2", "storage-3-b")
			silence(f, "spare-1", "spare-4")
		}, "", [3]int{0, 1, 0}},
		"the map's sites hold for a stale file": {func(f *fleet) {
			f.Map.Relayout(func(l *topology.Layout) { l.Sites, f.file.Sites = f.file.Sites, nil })
			f.lose(long, "storage-3-b")
			silence(f, "spare-1", "spare-4")
		}, "", [3]int{0, 1, 0}},
	} {
		f := newFleetInSites(4, 6)
		c.story(f)
		got, needed := f.describePlan(), Shortages(f.Topology, f.Map, f.works)
		if got != c.want || [3]int{needed["0"], needed["1"], needed["2"]} != c.needed {
			t.Errorf("%s: the plan is %q, want %q; the sites need %v, want %v", name, got, c.want, needed, c.needed)
		}
	}
}

func TestAMachineIsLostUntilItAnswers(t *testing.T) {
	f := newFleetInSites(3, 0)
	f.file.Node("storage-2-b").Address = "storage-0-b:9401" // a node that stays down on a machine that returns
	f.lose(time.Second, "storage-0-b", "storage-1-b", "storage-2-b")
	if err := f.give(AddDespite([]string{"storage-0-b", "storage-1-b"}, Machine{Host: "new", Rack: "1", Counts: topology.Counts{Storage: 1}})); err != nil {
		t.Fatal(err)
	}
	wasSettled := f.isSettled()
	f.lose(0, "storage-0-b")
	if lost := f.stillLost(); !wasSettled || f.isSettled() || !slices.Equal(lost, []string{"storage-1-b"}) {
		t.Errorf("of %v, %v are still lost", f.Map.Lost, lost)
	}
}

func TestOrdersNeedSparesInTheRightSite(t *testing.T) {
	// Five spares are two in site 0, two in site 1, and one in site 2.
	for name, c := range map[string]struct {
		order   Order
		refusal string
	}{
		"two drains in a site with two": {Drain([]string{"storage-0-a", "storage-1-a"}), ""},
		"a whole shard":                 {Drain([]string{"storage-0-a", "storage-0-b", "storage-0-c"}), ""},
		"two drains in a site with one": {Drain([]string{"storage-0-c", "storage-1-c"}), `none is left for storage-1-c, in site "2"`},
		"a replica and its only spare":  {Drain([]string{"storage-0-c", "spare-2"}), `none is left for storage-0-c, in site "2"`},
		"one new shard":                 {Grow(nil, 3), ""},
		"two new shards":                {Grow(nil, 4), `too few spares answer in site "2"`},
	} {
		if err := newFleetInSites(2, 5).give(c.order); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

func TestANewShardGetsAnHeirInEachSite(t *testing.T) {
	f := newFleetInSites(2, 9)
	if err := f.give(Grow(nil, 4)); err != nil {
		t.Fatal(err)
	}
	f.Map.Appoint(0, 2, [3]string{"spare-0", "spare-3", "spare-1"}) // from before the sites
	f.Topology = f.file.With(f.Map.Layout)
	f.Seen["spare-5"], f.Seen["spare-8"] = Sighting{SilentFor: 1}, Sighting{SilentFor: 1}
	if appointed := f.appoint(); !slices.Equal(appointed, []int{2}) || len(f.file.Sites.Without(f.Topology.Heirs(2))) > 0 {
		t.Errorf("with one spare in site 2, the shards %v get heirs: %v", appointed, f.Map.Layout.Heirs)
	}
	if needed := Shortages(f.Topology, f.Map, f.works); !maps.Equal(needed, map[string]int{"0": 0, "1": 0, "2": 1}) {
		t.Errorf("the sites need %v", needed)
	}
}

func TestASiteKeepsItsLastRoot(t *testing.T) {
	f := newFleetInSites(1, 0)
	f.Map.Relayout(func(l *topology.Layout) { l.Added = append(l.Added, f.file.Node("root-2")) })
	f.Topology = f.file.With(f.Map.Layout)
	if err := f.give(Remove("root-2")); err == nil || !strings.Contains(err.Error(), `no other machine of site "2" runs a root`) {
		t.Errorf("got %v", err)
	}
}
