package placer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// restartUntilReady restarts a node on a disk, and returns as soon as its copy of the map lets it be ready.
func (f *wideSite) restartUntilReady(name string, disk *vfs.MemFS) {
	f.placers[name].Close()
	f.placers[name] = f.start(f.t, f.cluster, f.cluster.Node(name), disk)
	for deadline := time.Now().Add(time.Minute); f.placers[name].LacksMap(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("%s is never ready", name)
		}
	}
}

// requireNoMapAmongTheRest cuts off the present placers, and restarts all other storage nodes on their own disks.
func (f *wideSite) requireNoMapAmongTheRest(present []string) {
	rest := slices.DeleteFunc(namesOf(f.cluster, topology.Storage), func(name string) bool { return slices.Contains(present, name) })
	f.cutOff(rest)
	for _, name := range rest {
		f.placers[name].Close()
	}
	for _, name := range rest {
		f.placers[name] = f.start(f.t, f.cluster, f.cluster.Node(name), f.disks[name])
	}
	time.Sleep(moveAfter)
	if f.record(f.former[len(f.former)-1], "apart") == nil {
		f.t.Error("former placers go on with the map of their time")
	}
}

// Each disk is bad only until its node is ready again, so there is one bad disk at a time.
func TestRetiredPlacersThatReturnOnOldDisksInTurnFormNoQuorum(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.retire(f.former)
		present := slices.Concat(f.look().Placers, f.former[:1]) // the first tells the others that they have retired
		for _, name := range f.former[1:] {
			f.restartUntilReady(name, f.copies[name])
		}
		f.requireNoMapAmongTheRest(present)
	})
}

func TestPlacersThatARebuildLeftOutFormNoQuorumOnceTheyWereReady(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		_, err := f.placers["root-0"].Change(f.t.Context(), nil)
		f.must(err)
		leftOut := f.former[2:]
		for _, name := range leftOut {
			f.dead.Store(name, true)
			f.placers[name].Close()
		}
		f.must(f.rebuild(""))
		f.retire(leftOut)
		present := f.look().Placers
		for _, name := range leftOut {
			f.dead.Delete(name)
			f.restartUntilReady(name, f.disks[name])
		}
		f.requireNoMapAmongTheRest(present)
	})
}
