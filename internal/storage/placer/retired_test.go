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

// Two of six placers miss their retirement. A third then forgets that it was a placer, and becomes ready.
// Only after that does the disk of a fourth go back, so there is one bad disk at a time.
func TestAFormerPlacerThatHasForgottenItsTermCountsForNoOldQuorum(t *testing.T) {
	for _, fault := range []string{"emptied", "formatted", "a copy from before its term"} {
		t.Run(fault, func(t *testing.T) {
			onWideSite(t, func(f *wideSite) {
				early := f.copyDisks()
				f.retire(f.former) // the founders know what they are without a disk
				f.former = f.look().Placers
				during := f.copyDisks()
				forgetful, absent, aware, old := f.former[0], f.former[1:3], f.former[3:5], f.former[5]
				for _, name := range absent {
					f.dead.Store(name, true)
					f.placers[name].Close()
				}
				f.retire(f.former)
				present := slices.Concat(f.look().Placers, aware)

				disk := vfs.NewCrashableMem()
				switch fault {
				case "emptied":
					f.emptied.Store(forgetful, true)
				case "a copy from before its term":
					disk = early[forgetful]
				}
				f.restartUntilReady(forgetful, disk)

				f.disks[old] = during[old]
				f.dead.Clear()
				f.requireNoMapAmongTheRest(present)
			})
		})
	}
}

func (f *wideSite) copyDisks() map[string]*vfs.MemFS {
	copies := map[string]*vfs.MemFS{}
	for name, disk := range f.disks {
		copies[name] = disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return copies
}

// It is no founder, so its empty disk does not tell it that it is a placer.
func TestAnEmptiedPlacerIsReadyOnlyWithItsCopy(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.retire(f.former)
		emptied := f.look().Placers[5]
		f.emptied.Store(emptied, true)
		f.refusing.Store(emptied, true) // it can call, but no round reaches it yet
		time.AfterFunc(moveAfter/2, f.refusing.Clear)
		f.restartUntilReady(emptied, vfs.NewCrashableMem())
		if _, isSure := f.placers[emptied].member.Accepted(); !isSure {
			t.Errorf("%s is ready without a copy of the map", emptied)
		}
	})
}

func TestOnlyAnEmptiedDiskWaitsForAMapWithoutAQuorum(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		others := slices.DeleteFunc(namesOf(f.cluster, topology.Storage), func(name string) bool { return slices.Contains(f.former, name) })
		sound, emptied := others[0], others[1]
		for _, name := range f.former[:3] {
			f.dead.Store(name, true)
		}
		f.emptied.Store(emptied, true)
		f.placers[emptied].Close()
		waiting := f.start(f.t, f.cluster, f.cluster.Node(emptied), vfs.NewCrashableMem())
		f.restartUntilReady(sound, f.disks[sound])
		if time.Sleep(2 * requestTimeout); !waiting.LacksMap() {
			t.Error("the emptied disk is ready")
		}
		f.dead.Clear()
		if time.Sleep(requestTimeout); waiting.LacksMap() {
			t.Error("the emptied disk still waits, though the map has a quorum")
		}
	})
}
