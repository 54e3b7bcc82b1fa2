package heal

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A fleet has each storage node on a machine of its name. A replica's seat is its rack, and spares take turns among those.
type fleet struct {
	Scene
	file *topology.Topology
}

func newFleet(shards, spares int) *fleet {
	file := topology.New(topology.Shape{Shards: shards, Spares: spares, Tiers: []int{1}})
	f := &fleet{Scene{file, &clustermap.Map{Rows: map[int]clustermap.Row{}}, map[string]Sighting{}, time.Unix(1e9, 0)}, file}
	for _, n := range file.Nodes {
		n.Address, n.Rack, n.Memory = n.Name+":9400", fmt.Sprint(n.Replica), topology.MinMemory
		if n.Role == topology.Storage {
			n.DataDir, f.Seen[n.Name] = "/data/"+n.Name, Sighting{Holds: new(n.Seat())}
		}
	}
	for i, spare := range file.Spares() {
		spare.Rack = fmt.Sprint(i % topology.Replicas)
	}
	return f
}

// lose has replicas fenced, and silent for a while.
func (f *fleet) lose(silent time.Duration, names ...string) {
	for _, name := range names {
		n := f.file.Node(name)
		f.Map.Rows[n.Shard] = clustermap.Row{Row: raft.Row{Mark: raft.Roster{Term: 1, Index: 1, Seat: n.Replica}}}
		f.Seen[name] = Sighting{SilentFor: silent}
	}
}

// supplant has a shard report a replica's seat as out, and as that of a node which the layout does not have there.
func (f *fleet) supplant(name string) {
	n := f.file.Node(name)
	mark := raft.Roster{Term: 1, Index: 1, Seat: n.Replica}
	mark.Nodes[n.Replica] = raft.NodeID(n.ID() + 1)
	f.Map.Rows[n.Shard] = clustermap.Row{Row: raft.Row{Mark: mark}}
}

func (f *fleet) learn(spare, replica string) {
	n := f.file.Node(replica)
	f.Map.Relayout(Plan{n.Shard: {Node: spare, Seat: n.Replica}}.apply)
	f.Topology, f.Seen[spare] = f.file.With(f.Map.Layout), Sighting{Holds: new(n.Seat())}
}

// seat has a spare hold the seat of a replica that is dead.
func (f *fleet) seat(spare, replica string) {
	n := f.file.Node(replica)
	var names [topology.Replicas]string
	for seat, first := range f.file.Replicas(n.Shard) {
		names[seat] = first.Name
	}
	names[n.Replica], f.Seen[replica] = spare, Sighting{SilentFor: DefaultAfter}
	f.Map.Relayout(func(l *topology.Layout) { l.Seats[n.Shard] = names })
}

func (f *fleet) give(order Order) error {
	defer func() { f.Topology = f.file.With(f.Map.Layout) }()
	return order(f.Topology, f.Map)
}

func (f *fleet) describePlan() string {
	f.Topology = f.file.With(f.Map.Layout)
	plan := f.Plan()
	var steps []string
	for _, shard := range slices.Sorted(maps.Keys(plan)) {
		if l := plan[shard]; l.Node == "" {
			steps = append(steps, fmt.Sprint("cancel ", shard))
		} else {
			steps = append(steps, l.Node+" for "+f.Topology.Replicas(shard)[l.Seat].Name)
		}
	}
	return strings.Join(steps, ", ")
}

