package placer

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

func onOwnMachines(shards, spares int) *topology.Topology {
	cluster := topology.New(topology.Shape{Shards: shards, Tiers: []int{1}, Spares: spares})
	for _, n := range cluster.Nodes {
		n.Address, n.Rack = n.Name+":9400", ""
	}
	return cluster
}

func TestWhichSilentNodesStopAColdStart(t *testing.T) {
	spares, first := []string{"spare-0", "spare-1", "spare-2"}, founders(onOwnMachines(1, 0))
	var planned clustermap.Map
	for _, n := range onOwnMachines(1, 3).Spares() {
		planned.Plan(n)
	}
	started := planned
	for _, n := range planned.Layout.Added {
		started.Apply(clustermap.Update{Spare: n})
	}
	seated := func(a, b, c string) clustermap.Map {
		return clustermap.Map{Layout: topology.Layout{Revision: 1, Seats: map[int][topology.Replicas]string{0: {a, b, c}}}}
	}
	inOneRack := onOwnMachines(1, 3)
	for _, n := range inOneRack.Spares() {
		n.Rack = "1"
	}
	for name, test := range map[string]struct {
		cluster *topology.Topology
		last    clustermap.Map
		silent  []string
		waits   bool
	}{
		"three spares":                     {cluster: onOwnMachines(1, 3), silent: spares, waits: true},
		"one rack":                         {cluster: inOneRack, silent: spares},
		"spares on lost machines":          {cluster: onOwnMachines(1, 3), last: clustermap.Map{Lost: spares}, silent: spares},
		"added spares":                     {cluster: onOwnMachines(1, 0), last: planned, silent: spares},
		"added spares that have run":       {cluster: onOwnMachines(1, 0), last: started, silent: spares, waits: true},
		"spares that once had seats":       {cluster: onOwnMachines(1, 3), last: seated(spares[0], spares[1], spares[2]), silent: first, waits: true},
		"a replaced machine, and one more": {cluster: onOwnMachines(1, 1), last: seated(spares[0], first[1], first[2]), silent: first[:2]},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &site{disks: map[string]*vfs.MemFS{}}
				p := s.start(t, test.cluster, test.cluster.Node("root-0"), vfs.NewCrashableMem())
				data, err := p.coder.encode(test.last)
				if err != nil {
					t.Fatal(err)
				}
				found := copies{}
				for _, name := range namesOf(test.cluster.With(test.last.Layout), topology.Storage) {
					if !slices.Contains(test.silent, name) {
						found[name] = register.Value{}
					}
				}
				if unheard := p.unheard(found, register.Value{Data: data}); (len(unheard) > 0) != test.waits {
					t.Errorf("it waits for %q", unheard)
				}
			})
		})
	}
}

// requestOfTwoFounders starts all replicas but the third founder, and returns how a request fails.
func requestOfTwoFounders(t *testing.T, cluster *topology.Topology, isThirdStarting bool) (err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &site{disks: map[string]*vfs.MemFS{}}
		if isThirdStarting {
			s.starting.Store("storage-0-c", true)
		}
		var started []*Placer
		for _, n := range cluster.Nodes {
			if n.Role == topology.Storage && !n.IsSpare() && n.Name != "storage-0-c" {
				started = append(started, s.start(t, cluster, n, vfs.NewCrashableMem()))
			}
		}
		time.Sleep(moveAfter)
		_, err = started[0].Do(t.Context(), Request{})
	})
	return err
}

func TestTwoFoundersTellThatThereIsNoMapOnlyAmongMostNodes(t *testing.T) {
	if err := requestOfTwoFounders(t, onOwnMachines(2, 0), false); !errors.Is(err, ErrUnfounded) {
		t.Errorf("beside one dead founder, upgraded shards would wait: %v", err)
	}
	if err := requestOfTwoFounders(t, onOwnMachines(1, 3), false); err == nil || errors.Is(err, ErrUnfounded) {
		t.Errorf("beside silent spares, old disks would go on: %v", err)
	}
}

func TestAFounderThatKnowsNoCallOfTheMapDoesNotShowThatThereIsNone(t *testing.T) {
	if err := requestOfTwoFounders(t, onOwnMachines(1, 3), true); err == nil || errors.Is(err, ErrUnfounded) {
		t.Errorf("beside silent spares, old disks would go on: %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		cluster, s := onOwnMachines(3, 0), &site{disks: map[string]*vfs.MemFS{}}
		s.starting.Store("storage-0-c", true)
		s.start(t, cluster, cluster.Node("storage-0-b"), vfs.NewCrashableMem())
		_, err := s.start(t, cluster, cluster.Node("storage-0-a"), vfs.NewCrashableMem()).Do(t.Context(), Request{})
		if err == nil || errors.Is(err, ErrUnfounded) {
			t.Errorf("beside silent shards, old disks would go on: %v", err)
		}
	})
}
