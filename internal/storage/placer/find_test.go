package placer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// switchOffFormer moves the map to six other nodes, and ends the former placers.
// It returns the new ones, and a node that has been neither.
func (f *wideSite) switchOffFormer() (placers []string, bystander string) {
	f.retire(f.former)
	placers = f.look().Placers
	for _, name := range namesOf(f.cluster, topology.Storage) {
		if slices.Contains(f.former, name) {
			f.refusing.Store(name, true)
			f.placers[name].Close()
		} else if !slices.Contains(placers, name) {
			bystander = name
		}
	}
	return placers, bystander
}

// restartDeaf starts a node that knows nothing, and to which the first placer has yet to come.
func (f *wideSite) restartDeaf(name string) *Placer {
	f.placers[name].Close()
	f.placers[name] = f.start(f.t, f.cluster, f.cluster.Node(name), vfs.NewCrashableMem())
	f.handlers.Delete(name + " " + newsCall)
	return f.placers[name]
}

func TestNodesThatNeverAskHearOfNewPlacersAndMachines(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		placers, bystander := f.switchOffFormer()
		spare := &topology.Node{Name: "added", Role: topology.Storage, Shard: topology.NoShard, Address: "added:9400"}
		_, err := f.placers["root-0"].Do(f.t.Context(), Request{Spare: spare})
		f.must(err)
		time.Sleep(moveAfter)
		for _, name := range append(slices.Clone(placers), bystander) {
			p := f.placers[name]
			if !slices.Equal(p.Placers(), placers) || p.Topology.Snapshot().Node(spare.Name) == nil {
				f.t.Errorf("%s knows the placers %v, and the layout %+v", name, p.Placers(), p.Topology.Snapshot().Layout())
			}
		}
	})
}

func TestANodeFindsTheMapThoughAllPlacersThatItKnowsAreGone(t *testing.T) {
	for name, use := range map[string]func(*wideSite, *Placer) error{
		"request": func(f *wideSite, p *Placer) error { _, err := p.Do(f.t.Context(), Request{}); return err },
		"order":   func(f *wideSite, p *Placer) error { _, err := p.Change(f.t.Context(), nil); return err },
		"token":   func(f *wideSite, p *Placer) error { return p.NewTokenReader().Read(f.t.Context()) },
	} {
		t.Run(name, func(t *testing.T) {
			onWideSite(t, func(f *wideSite) {
				_, bystander := f.switchOffFormer()
				f.refusing.Store("root-0", true)
				p := f.restartDeaf(bystander)
				_ = use(f, p) // which begins the search
				time.Sleep(callTimeout)
				f.must(use(f, p))
			})
		})
	}
}

func TestARootThatKnowsNoPlacerNeitherAdvisesNorMakesAnOverride(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		placers, _ := f.switchOffFormer()
		f.restartDeaf("root-0")
		if view := f.look(); view.Lack != nil {
			f.t.Errorf("the status would say: %v", view.Lack)
		}
		waited, err := f.restartDeaf("root-0").Rebuild(f.t.Context(), "", func() ([]Request, error) { return nil, nil })
		if waited != "" || err != nil {
			f.t.Errorf("an override has rebuilt the map, since %q: %v", waited, err)
		}
		for _, name := range placers[1:] {
			f.refusing.Store(name, true)
		}
		f.restartDeaf("root-0")
		if view := f.look(); view.Lack == nil || !containsAll(placers, view.Lack.Absent) {
			f.t.Errorf("without a quorum, the status would say: %v", view.Lack)
		}
	})
}