func TestPlans(t *testing.T) {
	const due, long = DefaultAfter, rackPatience * DefaultAfter
	for name, c := range map[string]struct {
		story func(*fleet)
		want  string
	}{
		"all is well":                                   {func(*fleet) {}, ""},
		"it is too early":                               {func(f *fleet) { f.lose(due-time.Second, "storage-3-b") }, ""},
		"the spare has its rack":                        {func(f *fleet) { f.lose(due, "storage-3-b") }, "spare-1 for storage-3-b"},
		"it is fenced, but answers":                     {func(f *fleet) { f.lose(0, "storage-3-b") }, ""},
		"it is silent only to the placer":               {func(f *fleet) { f.Seen["storage-3-b"] = Sighting{SilentFor: long} }, ""},
		"it answers, but its shard awaits another node": {func(f *fleet) { f.supplant("storage-3-b") }, "spare-1 for storage-3-b"},
		"a drain gives way to that too": {func(f *fleet) {
			_ = f.give(Drain([]string{"storage-3-a"}))
			f.learn("spare-0", "storage-3-a")
			f.supplant("storage-3-b")
		}, "cancel 3"},
		"a spare that is silent is passed over": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.Seen["spare-1"] = Sighting{SilentFor: 1}
		}, "spare-4 for storage-3-b"},
		"so is one with another shard's data": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.Seen["spare-1"] = Sighting{Holds: &topology.Seat{Shard: 4}}
		}, "spare-4 for storage-3-b"},
		"and one on a peer's machine": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.file.Node("spare-1").Address = "storage-3-a:9401"
		}, "spare-4 for storage-3-b"},
		"one with this seat's data comes first": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.Seen["spare-5"] = Sighting{Holds: &topology.Seat{Shard: 3, Replica: 1}}
		}, "spare-5 for storage-3-b"},
		"a machine is held": {func(f *fleet) {
			f.lose(long, "storage-3-b")
			_ = f.give(Hold([]string{"storage-3-b"}, f.Now, f.Now.Add(time.Second)))
		}, ""},
		"its hold has ended": {func(f *fleet) {
			f.lose(long, "storage-3-b")
			_ = f.give(Hold([]string{"storage-3-b"}, f.Now, f.Now.Add(time.Second)))
			f.Now = f.Now.Add(time.Second)
		}, "spare-1 for storage-3-b"},
		"two racks lose a machine each": {
			func(f *fleet) { f.lose(due, "storage-1-a", "storage-2-b") }, "spare-0 for storage-1-a, spare-1 for storage-2-b",
		},
		"one rack loses two": {func(f *fleet) { f.lose(long-1, "storage-1-a", "storage-2-a") }, ""},
		"and they stay away": {
			func(f *fleet) { f.lose(long, "storage-1-a", "storage-2-a") }, "spare-0 for storage-1-a, spare-3 for storage-2-a",
		},
		"a partition": {func(f *fleet) { f.lose(10*long, "storage-1-a", "storage-2-b", "storage-3-c", "storage-4-a") }, ""},
		"a dead machine is drained at once": {func(f *fleet) {
			f.lose(1, "storage-3-b")
			_ = f.give(Drain([]string{"storage-3-b"}))
		}, "spare-1 for storage-3-b"},
		"a shard moves one replica at a time": {
			func(f *fleet) { _ = f.give(Drain([]string{"storage-3-b", "storage-3-c"})) }, "spare-1 for storage-3-b",
		},
		"four copies at once, and pairs first": {func(f *fleet) {
			f.learn("spare-0", "storage-0-a")
			f.lose(due, "storage-9-c")
			_ = f.give(Drain([]string{"storage-0-a", "storage-1-b", "storage-2-b", "storage-3-b"}))
		}, "spare-1 for storage-1-b, spare-4 for storage-2-b, spare-2 for storage-9-c"},
		"a machine lends one copy at a time": {func(f *fleet) {
			for i, n := range f.file.Nodes {
				if n.Role == topology.Storage && !n.IsSpare() && n.Shard < 3 {
					n.Address = fmt.Sprintf("db%d:%d", n.Replica, 9400+i)
				}
			}
			f.lose(due, "storage-0-b", "storage-1-b", "storage-2-b")
		}, "spare-1 for storage-0-b, spare-4 for storage-1-b"},
		"a replica leaves a peer's rack": {func(f *fleet) { f.seat("spare-0", "storage-3-b") }, "spare-1 for spare-0"},
		"and its copy goes on":           {func(f *fleet) { f.seat("spare-0", "storage-3-b"); f.learn("spare-1", "storage-3-b") }, ""},
		"but not for another peer's": {func(f *fleet) {
			f.seat("spare-0", "storage-3-b")
			f.Seen["spare-1"], f.Seen["spare-4"] = Sighting{SilentFor: 1}, Sighting{SilentFor: 1}
		}, ""},
		"nor if the file has put it there": {func(f *fleet) { f.file.Node("storage-3-b").Rack = "0" }, ""},
		"a copy goes on":                   {func(f *fleet) { f.lose(due, "storage-3-b"); f.learn("spare-1", "storage-3-b") }, ""},
		"the replica is back":              {func(f *fleet) { f.learn("spare-1", "storage-3-b") }, "cancel 3"},
		"the learner is gone": {func(f *fleet) {
			f.lose(due, "storage-3-b")
			f.learn("spare-1", "storage-3-b")
			f.Seen["spare-1"] = Sighting{SilentFor: learnerPatience + 1}
		}, "cancel 3"},
		"a drain gives way to a death": {func(f *fleet) {
			_ = f.give(Drain([]string{"storage-3-b"}))
			f.learn("spare-1", "storage-3-b")
			f.lose(due, "storage-3-a")
		}, "cancel 3"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(20, 6)
			if c.story(f); f.describePlan() != c.want {
				t.Errorf("the plan is %q, want %q", f.describePlan(), c.want)
			}
		})
	}
}

func TestADrainNeedsASpareForEachReplica(t *testing.T) {
	f := newFleet(2, 2)
	if err := f.give(Drain([]string{"storage-0-a", "storage-1-a"})); err != nil {
		t.Fatal(err)
	}
	f.learn("spare-0", "storage-0-a")
	if err := f.give(DrainDespite(f.file.Spares(), []string{"storage-0-a"})); err != nil {
		t.Errorf("a drain that is under way is refused: %v", err)
	}
	if err := f.give(Drain([]string{"spare-1"})); err == nil || !strings.Contains(err.Error(), "none is left for storage-1-a") {
		t.Errorf("draining the last spare gives %v", err)
	}
}

func TestADrainOfTwoReplicasOfAShardNeedsSparesOnTwoMachines(t *testing.T) {
	f := newFleet(1, 2)
	f.file.Node("spare-1").Address = "spare-0:9401"
	if err := f.give(Drain([]string{"storage-0-a", "storage-0-b"})); err == nil || !strings.Contains(err.Error(), "none is left for storage-0-b") {
		t.Errorf("the drain gives %v", err)
	}
}

func TestAMachineIsAddedOnceAndGetsItsNodesBackAfterARemoval(t *testing.T) {
	f, machine := newFleet(1, 1), Machine{Host: "new", Rack: "1", Counts: topology.Counts{Storage: 2}}
	requireNodes := func(want string, orders ...Order) {
		t.Helper()
		for _, order := range orders {
			if err := f.give(order); err != nil {
				t.Fatal(err)
			}
		}
		got := ""
		for _, n := range f.Topology.StorageOn("new") {
			got += fmt.Sprintln(n.Name, n.Address, n.DataDir)
		}
		if got != want {
			t.Fatalf("it has\n%swant\n%s", got, want)
		}
	}
	requireNodes("spare-1 new:9400 /data/spare-1\nspare-2 new:9401 /data/spare-2\n", Add(machine), Add(machine))
	requireNodes("", Remove("new"), Remove("new"))
	requireNodes("", Add(Machine{Host: "other", Rack: "1", Counts: topology.Counts{Storage: 1}}))
	machine.Storage++
	requireNodes("spare-1 new:9400 /data/spare-1\nspare-2 new:9401 /data/spare-2\nspare-4 new:9402 /data/spare-4\n", Add(machine))
	if err := f.give(Remove("storage-0-a")); err == nil {
		t.Error("a machine with a replica is removed")
	}
}
